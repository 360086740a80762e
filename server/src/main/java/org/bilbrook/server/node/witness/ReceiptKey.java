package org.bilbrook.server.node.witness;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.bilbrook.protocol.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Creates and authenticates commit receipts: {@code VERSION.KEY_ID.CONTENT}. The content is the
 * hash of the replicas' addresses in the issuer's cluster file, a lineage's summary and, since
 * 0.5.0, its site, fingerprint and time, under AES key wrap (RFC 3394). It is encrypted because its
 * last span can describe a batch that is not released yet. Thread-safe.
 */
public final class ReceiptKey {
  public static final int LENGTH = 32;

  private static final int FORMAT_VERSION = 1;
  private static final int KEY_ID_LENGTH = 4;
  private static final String TRANSFORMATION = "AES/KW/NoPadding";

  /** Such as the byte-order mark and the line end of a file, which no receipt contains. */
  private static final Pattern UNPRINTABLE = Pattern.compile("\\P{Graph}");

  /** The syntax of this format version under any key, or the start of a later version. */
  private static final Pattern ANY_RECEIPT =
      Pattern.compile("1\\.\\p{XDigit}{8}\\.[\\w-]+|(?!1\\.)\\d+\\..+");

  private final SecretKeySpec key;
  private final String prefix;
  private final long fileSiteId;
  private final Cipher encryptor;
  private final Cipher decryptor;

  /**
   * Creates the key of one ingress.
   *
   * @param fileSiteId the site that 0.4.0 derives from this ingress's cluster file. A receipt that
   *     has it was issued at these addresses, and opens with {@link Lineage#UNKNOWN_SITE_ID}
   */
  public ReceiptKey(byte[] secret, long fileSiteId) {
    this.fileSiteId = fileSiteId;
    key = new SecretKeySpec(secret, "AES");
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret);
      prefix = FORMAT_VERSION + "." + HexFormat.of().formatHex(digest, 0, KEY_ID_LENGTH) + ".";
      encryptor = Cipher.getInstance(TRANSFORMATION);
      decryptor = Cipher.getInstance(TRANSFORMATION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks SHA-256 or " + TRANSFORMATION, e);
    }
  }

  public String createReceipt(Receipt receipt) {
    Lineage lineage = receipt.lineage();
    byte[] summary = LineageCodec.encodeLineage(lineage.createSummary());
    long siteId = lineage.hasKnownSite() ? lineage.siteId() : fileSiteId;
    byte[] content =
        ByteBuffer.allocate(4 * Long.BYTES + summary.length)
            .putLong(fileSiteId)
            .put(summary)
            .putLong(siteId)
            .putLong(lineage.fingerprint())
            .putLong(receipt.utcTimeMs())
            .array();
    try {
      return prefix
          + Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(applyCipher(encryptor, Cipher.ENCRYPT_MODE, content));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt a receipt", e);
    }
  }

  /**
   * Returns the content of {@code savedReceipt}, or null if that is empty, or of another key or
   * format version. Authentic content counts under any prefix.
   *
   * @throws FormatException if {@code savedReceipt} is malformed, or names this key but is not
   *     authentic
   */
  public @Nullable Receipt openReceipt(String savedReceipt) {
    String receipt = UNPRINTABLE.matcher(savedReceipt).replaceAll("");
    if (receipt.isEmpty()) {
      return null;
    }
    try {
      byte[] content =
          Base64.getUrlDecoder().decode(receipt.substring(receipt.lastIndexOf('.') + 1));
      ByteBuffer plaintext = ByteBuffer.wrap(applyCipher(decryptor, Cipher.DECRYPT_MODE, content));
      long issuerSiteId = plaintext.getLong();
      Lineage lineage = LineageCodec.readLineage(plaintext);
      long siteId = plaintext.hasRemaining() ? plaintext.order(BIG_ENDIAN).getLong() : issuerSiteId;
      if (plaintext.hasRemaining()) {
        lineage = lineage.withFingerprint(plaintext.getLong());
      }
      return new Receipt(
          issuerSiteId == fileSiteId || siteId == fileSiteId ? lineage : lineage.withSiteId(siteId),
          plaintext.hasRemaining() ? plaintext.getLong() : 0);
    } catch (GeneralSecurityException | IllegalArgumentException | NegativeArraySizeException e) {
      // The JDK throws the last for content below 8 bytes.
      if (!receipt.startsWith(prefix) && ANY_RECEIPT.matcher(receipt).matches()) {
        return null;
      }
      throw new FormatException("the receipt is damaged or not authentic; log on without it");
    }
  }

  private byte[] applyCipher(Cipher cipher, int mode, byte[] input)
      throws GeneralSecurityException {
    synchronized (cipher) {
      cipher.init(mode, key);
      return cipher.doFinal(input);
    }
  }
}
