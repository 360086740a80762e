package org.bilbrook.protocol.feed;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.SealedDecoder;
import org.bilbrook.protocol.sbe.feed.SealedEncoder;

/**
 * Wraps a message in a {@code Sealed} one, so that it can follow a ciphertext on the plain data
 * connection. All sessions of a thread share an instance; a result is valid until the next call.
 */
public final class MessageSeal {
  private static final int BODY_OFFSET = FeedCodec.HEADER_LENGTH + SealedEncoder.BLOCK_LENGTH;

  private final BatchCipher cipher = new BatchCipher();
  private final FeedCodec codec = new FeedCodec();
  private final SealedEncoder encoder = new SealedEncoder();
  private final SealedDecoder decoder = new SealedDecoder();
  private final byte[] nonce = new byte[BatchCipher.NONCE_LENGTH];
  private final UnsafeBuffer result = new UnsafeBuffer();
  private byte[] input = new byte[FeedCodec.MAX_CONTROL_MESSAGE_LENGTH];
  private byte[] output = new byte[FeedCodec.MAX_CONTROL_MESSAGE_LENGTH];
  private long nextNonce;

  /** Returns the {@code Sealed} message for the first {@code length} bytes of {@code message}. */
  public DirectBuffer sealMessage(byte[] secret, DirectBuffer message, int length) {
    ensureCapacity(BODY_OFFSET + length + BatchCipher.TAG_LENGTH);
    codec.startMessage(encoder).nonce(nextNonce++);
    codec.getSendBuffer().getBytes(FeedCodec.HEADER_LENGTH, nonce, 0, Long.BYTES);
    codec.getSendBuffer().getBytes(0, output, 0, BODY_OFFSET);
    message.getBytes(0, input, 0, length);
    cipher.encryptMessage(secret, nonce, input, length, output, BODY_OFFSET);
    result.wrap(output, 0, BODY_OFFSET + length + BatchCipher.TAG_LENGTH);
    return result;
  }

  /**
   * Returns the message inside a {@code Sealed} one.
   *
   * @throws FormatException if the message was altered or belongs to another session
   */
  public DirectBuffer unsealMessage(byte[] secret, DirectBuffer buffer, int offset, int length) {
    ensureCapacity(length);
    codec.readMessage(decoder, buffer, offset, length);
    codec.getMessage().getBytes(FeedCodec.HEADER_LENGTH, nonce, 0, Long.BYTES);
    int bodyLength = codec.getBodyLength();
    codec.getMessage().getBytes(codec.getBodyOffset(), input, 0, bodyLength);
    if (!cipher.decryptMessage(secret, nonce, input, bodyLength, output)) {
      throw new FormatException("Sealed with nonce " + decoder.nonce() + " fails authentication");
    }
    result.wrap(output, 0, bodyLength - BatchCipher.TAG_LENGTH);
    return result;
  }

  /** Returns the nonce of the last message that was unsealed. It rises within a session. */
  public long getLastNonce() {
    return decoder.nonce();
  }

  private void ensureCapacity(int length) {
    if (length > input.length) {
      input = new byte[2 * length];
      output = new byte[2 * length];
    }
  }
}
