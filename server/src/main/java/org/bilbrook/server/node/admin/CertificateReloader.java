package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bilbrook.transport.TlsMaterial;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node's new connections the certificate that has replaced its files. It keeps the previous
 * one while the files are unusable, as they are between the copies of the two.
 */
public final class CertificateReloader {
  public static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(CertificateReloader.class);

  private final CertificateStore store;
  private final String name;
  private final TlsMaterial material;
  private final X509Certificate caCertificate;
  private volatile Instant expiryTime;
  private List<String> checkedContents = List.of();
  private String loggedProblem = "";

  /** Creates a reloader of {@code material}, which has the identity {@code name}. */
  public CertificateReloader(CertificateStore store, String name, TlsMaterial material)
      throws IOException {
    this.store = store;
    this.name = name;
    this.material = material;
    caCertificate = store.loadCertificate(CertificateStore.CA_NAME);
    expiryTime = store.readExpiryTime(name);
  }

  /** Returns the time from which peers refuse the certificate in use. Thread-safe. */
  public Instant getExpiryTime() {
    return expiryTime;
  }

  /** Reads the files, and loads them if they have changed. It blocks on the disk. */
  public void reloadCertificate() {
    try {
      List<String> contents =
          List.of(
              Files.readString(store.getCertificateFile(name)),
              Files.readString(store.getKeyFile(name)));
      if (!contents.equals(checkedContents)) {
        replaceKeys(store.loadMaterial(name));
        checkedContents = contents;
      }
      loggedProblem = "";
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      if (!e.toString().equals(loggedProblem)) {
        loggedProblem = e.toString();
        LOG.warn("The certificate of {} is not reloaded: {}", name, loggedProblem);
      }
    }
  }

  private void replaceKeys(TlsMaterial loaded) throws IOException, GeneralSecurityException {
    X509Certificate certificate = loaded.getCertificate();
    if (certificate.equals(material.getCertificate())) {
      return;
    }
    if (!store.loadCertificate(CertificateStore.CA_NAME).equals(caCertificate)) {
      throw new IOException("the CA has changed, which needs a restart");
    }
    certificate.verify(caCertificate.getPublicKey());
    material.replaceKeys(loaded);
    Instant notAfter = certificate.getNotAfter().toInstant();
    Instant caNotAfter = caCertificate.getNotAfter().toInstant();
    expiryTime = notAfter.isBefore(caNotAfter) ? notAfter : caNotAfter;
    LOG.info("Reloaded the certificate of {}, which expires at {}", name, expiryTime);
  }
}
