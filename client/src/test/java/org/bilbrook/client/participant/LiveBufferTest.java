package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.transport.feed.FeedCodec;
import org.junit.jupiter.api.Test;

class LiveBufferTest {
  private final FeedCodec codec = new FeedCodec();

  /** A replay that waits for one unreachable replica takes about that long. */
  @Test
  void keepsLiveStreamThroughOneSecondAtPeakRate() {
    var buffer = new LiveBuffer(new SharedBufferPool(), 2L << 30);

    assertTrue(buffer.hasRoomFor(2_000, 44_000));
    assertFalse(buffer.hasRoomFor(4_000, 44_000));
  }

  @Test
  void discardsOldestBatchesBeyondEighthOfHeap() {
    var buffer = new LiveBuffer(new SharedBufferPool(), 128 << 20);
    var ciphertext = new UnsafeBuffer(new byte[1 << 20]);

    for (long batchNumber = 1; batchNumber <= 20; batchNumber++) {
      buffer.addCiphertext(batchNumber, ciphertext, 0, ciphertext.capacity());
      buffer.addKey(createKey(batchNumber));
    }

    assertEquals(5, Objects.requireNonNull(buffer.findKey(1)).batchNumber);
    assertNull(buffer.findKey(21));
  }

  private KeyDecoder createKey(long batchNumber) {
    KeyEncoder key = codec.startMessage(new KeyEncoder());
    key.ciphertextId(batchNumber).batchNumber(batchNumber);
    int length = FeedCodec.HEADER_LENGTH + key.encodedLength();
    return codec.readMessage(new KeyDecoder(), codec.getSendBuffer(), 0, length);
  }
}
