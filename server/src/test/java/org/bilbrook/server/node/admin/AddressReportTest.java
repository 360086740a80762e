package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.topology.PeerAddresses.Address;
import org.junit.jupiter.api.Test;

class AddressReportTest {
  private static final Epoch ORIGINAL = new Epoch(7, 0, true);
  private static final Epoch RESTORING = new Epoch(0, 3, false);
  private static final Epoch COPY = new Epoch(8, 3, true);

  @Test
  void takesAddressOnlyFromSameHistoryOrEmptyLog() {
    assertEquals(List.of(Epoch.NONE, ORIGINAL), listAcceptedEpochs(ORIGINAL));
    assertEquals(List.of(Epoch.NONE, RESTORING), listAcceptedEpochs(RESTORING));
    assertEquals(List.of(Epoch.NONE, ORIGINAL, COPY), listAcceptedEpochs(Epoch.NONE));
  }

  @Test
  void parsesWhatItFormatsAndRefusesMalformedLines() {
    var addresses = Map.of("r1", new Address("::1", 7000), "r2", new Address("b.test", 8000));

    assertEquals(addresses, AddressReport.parseAddresses(AddressReport.formatAddresses(addresses)));
    for (String text : List.of("r1 a", "r1 a:1 7000", "r1 a 0", "r1 a 7000 x")) {
      assertThrows(FormatException.class, () -> AddressReport.parseAddresses(text));
    }
  }

  private static List<Epoch> listAcceptedEpochs(Epoch ownEpoch) {
    return List.of(Epoch.NONE, ORIGINAL, RESTORING, COPY).stream()
        .filter(
            it ->
                AddressReport.isSameHistory(
                    AddressReport.getHistoryId(ownEpoch), AddressReport.getHistoryId(it)))
        .toList();
  }
}
