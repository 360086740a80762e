package org.bilbrook.server.node.admin;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.Objects;
import javax.security.auth.x500.X500Principal;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Creates the cluster CA and issues its certificates, with ECDSA P-256 keys. */
public final class CertificateAuthority {
  private static final Duration CA_VALIDITY = Duration.ofDays(20 * 365);
  public static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(2 * 365);
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BIT_COUNT = 127;

  private final CertificateStore store;
  private final SecureRandom random = new SecureRandom();

  public CertificateAuthority(CertificateStore store) {
    this.store = store;
  }

  /** Writes a new CA. An existing CA is never replaced, since every firm trusts it. */
  public void createAuthority(String clusterName) throws IOException {
    if (Files.exists(store.getKeyFile(CertificateStore.CA_NAME))) {
      throw new FileAlreadyExistsException(store.getKeyFile(CertificateStore.CA_NAME).toString());
    }
    try {
      KeyPair keys = generateKeys();
      // The random part tells the CAs of two clusters with one name apart in error messages.
      String suffix = HexFormat.of().toHexDigits(random.nextInt());
      var subject = new X500Principal("CN=Bilbrook CA " + suffix + ",O=" + clusterName);
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys.getPublic(), CA_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeFiles(CertificateStore.CA_NAME, builder, keys.getPrivate(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the CA: " + e.getMessage(), e);
    }
  }

  /**
   * Writes a new key and certificate, whose common name and DNS name are {@code name}, and which
   * states its role. An ingress's key file also gets the cluster's receipt key.
   */
  public void issueCertificate(String name) throws IOException {
    issueCertificate(name, CERTIFICATE_VALIDITY);
  }

  /**
   * Like {@link #issueCertificate(String)}, for a certificate that expires after {@code validity}.
   */
  public void issueCertificate(String name, Duration validity) throws IOException {
    store.checkSubjectName(name);
    X509Certificate ca = store.loadCertificate(CertificateStore.CA_NAME);
    try {
      KeyPair keys = generateKeys();
      var subject = new X500Principal("CN=" + name);
      X509v3CertificateBuilder builder =
          createBuilder(ca.getSubjectX500Principal(), subject, keys.getPublic(), validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(
                      new GeneralName[] {
                        new GeneralName(GeneralName.dNSName, name),
                        new GeneralName(
                            GeneralName.uniformResourceIdentifier,
                            Checkpoint.ROLE_URI_PREFIX + store.getRoleName(name))
                      }))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(ca.getPublicKey()));
      writeFiles(name, builder, loadCaKey(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate for " + name + ": " + e.getMessage(), e);
    }
  }

  /**
   * Renews the certificate of each replica that states no role, and of each ingress without a
   * receipt key.
   */
  public void renewOutdatedCertificates() throws IOException {
    for (String name : store.getNodeNames(NodeRole.REPLICA)) {
      try {
        if (Checkpoint.readRoleUris(store.loadCertificate(name)).isEmpty()) {
          issueCertificate(name);
        }
      } catch (CertificateException e) {
        throw new IOException(
            store.getCertificateFile(name) + " is malformed: " + e.getMessage(), e);
      }
    }
    for (String name : store.getNodeNames(NodeRole.INGRESS)) {
      if (store.loadReceiptKey(name) == null) {
        issueCertificate(name);
      }
    }
  }

  /** Returns the cluster's receipt key as PEM text. */
  private String loadOrCreateReceiptKey() throws IOException {
    Path file = store.getKeyFile(CertificateStore.RECEIPT_KEY_NAME);
    if (!Files.exists(file)) {
      byte[] secret = new byte[ReceiptKey.LENGTH];
      random.nextBytes(secret);
      SecretFiles.writeSecret(file, encodePem(CertificateStore.RECEIPT_KEY_PEM_TYPE, secret));
    }
    if (store.loadReceiptKey(CertificateStore.RECEIPT_KEY_NAME) == null) {
      throw new IOException(file + " has no receipt key; delete it to create another");
    }
    return Files.readString(file);
  }

  private KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), random);
    return generator.generateKeyPair();
  }

  private X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BIT_COUNT, random),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private PrivateKey loadCaKey() throws IOException, GeneralSecurityException {
    try (var reader =
        new PemReader(Files.newBufferedReader(store.getKeyFile(CertificateStore.CA_NAME)))) {
      PemObject pem = reader.readPemObject();
      if (pem == null) {
        throw new IOException(store.getKeyFile(CertificateStore.CA_NAME) + " is not a PEM key");
      }
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(pem.getContent()));
    }
  }

  private void writeFiles(
      String name, X509v3CertificateBuilder builder, PrivateKey signingKey, PrivateKey subjectKey)
      throws IOException, OperatorCreationException {
    byte[] certificate =
        builder
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
            .getEncoded();
    String receiptKeyPem =
        store.getNodeNames(NodeRole.INGRESS).contains(name) ? loadOrCreateReceiptKey() : "";
    SecretFiles.writeSecret(
        store.getKeyFile(name), encodePem("PRIVATE KEY", subjectKey.getEncoded()) + receiptKeyPem);
    Path file = store.getCertificateFile(name).toAbsolutePath();
    Files.writeString(file, encodePem("CERTIFICATE", certificate), CREATE, TRUNCATE_EXISTING, SYNC);
    FileDisk.syncDirectory(Objects.requireNonNull(file.getParent()));
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
