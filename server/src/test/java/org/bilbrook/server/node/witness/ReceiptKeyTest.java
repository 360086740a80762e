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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptKeyTest {
  private static final Lineage COMMIT = Lineage.EMPTY.withLeadership(1, 5).withEnd(100, 3);

  private final ReceiptKey key = new ReceiptKey(new byte[ReceiptKey.LENGTH], 0);
  private final String receipt = key.createReceipt(new Receipt(COMMIT, 0));
  private final int contentIndex = receipt.lastIndexOf('.') + 1;

  @Test
  void opensOnlyReceiptsOfItsOwnKey() {
    byte[] otherSecret = new byte[ReceiptKey.LENGTH];
    otherSecret[0] = 1;

    assertEquals(COMMIT, key.openReceipt(receipt).lineage());
    assertNull(new ReceiptKey(otherSecret, 0).openReceipt(receipt));
    assertNull(key.openReceipt(""));
  }

  @Test
  void receiptOfRestoreAtAnotherSiteDoesNotEndEpoch() {
    var store = new WitnessStore();
    store.recordCommit(COMMIT);
    Lineage restored = COMMIT.withLeadership(2, 6);
    String drillReceipt =
        new ReceiptKey(new byte[ReceiptKey.LENGTH], 1).createReceipt(new Receipt(restored, 0));

    assertEquals(CONSISTENT, store.recordReceipt(key.openReceipt(drillReceipt)));
    assertEquals(List.of(COMMIT), store.getLineages());
    assertEquals(
        CONTRADICTING,
        store.recordReceipt(key.openReceipt(key.createReceipt(new Receipt(restored, 0)))));
  }

  @Test
  void opensReceiptAsEditorsSaveIt() {
    for (String prefix : List.of("", " ", "\uFEFF", "\u00EF\u00BB\u00BF")) {
      for (String suffix : List.of("", "\n", "\r\n")) {
        assertEquals(COMMIT, key.openReceipt(prefix + receipt + suffix).lineage());
        assertNull(key.openReceipt(prefix + suffix));
      }
    }
  }

  @Test
  void neverIgnoresReceiptWithDamagedPrefix() {
    for (int index = 0; index < contentIndex; index++) {
      for (String replacement : List.of("", "2", "f", "?", "..")) {
        String damaged = receipt.substring(0, index) + replacement + receipt.substring(index + 1);
        try {
          assertEquals(COMMIT, key.openReceipt(damaged).lineage(), damaged);
        } catch (FormatException expected) {
          assertEquals(contentIndex - 1, index, damaged);
        }
      }
    }
  }

  @Test
  void refusesTextThatIsNoReceipt() {
    for (String text : List.of("null", "1", "1.", '"' + receipt + '"', receipt.substring(0, 6))) {
      assertThrows(FormatException.class, () -> key.openReceipt(text), text);
    }
    assertNull(key.openReceipt("2.later-format"));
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
    assertEquals(COMMIT, key.openReceipt(receipt).lineage());
  }

  /** A firm must not learn the size of a batch before its release. */
  @Test
  void consecutiveReceiptsShareNoContent() {
    String next = key.createReceipt(new Receipt(COMMIT.withEnd(100, 4), 0));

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
      assertTrue(
          key.createReceipt(new Receipt(lineage, 0)).length()
              <= GatewayMessages.MAX_RECEIPT_LENGTH);
    }
  }

  /**
   * The ingress sees one leadership from 1,000 s to 2,000 s, and the next from 3,000 s to 4,000 s.
   * The receipt is of a later epoch of its site; the file site 0 is that of its own addresses.
   */
  @ParameterizedTest
  @CsvSource({
    "1, 1500, false",
    "1, 3060, false",
    "1, 4001, false",
    "1, 0, true",
    "1, 900, true",
    "1, 2500, true",
    "1, 3059, true",
    "0, 1500, true"
  })
  void receiptOfOtherAddressesProvesNothingIfEpochHadLeaderAtItsTime(
      long issuerSiteId, long issueTimeS, boolean isContradicting) {
    var store = new WitnessStore();
    Lineage backup = COMMIT.withSiteId(9);
    store.recordCommit(backup.withEnd(1000, 5), 1_000_000);
    store.recordCommit(backup.withEnd(2000, 5), 2_000_000);
    Lineage successor = backup.withEnd(2000, 5).withLeadership(COMMIT.getEpoch(), 66);
    store.recordCommit(successor.withEnd(3000, 5), 3_000_000);
    store.recordCommit(successor.withEnd(4000, 5), 4_000_000);
    String issued =
        new ReceiptKey(new byte[ReceiptKey.LENGTH], issuerSiteId)
            .createReceipt(new Receipt(backup.withLeadership(77, 88), issueTimeS * 1000));

    assertEquals(
        isContradicting ? CONTRADICTING : CONSISTENT, store.recordReceipt(key.openReceipt(issued)));

    // A rollback begins a leadership, which decides a receipt from after the last commit.
    store.recordCommit(
        successor.withEnd(4000, 5).withLeadership(COMMIT.getEpoch(), 67).withEnd(5000, 5),
        5_000_000);
    assertEquals(isContradicting || issueTimeS > 4000, store.hasEpoch(77));
  }
}
