package org.bilbrook.server.ingress;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.ReplicaLinks;
import org.bilbrook.server.node.topology.Sites;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** Starts the workers of an ingress node, each on its own thread and port. */
public final class IngressService {
  private IngressService() {}

  /** Starts the workers and registers their status, metrics and readiness. */
  public static void start(NodeContext context) {
    var receipts = new ReceiptIssuer(context.getWitnessStore(), loadReceiptKey(context));
    List<IngressWorker> workers = new ArrayList<>();
    for (int index = 0; index < context.getNode().threadCount(); index++) {
      Network network = context.createNetwork();
      var worker = new IngressWorker(createConfig(context, index, receipts), network);
      workers.add(worker);
      addMetrics(context.getMetrics(), worker, Integer.toString(index));
      context.startEventLoop(worker.roleName(), network, IdlePolicy.LOW_LATENCY, List.of(worker));
    }
    context.drainOnShutdown(
        () -> workers.forEach(IngressWorker::requestDrain),
        () -> workers.stream().allMatch(worker -> worker.getStatus().gatewayCount() == 0));
    context.addStatus("ingress", () -> workers.stream().map(IngressWorker::getStatus).toList());
    context.addReadinessCheck(
        "every ingress worker has a leader",
        () -> workers.stream().allMatch(worker -> worker.getStatus().isReady()));
  }

  /** An ingress whose key file precedes 0.4.0 trades without receipts. */
  private static @Nullable ReceiptKey loadReceiptKey(NodeContext context) {
    String name = context.getNode().name();
    try {
      byte[] secret = new CertificateStore(context.getCluster()).loadReceiptKey(name);
      context.addStatus("issues_receipts", () -> secret != null);
      if (secret != null) {
        return new ReceiptKey(
            secret, Sites.deriveInitialSiteId(Topology.fromCluster(context.getCluster())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    IngressMonitor.LOG.warn(
        "{}.key has no receipt key, so gateways cannot reveal a rollback; run 'bilbrook certificate"
            + " {}'",
        name,
        name);
    return null;
  }

  private static IngressConfig createConfig(
      NodeContext context, int workerIndex, ReceiptIssuer receipts) {
    NodeConfig node = context.getNode();
    var replicas =
        new ReplicaLinks<>(
            context.getTopology(),
            node.name(),
            replica ->
                new IngressConfig.Replica(
                    replica.getAddress(replica.ports().getSequencerPort()),
                    replica.createPeerSecurity(context.getTlsMaterial())),
            _ -> {});
    return new IngressConfig(
        context.getCluster().getSourceId(node, workerIndex),
        node.threadCount(),
        node.getBindAddress(node.ports().getFirmPort(workerIndex)),
        Security.forServer(context.getTlsMaterial()),
        () -> {
          replicas.updateLinks();
          return replicas.getLinks();
        },
        context.getSettings(IngressSettings.DEFAULTS),
        context.getSettings(ClockSettings.DEFAULTS),
        context.getMarketClock(),
        context.getFirmRegistry(),
        context.createRandom(),
        receipts,
        context.getTopology());
  }

  private static void addMetrics(NodeMetrics registry, IngressWorker worker, String workerLabel) {
    var metrics = new WorkerMetrics(registry, worker, workerLabel);
    metrics.addCounter("frames", "Frames received from gateways", IngressStatus::frameCount);
    metrics.addCounter("datagrams", "Frames received as datagrams", IngressStatus::datagramCount);
    metrics.addCounter(
        "stream_requests", "Lost or overdue datagrams", IngressStatus::streamRequestCount);
    metrics.addCounter("replies", "Replies sent to gateways", IngressStatus::replyCount);
    metrics.addCounter("orders", "Orders and results acknowledged", IngressStatus::acceptedCount);
    metrics.addCounter(
        "floored_runs", "Runs raised to a gateway's watermark", IngressStatus::flooredRunCount);
    metrics.addCounter(
        "expired_waits", "Waits for a late gateway that ran out", IngressStatus::expiredWaitCount);
    metrics.addCounter(
        "disconnects", "Connections closed with an error", IngressStatus::disconnectCount);
    metrics.addCounter(
        "moves", "Requests that a gateway move to or from this worker", IngressStatus::moveCount);
    metrics.addGauge("gateways", "Logged-on gateways", IngressStatus::gatewayCount);
    metrics.addGauge(
        "degraded_gateways", "Gateways with a flagged clock", it -> it.degradedGateways().size());
    metrics.addGauge(
        "outlier_gateways",
        "Gateways whose correction, round trip or stamp position stands out",
        it -> it.gateways().stream().filter(gateway -> gateway.outlier() != null).count());
    metrics.addGauge(
        "evacuating",
        "1 while gateways are moved off this slow or stopping worker",
        it -> it.isEvacuating() ? 1 : 0);
    metrics.addGauge("retained_bytes", "Unresolved fragments", IngressStatus::retainedBytes);
    metrics.addGauge(
        "frame_interval_seconds", "Time between frames", it -> it.frameIntervalNs() * 1e-9);
    metrics.addGauge(
        "window_p99_seconds", "Age of a slot when it closes", it -> it.windowP99Ns() * 1e-9);
    for (RefusalReason reason : RefusalReason.values()) {
      registry.addCounter(
          "ingress_refusals",
          "Orders refused by the ingress or the leader",
          () -> worker.getStatus().refusedCounts().getOrDefault(reason, 0L),
          "worker",
          workerLabel,
          "reason",
          reason.name().toLowerCase(Locale.ROOT));
    }
  }

  private record WorkerMetrics(NodeMetrics registry, IngressWorker worker, String label) {
    void addCounter(String name, String help, ToDoubleFunction<IngressStatus> value) {
      registry.addCounter(
          "ingress_" + name, help, () -> value.applyAsDouble(worker.getStatus()), "worker", label);
    }

    void addGauge(String name, String help, ToDoubleFunction<IngressStatus> value) {
      registry.addGauge(
          "ingress_" + name, help, () -> value.applyAsDouble(worker.getStatus()), "worker", label);
    }
  }
}
