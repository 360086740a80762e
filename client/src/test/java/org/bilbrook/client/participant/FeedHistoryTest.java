package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LocateReplyEncoder;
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

  @Test
  void readsLocateReplyWithoutEndBatchNumber() {
    var codec = new FeedCodec();
    codec.startMessage(new LocateReplyEncoder()).batchNumber(3).sequence(7).endBatchNumber(9);
    int blockLength = LocateReplyEncoder.endBatchNumberEncodingOffset();
    codec.getSendBuffer().putByte(0, (byte) blockLength);
    codec.readHeader(codec.getSendBuffer(), 0, FeedCodec.HEADER_LENGTH + blockLength);
    var history =
        new FeedHistory("acme", ParticipantSettings.createDefault(), new BatchDecryptor(false));

    history.readLocateReply(codec);

    assertEquals(3, history.getNextBatchNumber());
    assertEquals(7, history.getNextSequence());
    assertFalse(history.hasInitialBacklog());
  }
}
