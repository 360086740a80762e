package org.bilbrook.tools.acceptance;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The feed protocol as its document describes it, apart from the service's codecs. Each buffer
 * holds one message with its length prefix.
 */
final class FeedMessages {
  static final int LOGON = 1;
  static final int LOGON_REPLY = 2;
  static final int ATTACH = 4;
  static final int CIPHERTEXT = 5;
  static final int KEY = 6;
  static final int PROGRESS = 8;

  /** The offset of a message's first field. */
  static final int BODY_OFFSET = 12;

  private static final int SCHEMA_ID = 3;
  private static final int VERSION = 1;
  private static final int BATCH_OFFSET = BODY_OFFSET + Long.BYTES;

  private FeedMessages() {}

  /** Returns a message whose position is at its first field. */
  static ByteBuffer createMessage(int templateId, int blockLength, int bodyLength) {
    return allocateMessage(BODY_OFFSET - Integer.BYTES + bodyLength)
        .putShort((short) blockLength)
        .putShort((short) templateId)
        .putShort((short) SCHEMA_ID)
        .putShort((short) VERSION);
  }

  static ByteBuffer readMessage(InputStream input) throws IOException {
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    readRemaining(input, prefix);
    ByteBuffer message = allocateMessage(prefix.getInt(0));
    readRemaining(input, message);
    return message;
  }

  static void writeMessage(ByteBuffer message, OutputStream output) throws IOException {
    output.write(message.array(), message.arrayOffset(), message.capacity());
  }

  static int getTemplateId(ByteBuffer message) {
    return message.getShort(Integer.BYTES + Short.BYTES);
  }

  /**
   * Changes the last byte of the batch in a {@code Ciphertext}, and encrypts it again, so that it
   * still passes AES-GCM's authentication under {@code key}.
   */
  static void forgeCiphertext(ByteBuffer message, byte[] key) throws GeneralSecurityException {
    byte[] ciphertext = new byte[message.capacity() - BATCH_OFFSET];
    message.get(BATCH_OFFSET, ciphertext);
    byte[] batch = createCipher(Cipher.DECRYPT_MODE, key).doFinal(ciphertext);
    batch[batch.length - 1] ^= 1;
    message.put(BATCH_OFFSET, createCipher(Cipher.ENCRYPT_MODE, key).doFinal(batch));
  }

  static Cipher createCipher(int mode, byte[] key) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
    return cipher;
  }

  private static ByteBuffer allocateMessage(int length) {
    return ByteBuffer.allocate(Integer.BYTES + length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(length);
  }

  private static void readRemaining(InputStream input, ByteBuffer target) throws IOException {
    int length = target.remaining();
    if (input.readNBytes(target.array(), target.arrayOffset() + target.position(), length)
        < length) {
      throw new EOFException("the connection closed before " + length + " more bytes");
    }
  }
}
