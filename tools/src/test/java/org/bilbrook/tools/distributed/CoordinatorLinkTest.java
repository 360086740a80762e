package org.bilbrook.tools.distributed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorLinkTest {
  @TempDir Path directory;

  @Test
  void coordinatorNamesCauseOfFailedLoadProcess() throws Exception {
    try (var ports = new PortAllocator()) {
      TlsMaterial material =
          new CertificateStore(LocalTopology.createDefault().initializeCluster(directory, ports))
              .loadMaterial(CertificateStore.ADMIN_NAME);
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.allocatePorts(1));
      var server =
          new CoordinatorServer(
              address,
              Security.forMutualServer(material),
              1,
              new TrueClock(),
              directory,
              assignment -> assignment.selectFirms(List.of(), 0));
      try (server;
          var link =
              new CoordinatorLink(
                  address,
                  Security.forClient(material, CertificateStore.ADMIN_NAME),
                  new TrueClock())) {
        link.awaitClockLock(() -> {});

        var report =
            CompletableFuture.runAsync(() -> link.reportFailure(new IOException("disk is full")));
        IOException error =
            assertThrows(
                IOException.class,
                () -> Futures.awaitResult(server.getAllLogons(), Futures.START_TIMEOUT, "logons"));
        server.close();
        report.join();

        assertEquals("the load process on 127.0.0.1 has failed: disk is full", error.getMessage());
      }
    }
  }
}
