package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.transport.TlsMaterial;

/** The directory {@code certificates} beside the cluster file: NAME.pem and NAME.key for each. */
public final class CertificateStore {
  /** Name of the operator's certificate. */
  public static final String ADMIN_NAME = "admin";

  /** Name of the cluster CA's files. */
  public static final String CA_NAME = "ca";

  private final Path directory;

  public CertificateStore(ClusterConfig cluster) {
    this.directory = cluster.getDirectory().resolve("certificates");
  }

  public Path getCertificateFile(String name) {
    return directory.resolve(name + ".pem");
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
    return material;
  }

  /** Returns the time from which peers refuse the identity {@code name}. */
  public Instant readExpiryTime(String name) throws IOException {
    return Collections.min(
        List.of(
            loadCertificate(name).getNotAfter().toInstant(),
            loadCertificate(CA_NAME).getNotAfter().toInstant()));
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
