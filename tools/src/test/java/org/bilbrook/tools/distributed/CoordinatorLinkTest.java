package org.bilbrook.tools.distributed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.Stall;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorLinkTest {
  private final PortAllocator ports = new PortAllocator();
  private CoordinatorServer server;
  private CoordinatorLink link;

  @BeforeEach
  void connectLink(@TempDir Path directory) throws Exception {
    TlsMaterial material =
        new CertificateStore(LocalTopology.createDefault().initializeCluster(directory, ports))
            .loadMaterial(CertificateStore.ADMIN_NAME);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.allocatePorts(1));
    server =
        new CoordinatorServer(
            address,
            Security.forMutualServer(material),
            1,
            new TrueClock(),
            directory,
            assignment -> assignment.selectFirms(List.of(), 0));
    link =
        new CoordinatorLink(
            address, Security.forClient(material, CertificateStore.ADMIN_NAME), new TrueClock());
    link.awaitClockLock(() -> {});
  }

  @AfterEach
  void closeLink() {
    link.close();
    server.close();
    ports.close();
  }

  @Test
  void coordinatorNamesCauseOfFailedLoadProcess() {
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

  @Test
  void uploadsStallsOfLongRunOnBusyHost() throws Exception {
    List<Stall> stalls =
        LongStream.range(0, 1000).mapToObj(index -> new Stall(index, index + 1, 1)).toList();
    List<HostDelay> delays =
        Collections.nCopies(
            600, new HostDelay(0, 1, 1, 0, List.of(HostDelay.Source.forHost("steal", stalls))));
    var host = new HostReport(Map.of(), null, null, List.of(), List.of(), Map.of(), null);

    link.uploadRecordings(List.of(), List.of(), host, delays);

    assertEquals(delays, server.getAllUploads().join().getFirst().hostDelays());
  }
}
