package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.PeerLocator;
import org.bilbrook.transport.TlsMaterial;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloaderTest {
  private static final String NAME = "replica-1";

  private CertificateStore store;
  private CertificateAuthority authority;
  private TlsMaterial material;
  private X509Certificate firstCertificate;
  private CertificateReloader reloader;

  @BeforeEach
  void createReloader(@TempDir Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      store =
          new CertificateStore(LocalTopology.createDefault().initializeCluster(directory, ports));
    }
    authority = new CertificateAuthority(store);
    material = store.loadMaterial(NAME);
    firstCertificate = material.getCertificate();
    reloader = new CertificateReloader(store, NAME, material);
    reloader.reloadCertificate();
  }

  @Test
  void waitsUntilBothFilesAreCopied() throws IOException {
    TlsMaterial derived = material.withLocator(PeerLocator.FIXED);
    String oldKey = Files.readString(store.getKeyFile(NAME));
    authority.issueCertificate(NAME, Duration.ofDays(5));
    String newKey = Files.readString(store.getKeyFile(NAME));

    for (String unusableKey : new String[] {oldKey, "", newKey.substring(0, 60)}) {
      Files.writeString(store.getKeyFile(NAME), unusableKey);
      assertCertificateKept();
    }
    Files.writeString(store.getKeyFile(NAME), newKey);
    reloader.reloadCertificate();

    assertNotEquals(firstCertificate, derived.getCertificate());
    assertEquals(store.loadCertificate(NAME), derived.getCertificate());
    assertEquals(store.readExpiryTime(NAME), reloader.getExpiryTime());
  }

  @Test
  void refusesToStartBetweenCopiesOfCertificateAndKey() throws IOException {
    String oldKey = Files.readString(store.getKeyFile(NAME));
    authority.issueCertificate(NAME);
    Files.writeString(store.getKeyFile(NAME), oldKey);

    String message = assertThrows(IOException.class, () -> store.loadMaterial(NAME)).getMessage();
    assertTrue(message.contains(NAME + ".key is not the key of"), message);
  }

  @Test
  void ignoresExpiredMissingAndForeignCertificates() throws IOException {
    authority.issueCertificate(NAME, Duration.ofHours(-1));
    assertCertificateKept();

    Files.delete(store.getCertificateFile(NAME));
    assertCertificateKept();

    Files.delete(store.getKeyFile(CertificateStore.CA_NAME));
    authority.createAuthority("other");
    authority.issueCertificate(NAME);
    assertCertificateKept();
  }

  private void assertCertificateKept() {
    reloader.reloadCertificate();
    assertEquals(firstCertificate, material.getCertificate());
    assertEquals(firstCertificate.getNotAfter().toInstant(), reloader.getExpiryTime());
  }
}
