package org.bilbrook.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;

/**
 * A replica's signature of consecutive committed batches. Immutable.
 *
 * <pre>
 *  0 the {@link CheckpointRequest} with the covered batches
 * 25 SHA-256 of the concatenated SHA-256 digests of the model, if any, and of each batch
 * 57 u16 signature length
 * 59 the ECDSA signature, then the signer's certificate, both in DER
 * </pre>
 */
public final class Checkpoint {
  /**
   * With a role, such as {@code replica}, the alternative name that states a certificate's role.
   */
  public static final String ROLE_URI_PREFIX = "urn:bilbrook:role:";

  private static final String REPLICA_URI = ROLE_URI_PREFIX + "replica";

  /** Names the format version, and keeps the signature from being valid in another protocol. */
  private static final byte[] SIGNATURE_CONTEXT = "bilbrook checkpoint 1".getBytes(US_ASCII);

  /** The tag of {@code uniformResourceIdentifier} in RFC 5280. */
  private static final Integer URI_NAME_TYPE = 6;

  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final int SIGNED_LENGTH = CheckpointRequest.LENGTH + BatchCipher.DIGEST_LENGTH;
  private static final int SIGNATURE_OFFSET = SIGNED_LENGTH + Short.BYTES;

  private final byte[] bytes;
  private final CheckpointRequest range;
  private final int certificateOffset;

  /** Copies an encoded checkpoint, or throws {@link FormatException}. */
  public Checkpoint(DirectBuffer buffer, int offset, int length) {
    bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    var input = new UnsafeBuffer(bytes);
    certificateOffset =
        SIGNATURE_OFFSET
            + (length < SIGNATURE_OFFSET
                ? 0
                : input.getShort(SIGNED_LENGTH, LITTLE_ENDIAN) & 0xffff);
    if (certificateOffset > length) {
      throw new FormatException("a checkpoint of length " + length + " is truncated");
    }
    range = CheckpointRequest.decode(input);
  }

  /** Signs {@code digest} with the private key of {@code certificate}. */
  public static Checkpoint signDigest(
      CheckpointRequest range, byte[] digest, PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    byte[] statement = new byte[SIGNED_LENGTH];
    range.encode().getBytes(0, statement, 0, CheckpointRequest.LENGTH);
    System.arraycopy(digest, 0, statement, CheckpointRequest.LENGTH, BatchCipher.DIGEST_LENGTH);
    Signature signer = Signature.getInstance(SIGNATURE_ALGORITHM);
    signer.initSign(key);
    signer.update(SIGNATURE_CONTEXT);
    signer.update(statement);
    byte[] signature = signer.sign();
    byte[] encodedCertificate = certificate.getEncoded();
    ByteBuffer output =
        ByteBuffer.allocate(SIGNATURE_OFFSET + signature.length + encodedCertificate.length)
            .order(LITTLE_ENDIAN);
    output.put(statement).putShort((short) signature.length).put(signature).put(encodedCertificate);
    return new Checkpoint(new UnsafeBuffer(output.array()), 0, output.capacity());
  }

  /** Returns the hash function of a checkpoint and of its batches. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  /** Returns the SHA-256 of {@code batch}, which wraps an array or a {@link ByteBuffer}. */
  public static byte[] digestBatch(BatchView batch) {
    return digestBytes(batch.getBuffer(), batch.getOffset(), batch.getLength());
  }

  /** Returns the SHA-256 of a part of {@code buffer}, which wraps an array or a byte buffer. */
  public static byte[] digestBytes(DirectBuffer buffer, int offset, int length) {
    MessageDigest digest = createDigest();
    int start = buffer.wrapAdjustment() + offset;
    if (buffer.byteArray() != null) {
      digest.update(buffer.byteArray(), start, length);
    } else {
      digest.update(buffer.byteBuffer().duplicate().limit(start + length).position(start));
    }
    return digest.digest();
  }

  /** Decodes a certificate in DER. */
  public static X509Certificate decodeCertificate(byte[] input, int offset, int length)
      throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(input, offset, length));
  }

  /** Returns the alternative names of {@code certificate} that state a role. */
  public static List<String> readRoleUris(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.get(0).equals(URI_NAME_TYPE))
            .map(name -> name.get(1).toString())
            .filter(uri -> uri.startsWith(ROLE_URI_PREFIX))
            .toList();
  }

  public CheckpointRequest getRange() {
    return range;
  }

  public DirectBuffer encode() {
    return new UnsafeBuffer(bytes.clone());
  }

  public boolean hasDigest(byte[] digest) {
    return Arrays.equals(bytes, CheckpointRequest.LENGTH, SIGNED_LENGTH, digest, 0, digest.length);
  }

  /** Returns the subject of the signer's certificate; valid only if {@link #isSignedUnder}. */
  public String getSignerName() {
    try {
      return decodeSigner().getSubjectX500Principal().getName().replaceFirst("^CN=", "");
    } catch (CertificateException e) {
      throw new FormatException("a checkpoint's certificate is malformed: " + e.getMessage());
    }
  }

  /** Returns whether the signer's certificate states the role replica; one of 0.4.0 states none. */
  public boolean hasReplicaCertificate() {
    try {
      return readRoleUris(decodeSigner()).contains(REPLICA_URI);
    } catch (CertificateException e) {
      return false;
    }
  }

  /**
   * Returns whether the holder of a certificate from {@code caCertificate} has signed this, and
   * that states no other role than replica. Expiry is ignored, because a recording outlives the
   * certificates.
   */
  public boolean isSignedUnder(X509Certificate caCertificate) {
    try {
      X509Certificate signer = decodeSigner();
      signer.verify(caCertificate.getPublicKey());
      if (!readRoleUris(signer).stream().allMatch(REPLICA_URI::equals)) {
        return false;
      }
      Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
      verifier.initVerify(signer.getPublicKey());
      verifier.update(SIGNATURE_CONTEXT);
      verifier.update(bytes, 0, SIGNED_LENGTH);
      return verifier.verify(bytes, SIGNATURE_OFFSET, certificateOffset - SIGNATURE_OFFSET);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** The JDK's parser also accepts PEM, and ignores the bytes after a certificate. */
  private X509Certificate decodeSigner() throws CertificateException {
    X509Certificate signer =
        decodeCertificate(bytes, certificateOffset, bytes.length - certificateOffset);
    byte[] encoded = signer.getEncoded();
    if (!Arrays.equals(encoded, 0, encoded.length, bytes, certificateOffset, bytes.length)) {
      throw new CertificateException("the checkpoint does not end with one certificate in DER");
    }
    return signer;
  }
}
