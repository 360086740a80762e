package org.bilbrook.local.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngressWarmUpTest {
  /** 24 gateways submit in each of 4,000 cycles, of which the last 900 follow a failure. */
  @Test
  void acknowledgesOrdersBeforeAndAfterTheHandover(@TempDir Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      ClusterConfig config = LocalTopology.createDefault().initializeCluster(directory, ports);

      long count = IngressWarmUp.runWarmUp(new CertificateStore(config).loadMaterial("ingress-1"));

      assertTrue(count > 24 * 3900, "only " + count + " orders were acknowledged");
    }
  }
}
