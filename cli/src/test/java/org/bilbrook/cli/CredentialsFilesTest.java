package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsFilesTest {
  @Test
  void publishesOwnTokenAlthoughAnotherCommandHasStagedOne(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("acme.credentials");
    Credentials committed = createCredentials(directory.resolve("first"), "committed");
    Credentials refused = createCredentials(directory.resolve("second"), "refused");
    CredentialsFiles.Issuer refusedCommand =
        stager -> {
          stager.stageCredentials(List.of(refused));
          throw new IOException("the firm exists");
        };

    new CredentialsFiles(_ -> file)
        .issueCredentials(
            stager -> {
              stager.stageCredentials(List.of(committed));
              assertThrows(
                  IOException.class,
                  () -> new CredentialsFiles(_ -> file).issueCredentials(refusedCommand));
              return List.of(committed);
            });

    assertEquals(committed.toFileText(), Files.readString(file));
  }

  @Test
  void deletesDiscardedFile(@TempDir Path directory) throws IOException {
    Credentials refused = createCredentials(directory.resolve("cluster"), "refused");
    Path outputDirectory = directory.resolve("output");
    CredentialsFiles.Issuer issuer =
        stager -> {
          stager.stageCredentials(List.of(refused));
          stager.discardCredentials(refused.firm());
          throw new IOException("no leader");
        };

    IOException error =
        assertThrows(
            IOException.class,
            () -> new CredentialsFiles(outputDirectory::resolve).issueCredentials(issuer));

    assertEquals("no leader", error.getMessage());
    try (var files = Files.list(outputDirectory)) {
      assertEquals(List.of(), files.toList());
    }
  }

  private static Credentials createCredentials(Path directory, String token) throws IOException {
    try (var ports = new PortAllocator()) {
      var store =
          new CertificateStore(LocalTopology.createDefault().initializeCluster(directory, ports));
      return new Credentials(
          "acme", token, store.loadCertificate("ca"), List.of(), List.of(), List.of());
    }
  }
}
