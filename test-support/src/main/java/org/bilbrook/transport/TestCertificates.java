package org.bilbrook.transport;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A throwaway certificate authority. */
public final class TestCertificates {
  private static final String CA_NAME = "test-ca";

  private final KeyPair caKeys = generateKeys();
  private final String caPem = issueCertificate(CA_NAME, caKeys);

  public X509Certificate getCaCertificate() {
    try {
      return TlsMaterial.parseCertificates(caPem)[0];
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public TlsMaterial createAnonymousMaterial() {
    return TlsMaterial.fromPem(caPem);
  }

  public TlsMaterial createMaterial(String name) {
    return createMaterial(name, this);
  }

  /** Issues a certificate for {@code name}, whose holder trusts {@code trusted}. */
  TlsMaterial createMaterial(String name, TestCertificates trusted) {
    KeyPair keys = generateKeys();
    return TlsMaterial.fromPem(
        trusted.caPem,
        issueCertificate(name, keys),
        encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private String issueCertificate(String name, KeyPair keys) {
    Instant now = Instant.now();
    try {
      var certificate =
          new JcaX509v3CertificateBuilder(
                  new X500Name("CN=" + CA_NAME),
                  BigInteger.valueOf(Integer.toUnsignedLong(name.hashCode())),
                  Date.from(now.minus(Duration.ofDays(1))),
                  Date.from(now.plus(Duration.ofDays(1))),
                  new X500Name("CN=" + name),
                  keys.getPublic())
              .addExtension(
                  Extension.basicConstraints, true, new BasicConstraints(name.equals(CA_NAME)))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate()));
      return encodePem("CERTIFICATE", certificate.getEncoded());
    } catch (Exception e) {
      throw new IllegalStateException("cannot issue a certificate for " + name, e);
    }
  }

  private static KeyPair generateKeys() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String encodePem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }
}
