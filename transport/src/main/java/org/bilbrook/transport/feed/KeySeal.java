package org.bilbrook.transport.feed;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.SealedKeyDecoder;
import org.bilbrook.protocol.sbe.feed.SealedKeyEncoder;

/**
 * Wraps a {@code Key} message in a {@code SealedKey}, so that it can follow its ciphertext on the
 * plain data connection. That halves the cost of a key; see journal/fanout-cost.md. All sessions of
 * a thread share an instance, and each result is valid until the next call.
 */
public final class KeySeal {
  private static final int BODY_OFFSET = FeedCodec.HEADER_LENGTH + SealedKeyEncoder.BLOCK_LENGTH;

  private final BatchCipher cipher = new BatchCipher();
  private final FeedCodec codec = new FeedCodec();
  private final SealedKeyEncoder encoder = new SealedKeyEncoder();
  private final SealedKeyDecoder decoder = new SealedKeyDecoder();
  private final byte[] input = new byte[FeedCodec.MAX_CONTROL_MESSAGE_LENGTH];
  private final byte[] output = new byte[FeedCodec.MAX_CONTROL_MESSAGE_LENGTH];
  private final byte[] nonce = new byte[BatchCipher.NONCE_LENGTH];
  private final UnsafeBuffer result = new UnsafeBuffer();

  /**
   * The JDK refuses the previous call's key and nonce, which two sessions could otherwise share.
   */
  private int nextSalt;

  /** Returns the {@code SealedKey} message. */
  public DirectBuffer sealKey(byte[] secret, long keyIndex, DirectBuffer keyMessage, int length) {
    codec.startMessage(encoder).keyIndex(keyIndex).salt(nextSalt++);
    codec.getSendBuffer().getBytes(FeedCodec.HEADER_LENGTH, nonce);
    codec.getSendBuffer().getBytes(0, output, 0, BODY_OFFSET);
    keyMessage.getBytes(0, input, 0, length);
    cipher.encryptMessage(secret, nonce, input, length, output, BODY_OFFSET);
    result.wrap(output, 0, BODY_OFFSET + length + BatchCipher.TAG_LENGTH);
    return result;
  }

  /** Returns the {@code keyIndex} of a {@code SealedKey} message, without authenticating it. */
  public long readKeyIndex(DirectBuffer buffer, int offset, int length) {
    if (length > input.length) {
      throw new FormatException("SealedKey length " + length + " exceeds " + input.length);
    }
    return codec.readMessage(decoder, buffer, offset, length).keyIndex();
  }

  /**
   * Returns the {@code Key} message inside a {@code SealedKey} message.
   *
   * @throws FormatException if the message was altered or belongs to another session
   */
  public DirectBuffer unsealKey(byte[] secret, DirectBuffer buffer, int offset, int length) {
    long keyIndex = readKeyIndex(buffer, offset, length);
    codec.getMessage().getBytes(FeedCodec.HEADER_LENGTH, nonce);
    int bodyLength = codec.getBodyLength();
    codec.getMessage().getBytes(codec.getBodyOffset(), input, 0, bodyLength);
    if (!cipher.decryptMessage(secret, nonce, input, bodyLength, output)) {
      throw new FormatException("SealedKey with keyIndex " + keyIndex + " fails authentication");
    }
    result.wrap(output, 0, bodyLength - BatchCipher.TAG_LENGTH);
    return result;
  }
}
