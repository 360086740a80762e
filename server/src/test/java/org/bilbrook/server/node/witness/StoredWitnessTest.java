package org.bilbrook.server.node.witness;

import static org.bilbrook.server.StoredFixture.RELEASE_0_5_0;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.bilbrook.log.storage.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The witness files that a release stored. */
class StoredWitnessTest {
  @Test
  void loadsFilesOfRelease050(@TempDir Path directory) throws IOException {
    try (var files = Files.newDirectoryStream(RELEASE_0_5_0.resolve("ingress"))) {
      for (Path file : files) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
    var store = new WitnessStore();

    new WitnessFile(store, () -> new FileDisk(directory), () -> 0).syncDisk();

    Lineage lineage = store.getLineages().getLast();
    assertEquals(235, lineage.lastSpan().nextSequence());
    assertTrue(lineage.hasFingerprint());
    assertEquals(3, store.copyAddressesBySiteId().get(lineage.siteId()).size());
    assertEquals(
        Map.of(0, "acme", 1, "acme", 2, "engine", 3, "later", 4, "later"),
        store.getLoadedGatewayOwners().firmsByGatewayId());
  }
}
