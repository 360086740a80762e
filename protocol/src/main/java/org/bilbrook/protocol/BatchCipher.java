package org.bilbrook.protocol;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-128-GCM for batches. Each key encrypts one batch, so the nonce is a constant 12 zero bytes.
 * It works on heap arrays, where the JDK is five times faster than on direct buffers.
 *
 * <p>Every participant gets the key, and could compute a valid tag for another batch. A ciphertext
 * is therefore authenticated by its SHA-256 digest; see journal/ciphertext-digest.md.
 */
public final class BatchCipher {
  public static final int KEY_LENGTH = 16;
  public static final int TAG_LENGTH = 16;
  public static final int DIGEST_LENGTH = 32;

  public static final int NONCE_LENGTH = 12;

  private static final byte[] ZERO_NONCE = new byte[NONCE_LENGTH];
  private static final int WARM_UP_CALL_COUNT = 20_000;
  private static final int WARM_UP_LENGTH = 1024;

  /** A long call takes a branch in the JDK that the warm-up has not, and runs 25 times slower. */
  private static final int COUNTER_CHUNK_LENGTH = 8 << 10;

  private static boolean isWarm;

  /** GCM encrypts its first block with the counter 2; see NIST SP 800-38D, section 7.1. */
  private static final IvParameterSpec FIRST_COUNTER_BLOCK =
      new IvParameterSpec(
          ByteBuffer.allocate(NONCE_LENGTH + Integer.BYTES).putInt(NONCE_LENGTH, 2).array());

  private final Cipher cipher;
  private final Cipher counterCipher;
  private final MessageDigest sha256;

  public BatchCipher() {

    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      counterCipher = Cipher.getInstance("AES/CTR/NoPadding");
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES or SHA-256", e);
    }
  }

  /**
   * Makes the JIT compile the cipher, once per process. The JDK uses the AES instructions only from
   * fully compiled code, which it would otherwise reach after thousands of slow, large batches.
   */
  public static synchronized void warmUp() {
    if (isWarm) {
      return;
    }
    isWarm = true;
    var cipher = new BatchCipher();
    byte[] key = new byte[KEY_LENGTH];
    byte[] plaintext = new byte[WARM_UP_LENGTH];
    byte[] ciphertext = new byte[WARM_UP_LENGTH + TAG_LENGTH];
    byte[] digest = new byte[DIGEST_LENGTH];
    for (int i = 0; i < WARM_UP_CALL_COUNT; i++) {
      key[0] = (byte) i;
      int length = WARM_UP_LENGTH - i * 7 % WARM_UP_LENGTH;
      cipher.encryptBatch(key, plaintext, length, ciphertext, 0);
      cipher.decryptBatch(key, ciphertext, length + TAG_LENGTH, plaintext);
      cipher.decryptAuthenticBatch(key, ciphertext, length + TAG_LENGTH, plaintext);
      cipher.computeDigest(ciphertext, length + TAG_LENGTH, digest);
    }
  }

  /** Writes {@link #DIGEST_LENGTH} bytes to {@code output}. */
  public void computeDigest(byte[] ciphertext, int length, byte[] output) {
    computeDigest(ciphertext, 0, length, output);
  }

  /** Like {@link #computeDigest(byte[], int, byte[])}, for the bytes from {@code offset}. */
  public void computeDigest(byte[] input, int offset, int length, byte[] output) {
    sha256.update(input, offset, length);
    try {
      sha256.digest(output, 0, DIGEST_LENGTH);
    } catch (DigestException e) {
      throw new IllegalStateException("cannot compute the digest of length " + length, e);
    }
  }

  /** Writes {@code length + TAG_LENGTH} bytes to {@code output}. {@code key} must be new. */
  public void encryptBatch(
      byte[] key, byte[] plaintext, int length, byte[] output, int outputOffset) {
    encryptMessage(key, ZERO_NONCE, plaintext, length, output, outputOffset);
  }

  /** Like {@link #encryptBatch}, for a key that is used once with each {@code nonce}. */
  public void encryptMessage(
      byte[] key, byte[] nonce, byte[] plaintext, int length, byte[] output, int outputOffset) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), createParameters(nonce));
      cipher.doFinal(plaintext, 0, length, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt a message of length " + length, e);
    }
  }

  /**
   * Writes {@code length - TAG_LENGTH} bytes to {@code output}.
   *
   * @return false if {@code ciphertext} was altered without {@code key}, or belongs to another key
   */
  public boolean decryptBatch(byte[] key, byte[] ciphertext, int length, byte[] output) {
    return decryptMessage(key, ZERO_NONCE, ciphertext, length, output);
  }

  /**
   * Like {@link #decryptBatch}, for a ciphertext that its digest or session tag has authenticated.
   * It skips the GCM tag, which proves nothing further and takes up to two thirds of the time.
   */
  public void decryptAuthenticBatch(byte[] key, byte[] ciphertext, int length, byte[] output) {
    if (length < TAG_LENGTH) {
      throw new FormatException("ciphertext length " + length + " is below " + TAG_LENGTH);
    }
    try {
      // Both directions are the same function, and in this one the JDK makes no copy.
      counterCipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), FIRST_COUNTER_BLOCK);
      int plaintextLength = length - TAG_LENGTH;
      for (int offset = 0; offset < plaintextLength; offset += COUNTER_CHUNK_LENGTH) {
        counterCipher.update(
            ciphertext,
            offset,
            Math.min(COUNTER_CHUNK_LENGTH, plaintextLength - offset),
            output,
            offset);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt a batch of length " + length, e);
    }
  }

  /** Reverses {@link #encryptMessage}, with the result of {@link #decryptBatch}. */
  public boolean decryptMessage(
      byte[] key, byte[] nonce, byte[] ciphertext, int length, byte[] output) {
    if (length < TAG_LENGTH) {
      return false;
    }
    try {
      cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), createParameters(nonce));
      cipher.doFinal(ciphertext, 0, length, output, 0);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt a message of length " + length, e);
    }
  }

  private static GCMParameterSpec createParameters(byte[] nonce) {
    return new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce);
  }
}
