package org.bilbrook.local.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayWarmUpTest {
  /** Six participants get 6,000 batches, apart from the last few, which are still in flight. */
  @Test
  void deliversItsBatches(@TempDir Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      var certificates =
          new CertificateStore(LocalTopology.createDefault().initializeCluster(directory, ports));

      long count = RelayWarmUp.runWarmUp(certificates.loadMaterial("relay-1"), certificates);

      assertTrue(count > 6 * 5000, "only " + count + " batches were delivered");
    }
  }
}
