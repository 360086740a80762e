package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.transport.feed.FeedCodec;
import org.junit.jupiter.api.Test;

/** A batch's number is also its ciphertext identifier, and its tie seed stands for its content. */
class FeedAssemblerTest implements FeedAssembler.Sink {
  private static final long GENUINE_SEED = 1;
  private static final long SUBSTITUTED_SEED = 2;

  private final FeedCodec codec = new FeedCodec();
  private final List<Long> deliveredSeeds = new ArrayList<>();
  private long nowNs;
  private final FeedAssembler assembler =
      new FeedAssembler(ParticipantSettings.LIVE_END, new BatchDecryptor(), () -> nowNs, this);

  @Test
  void replaysBatchWhoseCiphertextWasReplacedUnderTheSameKey() {
    receiveCiphertext(1, GENUINE_SEED);
    receiveKey(1);

    receiveCiphertext(2, SUBSTITUTED_SEED);
    receiveKey(2);

    assertEquals(List.of(GENUINE_SEED), deliveredSeeds);
    assertTrue(assembler.isReplayNeeded());
    assembler.onReplayBatch(createBatch(2, GENUINE_SEED));
    assertEquals(List.of(GENUINE_SEED, GENUINE_SEED), deliveredSeeds);
  }

  @Test
  void replaysAllBatchesWithoutCiphertextAfterOneTimeout() {
    for (long batchNumber = 1; batchNumber <= 100; batchNumber++) {
      receiveKey(batchNumber);
    }
    assertFalse(assembler.isReplayNeeded());

    nowNs += TimeUnit.MILLISECONDS.toNanos(251);
    assembler.deliverLiveBatches();

    for (long batchNumber = 1; batchNumber <= 100; batchNumber++) {
      assertTrue(assembler.isReplayNeeded(), "batch " + batchNumber + " awaits its ciphertext");
      assembler.onReplayBatch(createBatch(batchNumber, GENUINE_SEED));
    }
    receiveCiphertext(101, GENUINE_SEED);
    receiveKey(101);
    assertEquals(101, deliveredSeeds.size());
  }

  @Override
  public void onBatch(Delivery delivery) {
    deliveredSeeds.add(delivery.getBatch().getTieSeed());
  }

  @Override
  public void onError(FeedException error) {
    throw new AssertionError(error);
  }

  private void receiveCiphertext(long batchNumber, long seed) {
    byte[] ciphertext = encryptBatch(batchNumber, seed);
    assembler.onCiphertext(batchNumber, new UnsafeBuffer(ciphertext), 0, ciphertext.length);
  }

  private void receiveKey(long batchNumber) {
    byte[] ciphertext = encryptBatch(batchNumber, GENUINE_SEED);
    byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
    new BatchCipher().computeDigest(ciphertext, ciphertext.length, digest);
    KeyEncoder key =
        codec
            .startMessage(new KeyEncoder())
            .ciphertextId(batchNumber)
            .batchNumber(batchNumber)
            .putKey(createKey(batchNumber), 0, BatchCipher.KEY_LENGTH)
            .putDigest(digest, 0, digest.length);
    int length = FeedCodec.HEADER_LENGTH + key.encodedLength();
    assembler.onKey(codec.readMessage(new KeyDecoder(), codec.getSendBuffer(), 0, length));
  }

  private static byte[] encryptBatch(long batchNumber, long seed) {
    byte[] plaintext = createBatch(batchNumber, seed).getBuffer().byteArray();
    byte[] ciphertext = new byte[plaintext.length + BatchCipher.TAG_LENGTH];
    new BatchCipher()
        .encryptBatch(createKey(batchNumber), plaintext, plaintext.length, ciphertext, 0);
    return ciphertext;
  }

  private static byte[] createKey(long batchNumber) {
    byte[] key = new byte[BatchCipher.KEY_LENGTH];
    key[0] = (byte) batchNumber;
    return key;
  }

  private static BatchView createBatch(long batchNumber, long seed) {
    var buffer = new UnsafeBuffer(new byte[BatchView.HEADER_LENGTH]);
    new BatchWriter().startBatch(buffer, 0, batchNumber, 1, 0, new byte[0], 0, seed, 0, 0);
    return new BatchView().wrap(buffer, 0, buffer.capacity());
  }
}
