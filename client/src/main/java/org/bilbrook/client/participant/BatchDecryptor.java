package org.bilbrook.client.participant;

import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;

/**
 * The ciphers and codecs of one thread, which its embedded clients may have in common. Each client
 * stores, authenticates and decrypts its own batches.
 */
public final class BatchDecryptor {

  final MessageSeal seal = new MessageSeal();
  final FeedCodec codec = new FeedCodec();
  final KeyDecoder keyDecoder = new KeyDecoder();
  final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
  final CiphertextDecoder ciphertextDecoder = new CiphertextDecoder();
  final SessionTagCipher tagCipher = new SessionTagCipher();

  final StreamSection section = new StreamSection();
  final ResultCursor results = new ResultCursor();
  private final byte[] commitment = new byte[StreamSection.COMMITMENT_LENGTH];
  final BatchCipher cipher = new BatchCipher();

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    this(true);
  }

  BatchDecryptor(boolean isWarmUpNeeded) {
    if (isWarmUpNeeded) {
      BatchCipher.warmUp();
      SessionTagCipher.warmUp();
    }
  }

  /** Returns the digest of a result in a byte array, which is valid until the next call. */
  byte[] computeCommitment(ResultCursor result) {
    cipher.computeDigest(
        result.getBuffer().byteArray(),
        result.getRecordOffset(),
        result.getRecordLength(),
        commitment);
    return commitment;
  }
}
