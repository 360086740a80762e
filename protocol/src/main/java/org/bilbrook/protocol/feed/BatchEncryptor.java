package org.bilbrook.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;

/**
 * Encrypts a batch, a copy that holds only its results, and any private results, each under a new
 * key. The ciphertexts travel through the relay tree as one block, which ends with the third's
 * length as an i32.
 */
public final class BatchEncryptor {
  /** Upper limit for a message that carries a block. */
  public static final int MAX_MESSAGE_LENGTH = 2 * FeedCodec.MAX_BATCH_MESSAGE_LENGTH;

  public static final int TRAILER_LENGTH = Integer.BYTES;

  private final RandomGenerator random;
  private final BatchCipher cipher = new BatchCipher();
  private final BatchView batch = new BatchView();
  private final ResultsExtractor extractor = new ResultsExtractor();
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
   * @param privateLength the length of the private results that follow the batch
   * @return the length of the block in {@link #getCiphertexts}
   */
  public int encryptBatch(
      ExpandableArrayBuffer plaintext, int length, int privateLength, TreeKeyEncoder treeKey) {
    batch.wrap(plaintext, 0, length);
    fullLength = encryptPart(plaintext, length, ciphertexts);
    treeKey
        .batchNumber(batch.getBatchNumber())
        .modelVersion(batch.getModelVersion())
        .hash(batch.computeHash())
        .nextSequence(batch.getNextSequence())
        .fullLength(fullLength)
        .putKey(key, 0, key.length);
    resultsLength =
        encryptPart(results, extractor.extractResults(batch, results), resultsCiphertext);
    treeKey.putResultsKey(key, 0, key.length);
    ciphertexts.putBytes(fullLength, resultsCiphertext, 0, resultsLength);
    int trailerOffset = fullLength + resultsLength;
    if (privateLength > 0) {
      results.putBytes(0, plaintext, length, privateLength);
      ciphertexts.checkLimit(trailerOffset + privateLength + BatchCipher.TAG_LENGTH);
      random.nextBytes(key);
      cipher.encryptBatch(
          key, results.byteArray(), privateLength, ciphertexts.byteArray(), trailerOffset);
      trailerOffset += privateLength + BatchCipher.TAG_LENGTH;
      treeKey.putPrivateKey(key, 0, key.length);
    }
    treeKey.privateLength(trailerOffset - fullLength - resultsLength);
    ciphertexts.putInt(trailerOffset, trailerOffset - fullLength - resultsLength, LITTLE_ENDIAN);
    return trailerOffset + TRAILER_LENGTH;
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
}
