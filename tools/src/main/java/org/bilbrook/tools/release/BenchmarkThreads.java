package org.bilbrook.tools.release;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.tools.run.WorkDirectory;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Poller;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;

/** The cluster file, certificates, ports and threads of one benchmark run in this process. */
final class BenchmarkThreads implements AutoCloseable {
  private static final long TIMEOUT_S = 60;

  private final PortAllocator ports = new PortAllocator();
  private final WorkDirectory directory = new WorkDirectory(null);
  private final ClusterConfig cluster;
  private final List<EventLoop> loops = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  BenchmarkThreads(LocalTopology topology) throws IOException {
    cluster = topology.initializeCluster(directory.getPath(), ports);
  }

  ClusterConfig getCluster() {
    return cluster;
  }

  TlsMaterial loadMaterial(String nodeName) {
    try {
      return new CertificateStore(cluster).loadMaterial(nodeName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  X509Certificate loadCaCertificate() throws IOException {
    return new CertificateStore(cluster).loadCertificate(CertificateStore.CA_NAME);
  }

  /** Starts a thread that polls {@code network} and calls {@code dutyCycle}. */
  void startThread(String name, Network network, IdlePolicy idlePolicy, IntSupplier dutyCycle) {
    startThread(
        network,
        idlePolicy,
        new Agent() {
          @Override
          public int doWork() {
            return dutyCycle.getAsInt();
          }

          @Override
          public String roleName() {
            return name;
          }
        });
  }

  void startThread(Network network, IdlePolicy idlePolicy, Agent agent) {
    startAgents(agent.roleName(), network, idlePolicy, List.of(agent));
  }

  void startAgents(String name, Network network, IdlePolicy idlePolicy, List<Agent> agents) {
    loops.add(EventLoop.start(name, network, idlePolicy, failure::set, agents));
  }

  /** Waits for {@code condition}, and throws if a thread fails or the timeout passes first. */
  void waitUntil(BooleanSupplier condition) throws InterruptedException {
    BooleanSupplier isOver = () -> failure.get() != null || condition.getAsBoolean();
    if (!Poller.waitUntil(isOver, Duration.ofSeconds(TIMEOUT_S)) || failure.get() != null) {
      throw new IllegalStateException("the benchmark failed or timed out", failure.get());
    }
  }

  void stopThreads() {
    loops.reversed().forEach(EventLoop::close);
  }

  @Override
  public void close() throws IOException {
    stopThreads();
    ports.close();
    directory.close();
  }
}
