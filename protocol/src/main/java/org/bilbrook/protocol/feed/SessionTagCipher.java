package org.bilbrook.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bilbrook.protocol.BatchCipher;

/**
 * Computes the Poly1305 tag with which a relay authenticates a ciphertext for one session; see
 * journal/session-tags.md. All sessions of a thread may share an instance.
 */
public final class SessionTagCipher {
  public static final int TAG_LENGTH = 16;

  /**
   * Whether this process requests and sends tags. With the JDK's AVX-512 code a tag costs each end
   * a seventh of SHA-256, and without it 2.5 times as much. The system property overrides the
   * choice.
   */
  public static final boolean IS_ENABLED =
      Boolean.parseBoolean(
          System.getProperty("bilbrook.sessionTags", String.valueOf(isPoly1305Vectorized())));

  private static final byte[] KEY_LABEL = "bilbrook session tag".getBytes(US_ASCII);
  private static final int MIN_VECTORIZED_JDK_VERSION = 21;
  private static final int WARM_UP_CALL_COUNT = 20_000;
  private static final int WARM_UP_LENGTH = 1024;
  private static boolean isWarm;

  private final Cipher cipher;
  private final ByteBuffer nonce =
      ByteBuffer.allocate(BatchCipher.NONCE_LENGTH).order(LITTLE_ENDIAN);

  public SessionTagCipher() {
    try {
      cipher = Cipher.getInstance("ChaCha20-Poly1305");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks ChaCha20-Poly1305", e);
    }
  }

  /** Derives a session's tag key, so that {@code secret} is the key of only one cipher. */
  public static SecretKey deriveKey(byte[] secret) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
      return new SecretKeySpec(mac.doFinal(KEY_LABEL), "ChaCha20");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks HMAC-SHA256", e);
    }
  }

  /** Like {@link BatchCipher#warmUp}: only fully compiled code uses the vector instructions. */
  public static synchronized void warmUp() {
    if (isWarm || !IS_ENABLED) {
      return;
    }
    isWarm = true;
    var cipher = new SessionTagCipher();
    SecretKey key = deriveKey(new byte[BatchCipher.KEY_LENGTH]);
    byte[] input = new byte[WARM_UP_LENGTH];
    byte[] tag = new byte[TAG_LENGTH];
    for (int i = 0; i < WARM_UP_CALL_COUNT; i++) {
      cipher.computeTag(key, i, input, WARM_UP_LENGTH - i * 7 % WARM_UP_LENGTH, tag);
    }
  }

  /**
   * Writes {@link #TAG_LENGTH} bytes to {@code output}.
   *
   * @param ciphertextIndex the nonce: the number of earlier {@code Ciphertext} messages in the
   *     session. A batch number would repeat when a proposal is replaced
   */
  public void computeTag(
      SecretKey key, long ciphertextIndex, byte[] ciphertext, int length, byte[] output) {
    nonce.putLong(0, ciphertextIndex);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(nonce.array()));
      cipher.updateAAD(ciphertext, 0, length);
      cipher.doFinal(ciphertext, 0, 0, output, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot compute the tag of length " + length, e);
    }
  }

  private static boolean isPoly1305Vectorized() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return Runtime.version().feature() >= MIN_VECTORIZED_JDK_VERSION
          && lines
              .filter(line -> line.startsWith("flags"))
              .limit(1)
              .anyMatch(line -> line.contains(" avx512ifma"));
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }
}
