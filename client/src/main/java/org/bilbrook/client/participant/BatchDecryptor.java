package org.bilbrook.client.participant;

import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;

/**
 * The cipher and codecs of one thread, which its embedded clients may have in common. It holds no
 * batch and no result: each client stores, authenticates and decrypts its own.
 */
public final class BatchDecryptor {

  final MessageSeal seal = new MessageSeal();
  final FeedCodec codec = new FeedCodec();
  final KeyDecoder keyDecoder = new KeyDecoder();
  final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
  final CiphertextDecoder ciphertextDecoder = new CiphertextDecoder();
  final BatchCipher cipher = new BatchCipher();

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    BatchCipher.warmUp();
  }
}
