package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.SealedKeyDecoder;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.KeySeal;
import org.junit.jupiter.api.Test;

class SealedKeyMergerTest {
  private final List<Long> received = new ArrayList<>();
  private final SealedKeyMerger merger =
      new SealedKeyMerger(new KeySeal(), (message, timeNs) -> received.add(message.getLong(0)));
  private final KeySeal relaySeal = new KeySeal();

  @Test
  void restoresOrderAcrossConnectionsAndIgnoresRepeatedKeys() {
    LongStream.of(1, 2, 4, 0, 0, 3, 2, 5).forEach(this::addKey);

    assertEquals(List.of(0L, 1L, 2L, 3L, 4L, 5L), received);
  }

  @Test
  void skipsMissingKeyWhenTooManyWait() {
    int count = SealedKeyMerger.MAX_WAITING_COUNT;
    LongStream.rangeClosed(1, count).forEach(this::addKey);
    assertEquals(List.of(), received);

    addKey(count + 1);
    addKey(0);

    assertEquals(LongStream.rangeClosed(1, count + 1).boxed().toList(), received);
  }

  @Test
  void rejectsOtherSecretOtherIndexAndAlteredContent() {
    UnsafeBuffer otherIndex = createMessage(merger.getSecret(), 1);
    otherIndex.putLong(FeedCodec.HEADER_LENGTH, 0);
    UnsafeBuffer altered = createMessage(merger.getSecret(), 0);
    altered.byteArray()[FeedCodec.HEADER_LENGTH + SealedKeyDecoder.BLOCK_LENGTH] ^= 1;
    UnsafeBuffer otherSecret = createMessage(new byte[BatchCipher.KEY_LENGTH], 0);

    for (UnsafeBuffer message : List.of(otherIndex, altered, otherSecret)) {
      assertThrows(
          FormatException.class, () -> merger.addMessage(message, 0, message.capacity(), 0));
    }
    assertEquals(List.of(), received);
  }

  private void addKey(long keyIndex) {
    UnsafeBuffer message = createMessage(merger.getSecret(), keyIndex);
    merger.addMessage(message, 0, message.capacity(), 0);
  }

  private UnsafeBuffer createMessage(byte[] secret, long keyIndex) {
    var content = new UnsafeBuffer(new byte[Long.BYTES]);
    content.putLong(0, keyIndex);
    DirectBuffer sealed = relaySeal.sealKey(secret, keyIndex, content, Long.BYTES);
    var bytes = new byte[sealed.capacity()];
    sealed.getBytes(0, bytes);
    return new UnsafeBuffer(bytes);
  }
}
