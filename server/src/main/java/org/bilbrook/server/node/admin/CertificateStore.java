package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bilbrook.transport.TlsMaterial;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.jspecify.annotations.Nullable;

/** The directory {@code certificates} beside the cluster file: NAME.pem and NAME.key for each. */
public final class CertificateStore {
  /** Name of the operator's certificate. */
  public static final String ADMIN_NAME = "admin";

  /** Name of the cluster CA's files. */
  public static final String CA_NAME = "ca";

  /** Name of the key of commit receipts, which each ingress's key file repeats. */
  public static final String RECEIPT_KEY_NAME = "ca.receipt";

  static final String RECEIPT_KEY_PEM_TYPE = "BILBROOK RECEIPT KEY";

  private final Path directory;
  private final ClusterConfig cluster;

  public CertificateStore(ClusterConfig cluster) {
    this.directory = cluster.getDirectory().resolve("certificates");
    this.cluster = cluster;
  }

  public Path getCertificateFile(String name) {
    return directory.resolve(name + ".pem");
  }

  /** Returns the names of the nodes that have a certificate here, sorted. */
  public List<String> listNodeNames() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.endsWith(".pem"))
          .map(name -> name.substring(0, name.lastIndexOf('.')))
          .filter(name -> !name.equals(CA_NAME) && !name.equals(ADMIN_NAME))
          .filter(NodeConfig::isValidName)
          .sorted()
          .toList();
    }
  }

  public Path getKeyFile(String name) {
    return directory.resolve(name + ".key");
  }

  /** Loads the identity {@code name}, and checks that peers will accept it. */
  public TlsMaterial loadMaterial(String name) throws IOException {
    Path file = getCertificateFile(name);
    X509Certificate certificate = loadCertificate(name);
    X509Certificate caCertificate = loadCertificate(CA_NAME);
    if (!certificate.getIssuerX500Principal().equals(caCertificate.getSubjectX500Principal())) {
      throw new IOException(file + " was not issued by " + getCertificateFile(CA_NAME));
    }
    try {
      certificate.checkValidity();
    } catch (CertificateException e) {
      throw new IOException(file + " is outside its validity period: " + e.getMessage(), e);
    }
    TlsMaterial material = TlsMaterial.load(getCertificateFile(CA_NAME), file, getKeyFile(name));
    if (!name.equals(material.getName())) {
      throw new IOException(file + " is the certificate of " + material.getName());
    }
    checkKeyPair(name, material);
    return material;
  }

  /** The two files are copied one after the other, and TLS finds a mismatch only at the peer. */
  private void checkKeyPair(String name, TlsMaterial material) throws IOException {
    String problem = getKeyFile(name) + " is not the key of " + getCertificateFile(name);
    try {
      byte[] message = name.getBytes(StandardCharsets.UTF_8);
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(material.getPrivateKey());
      signature.update(message);
      byte[] signed = signature.sign();
      signature.initVerify(material.getCertificate().getPublicKey());
      signature.update(message);
      if (!signature.verify(signed)) {
        throw new IOException(problem);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(problem + ": " + e.getMessage(), e);
    }
  }

  /** Returns the time from which peers refuse the identity {@code name}. */
  public Instant readExpiryTime(String name) throws IOException {
    return Collections.min(
        List.of(
            loadCertificate(name).getNotAfter().toInstant(),
            loadCertificate(CA_NAME).getNotAfter().toInstant()));
  }

  /** Returns the receipt key in the key file of {@code name}, or null if that has none. */
  public byte @Nullable [] loadReceiptKey(String name) throws IOException {
    Path file = getKeyFile(name);
    try (var reader = new PemReader(Files.newBufferedReader(file))) {
      PemObject pem;
      do {
        pem = reader.readPemObject();
      } while (pem != null && !pem.getType().equals(RECEIPT_KEY_PEM_TYPE));
      if (pem != null && pem.getContent().length != ReceiptKey.LENGTH) {
        throw new IOException(
            "the receipt key in %s has %d bytes, expected %d"
                .formatted(file, pem.getContent().length, ReceiptKey.LENGTH));
      }
      return pem == null ? null : pem.getContent();
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the files of {@code name} would replace another key.
   * The file system may ignore case.
   */
  void checkSubjectName(String name) {
    if (name.equalsIgnoreCase(CA_NAME)
        || name.equalsIgnoreCase(RECEIPT_KEY_NAME)
        || (name.equalsIgnoreCase(ADMIN_NAME) && !name.equals(ADMIN_NAME))) {
      throw new IllegalArgumentException(
          "the name %s is reserved, because %s holds another key"
              .formatted(name, getKeyFile(name.toLowerCase(Locale.ROOT))));
    }
  }

  List<String> getNodeNames(NodeRole role) {
    return cluster.getNodes(role).stream().map(NodeConfig::name).toList();
  }

  /** Returns the role that the certificate of {@code name} states. */
  String getRoleName(String name) {
    return name.equals(ADMIN_NAME) ? ADMIN_NAME : cluster.getNode(name).role().toString();
  }

  public X509Certificate loadCertificate(String name) throws IOException {
    Path file = getCertificateFile(name);
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }
}
