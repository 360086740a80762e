package org.bilbrook.server.node.witness;

import static org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict.CONSISTENT;
import static org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict.CONTRADICTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.junit.jupiter.api.Test;

class ReceiptKeyTest {
  private static final Lineage COMMIT = Lineage.EMPTY.withLeadership(1, 5).withEnd(100, 3);

  private final ReceiptKey key = new ReceiptKey(new byte[ReceiptKey.LENGTH], 0);
  private final String receipt = key.createReceipt(COMMIT);
  private final int contentIndex = receipt.lastIndexOf('.') + 1;

  @Test
  void opensOnlyReceiptsOfItsOwnKey() {
    byte[] otherSecret = new byte[ReceiptKey.LENGTH];
    otherSecret[0] = 1;

    assertEquals(COMMIT, key.openReceipt(receipt));
    assertNull(new ReceiptKey(otherSecret, 0).openReceipt(receipt));
    assertNull(key.openReceipt(""));
  }

  @Test
  void receiptOfRestoreAtAnotherSiteDoesNotEndEpoch() {
    var store = new WitnessStore();
    store.recordCommit(COMMIT);
    Lineage restored = COMMIT.withLeadership(2, 6);
    String drillReceipt = new ReceiptKey(new byte[ReceiptKey.LENGTH], 1).createReceipt(restored);

    assertEquals(CONSISTENT, store.recordReceipt(key.openReceipt(drillReceipt)));
    assertEquals(List.of(COMMIT), store.getLineages());
    assertEquals(CONTRADICTING, store.recordReceipt(key.openReceipt(key.createReceipt(restored))));
  }

  /** The last character also has unused bits. */
  @Test
  void refusesEveryTruncationAndChangedCharacter() {
    for (int index = contentIndex; index < receipt.length() - 1; index++) {
      String head = receipt.substring(0, index);
      String tail = receipt.substring(index + 1);
      char replacement = receipt.charAt(index) == 'A' ? 'B' : 'A';
      for (String damaged : List.of(head, head + replacement + tail, head + '?' + tail)) {
        assertThrows(FormatException.class, () -> key.openReceipt(damaged), damaged);
      }
    }
    assertEquals(COMMIT, key.openReceipt(receipt));
  }

  /** A firm must not learn the size of a batch before its release. */
  @Test
  void consecutiveReceiptsShareNoContent() {
    String next = key.createReceipt(COMMIT.withEnd(100, 4));

    long equalCount =
        IntStream.range(contentIndex, receipt.length())
            .filter(index -> receipt.charAt(index) == next.charAt(index))
            .count();

    assertTrue(equalCount < 10, receipt + " " + next);
  }

  @Test
  void longestReceiptFitsLogon() {
    Lineage lineage = COMMIT;
    for (int count = 0; count < 2 * Lineage.MAX_SPAN_COUNT; count++) {
      lineage = lineage.withLeadership(2, 100 + count);
      assertTrue(key.createReceipt(lineage).length() <= GatewayMessages.MAX_RECEIPT_LENGTH);
    }
  }
}
