package org.bilbrook.protocol.feed;

import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;

/**
 * Encrypts a batch, and a copy that holds only its results, each under a new key. The two
 * ciphertexts travel through the relay tree as one block.
 */
public final class BatchEncryptor {
  /** Upper limit for a message that carries both ciphertexts. */
  public static final int MAX_MESSAGE_LENGTH = 2 * FeedCodec.MAX_BATCH_MESSAGE_LENGTH;

  private static final byte[] NO_MODEL = new byte[0];

  private final RandomGenerator random;
  private final BatchCipher cipher = new BatchCipher();
  private final BatchView batch = new BatchView();
  private final BatchWriter writer = new BatchWriter();
  private final ExpandableArrayBuffer results = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer resultsCiphertext = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer ciphertexts = new ExpandableArrayBuffer();
  private final byte[] key = new byte[BatchCipher.KEY_LENGTH];
  private final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];

  private int fullLength;
  private int resultsLength;

  public BatchEncryptor(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Encrypts the batch at the start of {@code plaintext}, and sets the fields of {@code treeKey}
   * that describe it, except for the digests.
   *
   * @return the length of both ciphertexts in {@link #getCiphertexts}
   */
  public int encryptBatch(ExpandableArrayBuffer plaintext, int length, TreeKeyEncoder treeKey) {
    batch.wrap(plaintext, 0, length);
    fullLength = encryptPart(plaintext, length, ciphertexts);
    treeKey
        .batchNumber(batch.getBatchNumber())
        .modelVersion(batch.getModelVersion())
        .hash(batch.computeHash())
        .nextSequence(batch.getNextSequence())
        .fullLength(fullLength)
        .putKey(key, 0, key.length);
    resultsLength = encryptPart(results, extractResults(), resultsCiphertext);
    treeKey.putResultsKey(key, 0, key.length);
    ciphertexts.putBytes(fullLength, resultsCiphertext, 0, resultsLength);
    return fullLength + resultsLength;
  }

  /** Sets the digests of the last batch. They take ten times as long as its encryption. */
  public void writeDigests(TreeKeyEncoder treeKey) {
    cipher.computeDigest(ciphertexts.byteArray(), fullLength, digest);
    treeKey.putDigest(digest, 0, digest.length);
    cipher.computeDigest(resultsCiphertext.byteArray(), resultsLength, digest);
    treeKey.putResultsDigest(digest, 0, digest.length);
  }

  /** Returns the output of the last {@link #encryptBatch}. */
  public ExpandableArrayBuffer getCiphertexts() {
    return ciphertexts;
  }

  private int encryptPart(ExpandableArrayBuffer input, int length, ExpandableArrayBuffer output) {
    int outputLength = length + BatchCipher.TAG_LENGTH;
    output.checkLimit(outputLength);
    random.nextBytes(key);
    cipher.encryptBatch(key, input.byteArray(), length, output.byteArray(), 0);

    return outputLength;
  }

  /** Omits the random tie seed too, without which the running hash says nothing about an order. */
  private int extractResults() {
    int orderCount = batch.getOrderCount();
    int recordCount = batch.getRecordCount();
    writer.startBatch(
        results,
        0,
        batch.getBatchNumber(),
        batch.getFirstSequence() + orderCount,
        0,
        NO_MODEL,
        batch.getBaseTimeNs(),
        0,
        0,
        recordCount - orderCount);
    BatchWriter.writeHistoryFields(results, 0, batch.getEpoch(), batch.getPreviousHash());
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < orderCount && recordCount > orderCount; index++) {
      payloadOffset += batch.getPayloadLength(index);
    }
    for (int index = orderCount; index < recordCount; index++) {
      int payloadLength = batch.getPayloadLength(index);
      writer.addRecord(
          batch.getGatewayId(index),
          batch.getBaseTimeNs(),
          batch.getDeclaredBoundNs(index),
          batch.getBuffer(),
          payloadOffset,
          payloadLength);
      payloadOffset += payloadLength;
    }
    return writer.getLength();
  }
}
