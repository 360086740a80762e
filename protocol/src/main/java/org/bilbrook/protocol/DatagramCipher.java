package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Encrypts or decrypts the datagrams of one gateway session, in place, with AES-128-GCM. Every
 * buffer must wrap a whole byte array.
 *
 * <pre>
 *  0 u16 version of the gateway schema
 *  2 u16 gatewayId
 *  4 i32 token: random for the session, so that a blind forgery costs no decryption
 *  8 i64 number: increasing from 1. Bytes 4 to 15 are the nonce
 * 16     the encrypted message: a Frame, a sample, or nothing in a confirmation request
 *        the 16-byte tag
 * </pre>
 */
public final class DatagramCipher {
  public static final int HEADER_LENGTH = 16;
  public static final int KEY_LENGTH = 16;
  private static final int TAG_LENGTH = 16;

  /** A datagram's length beyond that of its message. */
  public static final int OVERHEAD_LENGTH = HEADER_LENGTH + TAG_LENGTH;

  /** A sample is the i64 {@code monotonicNs} of a frame that was just sent on the stream. */
  public static final int SAMPLE_LENGTH = Long.BYTES;

  /** The result for a datagram that is malformed or not authentic. */
  public static final int INVALID = -1;

  private static final int GATEWAY_ID_OFFSET = 2;
  private static final int TOKEN_OFFSET = 4;
  private static final int NUMBER_OFFSET = 8;

  private final int gatewayId;
  private final int token;
  private final SecretKeySpec key;
  private final Cipher cipher;

  public DatagramCipher(int gatewayId, int token, byte[] key) {
    this.gatewayId = gatewayId;
    this.token = token;
    this.key = new SecretKeySpec(key, "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no AES-GCM", e);
    }
  }

  /** Returns the gateway that a datagram claims to be from, or {@link #INVALID}. */
  public static int readGatewayId(DirectBuffer datagram, int length) {
    if (length < OVERHEAD_LENGTH
        || MessageSchema.readUint16(datagram, 0) != MessageSchema.GATEWAY.version()) {
      return INVALID;
    }
    int gatewayId = MessageSchema.readUint16(datagram, GATEWAY_ID_OFFSET);
    return gatewayId < Limits.MAX_GATEWAY_COUNT ? gatewayId : INVALID;
  }

  public static long readNumber(DirectBuffer datagram) {
    return datagram.getLong(NUMBER_OFFSET, LITTLE_ENDIAN);
  }

  /**
   * Encrypts the message at {@link #HEADER_LENGTH}, and returns the datagram's length.
   *
   * @param number must not have been used with this key
   */
  public int encryptDatagram(MutableDirectBuffer datagram, long number, int messageLength) {
    datagram.putShort(0, (short) MessageSchema.GATEWAY.version(), LITTLE_ENDIAN);
    datagram.putShort(GATEWAY_ID_OFFSET, (short) gatewayId, LITTLE_ENDIAN);
    datagram.putInt(TOKEN_OFFSET, token, LITTLE_ENDIAN);
    datagram.putLong(NUMBER_OFFSET, number, LITTLE_ENDIAN);
    return HEADER_LENGTH + applyCipher(Cipher.ENCRYPT_MODE, datagram.byteArray(), messageLength);
  }

  /** Decrypts a datagram of this gateway, and returns its message's length or {@link #INVALID}. */
  public int decryptDatagram(MutableDirectBuffer datagram, int length) {
    return datagram.getInt(TOKEN_OFFSET, LITTLE_ENDIAN) == token
        ? applyCipher(Cipher.DECRYPT_MODE, datagram.byteArray(), length - HEADER_LENGTH)
        : INVALID;
  }

  private int applyCipher(int mode, byte[] bytes, int inputLength) {
    try {
      cipher.init(
          mode,
          key,
          new GCMParameterSpec(
              TAG_LENGTH * Byte.SIZE, bytes, TOKEN_OFFSET, HEADER_LENGTH - TOKEN_OFFSET));
      return cipher.doFinal(bytes, HEADER_LENGTH, inputLength, bytes, HEADER_LENGTH);
    } catch (AEADBadTagException e) {
      return INVALID;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed for gateway " + gatewayId, e);
    }
  }
}
