package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.junit.jupiter.api.Test;

class FeedHistoryTest {
  @Test
  void rejectsBatchWhoseHashDiffersFromItsKey() {
    var buffer = new ExpandableArrayBuffer();
    int length =
        new BatchWriter().startBatch(buffer, 0, 1, 1, 0, new byte[0], 0, 0, 0, 0).getLength();
    BatchView batch = new BatchView().wrap(buffer, 0, length);
    var history =
        new FeedHistory("acme", ParticipantSettings.createDefault(), new BatchDecryptor());
    history.onLocated(1, 1);
    var key = new PendingBatch();
    key.hash = batch.computeHash();
    assertNull(history.verifyBatch(batch, key, 0, false));

    key.hash++;

    assertEquals(
        FeedException.Reason.HISTORY_CHANGED,
        history.verifyBatch(batch, key, 0, false).getReason());
  }
}
