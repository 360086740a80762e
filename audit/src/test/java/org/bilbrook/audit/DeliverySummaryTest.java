package org.bilbrook.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.audit.DeliverySummary.FirmRow;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.delivery.ReleaseEntryEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliverySummaryTest {
  @Test
  void showsFirmThatIsAlwaysFirstThroughAnotherRelay(@TempDir Path directory) throws IOException {
    List<Path> relays = List.of(directory.resolve("relay-1"), directory.resolve("relay-2"));
    for (long batchNumber = 4094; batchNumber < 4098; batchNumber++) {
      appendDelivery(relays.get(0), batchNumber, 0, 500, batchNumber == 4097);
      appendDelivery(relays.get(1), batchNumber, 1, 100, false);
    }

    assertEquals(
        List.of(new FirmRow(0, "", 4, 0, 0.5, -200, 0.25), new FirmRow(1, "", 4, 1, 0.625, 150, 0)),
        DeliverySummary.summarizeDeliveries(relays, null, List.of()));
  }

  @Test
  void countsOneDrawForFirmWithSeveralConnections(@TempDir Path relay) throws IOException {
    for (int batchNumber = 1; batchNumber <= 2; batchNumber++) {
      for (int connectionIndex = 0; connectionIndex < 3; connectionIndex++) {
        appendDelivery(relay, batchNumber, 0, 200 + connectionIndex, false);
      }
      appendDelivery(relay, batchNumber, 1, batchNumber == 1 ? 101 : 301, false);
    }

    assertEquals(
        List.of(new FirmRow(0, "", 6, 0.5, 0.5, 0, 0), new FirmRow(1, "", 2, 0.5, 0.5, 0, 0)),
        DeliverySummary.summarizeDeliveries(List.of(relay), null, List.of()));
  }

  @Test
  void separatesBatchesThatShareNumberAfterRestore(@TempDir Path relay) throws IOException {
    appendDelivery(relay, 7, 1_000_000, 0, 500, false);
    appendDelivery(relay, 7, 9_000_000, 1, 100, false);

    assertEquals(
        List.of(new FirmRow(0, "", 1, 1, 1, 0, 0), new FirmRow(1, "", 1, 1, 1, 0, 0)),
        DeliverySummary.summarizeDeliveries(List.of(relay), null, List.of()));
  }

  private static void appendDelivery(
      Path relay, long batchNumber, int firmId, int sendOffsetNs, boolean isLate)
      throws IOException {
    appendDelivery(relay, batchNumber, 0, firmId, sendOffsetNs, isLate);
  }

  private static void appendDelivery(
      Path relay,
      long batchNumber,
      long releaseTimeNs,
      int firmId,
      int sendOffsetNs,
      boolean isLate)
      throws IOException {
    var buffer = new UnsafeBuffer(new byte[256]);
    var entry =
        new ReleaseEntryEncoder()
            .wrapAndApplyHeader(buffer, Integer.BYTES, new MessageHeaderEncoder());
    entry
        .batchNumber(batchNumber)
        .releaseTimeNs(releaseTimeNs)
        .deliveriesCount(1)
        .next()
        .firmId(firmId)
        .sendOffsetNs(sendOffsetNs)
        .isLate((short) (isLate ? 1 : 0));
    buffer.putInt(0, entry.limit() - Integer.BYTES);
    Files.write(
        Files.createDirectories(relay.resolve("deliveries")).resolve("000000000001.deliveries"),
        Arrays.copyOf(buffer.byteArray(), entry.limit()),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
