package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Simulation;

/**
 * One seeded run in which gateways are idle, close or log on again while the leader has only queued
 * their orders, and the leader then fails. Faults follow logons and session ends within a commit.
 */
final class SessionRun {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long STEP_NS = 250_000;
  private static final long RECOVERY_TIMEOUT_MS = 8000;
  private static final int ROUND_COUNT = 2;
  private static final int IDLE_GATEWAY_COUNT = 8;

  private final Simulation simulation;
  private final Random random;
  private final SimulatedCluster cluster;
  private final List<ServiceHost> ingresses;
  private final List<IdleGatewayHost> gateways = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private int checkedBatchCount;

  SessionRun(long seed, ClusterTemplate template) {
    simulation = new Simulation(new SplittableRandom(seed).nextLong());
    simulation.setTickNs(1);
    simulation.setDelay(50_000, 20_000);
    random = simulation.getRandom();
    cluster = new SimulatedCluster(simulation, template, RunLimits.DEFAULTS, PlantedBug.NONE);
    ingresses =
        cluster.services.stream().filter(it -> it.config.role() == NodeRole.INGRESS).toList();
    List<Firm> firms = new ArrayList<>(cluster.registry.getFirms());
    for (int index = 0; index < IDLE_GATEWAY_COUNT; index++) {
      int id = firms.size();
      String tokenHash = FirmRegistry.hashToken("token-" + id);
      firms.add(
          new Firm(id, "firm-" + id, tokenHash, Set.of(FirmRole.GATEWAY), List.of(id))
              .withLimits(FirmLimits.NONE.withCancelsOnDisconnect(true)));
      gateways.add(new IdleGatewayHost(cluster, id, index < 2));
    }
    cluster.registry = new FirmRegistry(cluster.registry.getVersion() + 1, firms);
    gateways.forEach(IdleGatewayHost::start);
  }

  /** Returns the first violation with the faults and the final state, or an empty string. */
  String runSimulation() {
    repairAll();
    for (int round = 0; round < ROUND_COUNT && !hasViolation(); round++) {
      runFor(random.nextLong(1500));
      queueOrders();
      interruptSessions();
      failLeader();
      pauseIngress();
      repairAll();
      restartFromSnapshots();
    }
    gateways.forEach(gateway -> trace.add(gateway.describeState()));
    return hasViolation()
        ? cluster.checker.getViolations().getFirst() + "\n" + String.join("\n", trace)
        : "";
  }

  /** The leader cannot decide an order while another ingress is paused. */
  private void queueOrders() {
    ServiceHost ingress = selectRandom(ingresses);
    injectFault("pause " + ingress, () -> ingress.setPaused(true));
    runFor(1 + random.nextLong(5));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      gateways.forEach(IdleGatewayHost::submitOrder);
    }
    runFor(random.nextLong(20));
  }

  private void interruptSessions() {
    int logonCount = countLogons();
    for (IdleGatewayHost gateway : gateways) {
      switch (random.nextInt(3)) {
        case 0 -> injectFault("close " + gateway, gateway::closeClient);
        case 1 ->
            injectFault(
                "reset " + gateway,
                () -> simulation.resetConnections(gateway.name, gateway.getIngressName()));
        default -> {}
      }
    }
    if (random.nextBoolean()) {
      ServiceHost ingress = selectRandom(ingresses);
      injectFault("crash " + ingress, ingress::crash);
      if (random.nextBoolean()) {
        injectFault("start " + ingress, ingress::start);
      }
    }
    runUntil(() -> countLogons() > logonCount, random.nextLong(400));
    runFor(random.nextLong(100));
  }

  private void failLeader() {
    int choice = random.nextInt(4);
    for (ReplicaHost replica : cluster.replicas) {
      if (choice >= 2 || (choice == 1 && replica.isLeader())) {
        injectFault("crash " + replica, replica::crash);
      }
    }
    ingresses.forEach(ServiceHost::repair);
    runFor(choice >= 2 ? random.nextLong(2000) : 0);
    cluster.replicas.forEach(ReplicaHost::repair);
  }

  private void pauseIngress() {
    if (random.nextInt(3) > 0) {
      ServiceHost ingress = selectRandom(ingresses);
      injectFault("pause " + ingress, () -> ingress.setPaused(true));
      int endCount = countSessionEnds();
      runUntil(() -> countSessionEnds() > endCount, random.nextLong(4000));
    }
  }

  /** The other gateways fill a segment, so that a snapshot has the idle gateways' last outcomes. */
  private void restartFromSnapshots() {
    runFor(1000);
    injectFault("restart all replicas", () -> cluster.replicas.forEach(ReplicaHost::crash));
    gateways.forEach(IdleGatewayHost::closeClient);
    repairAll();
  }

  private void repairAll() {
    injectFault("repair all", () -> cluster.hosts.forEach(SimulatedHost::repair));
    long repairTimeNs = simulation.getTimeNs();
    runFor(50);
    BooleanSupplier isDrained =
        () -> {
          gateways.forEach(IdleGatewayHost::repair);
          gateways.forEach(gateway -> gateway.checkOutcomes(repairTimeNs));
          return gateways.stream().allMatch(IdleGatewayHost::isDrained);
        };
    if (!runUntil(isDrained, RECOVERY_TIMEOUT_MS) && !hasViolation()) {
      cluster.checker.reportViolation(Violation.Kind.NO_PROGRESS, "a gateway has not recovered");
    }
  }

  private int countLogons() {
    return gateways.stream().mapToInt(it -> it.logonCount).sum();
  }

  private int countSessionEnds() {
    return gateways.stream().mapToInt(it -> it.sessionEndCount).sum();
  }

  private void injectFault(String description, Runnable fault) {
    trace.add(simulation.getTimeNs() + " ns: " + description);
    fault.run();
  }

  private void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  private boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    long endNs = simulation.getTimeNs() + timeoutMs * MILLISECOND_NS;
    while (simulation.getTimeNs() < endNs && !hasViolation()) {
      if (condition.getAsBoolean()) {
        return true;
      }
      simulation.runStep();
      simulation.advanceTime(STEP_NS);
      for (Throwable error : simulation.getHandlerErrors()) {
        cluster.checker.reportViolation(Violation.Kind.EXCEPTION, error.toString());
      }
      checkNewBatches();
    }
    return false;
  }

  private void checkNewBatches() {
    List<byte[]> batches = cluster.checker.getCommittedBatches();
    while (checkedBatchCount < batches.size()) {
      byte[] content = batches.get(checkedBatchCount++);
      BatchView batch = new BatchView().wrap(new UnsafeBuffer(content), 0, content.length);
      int payloadOffset = batch.getFirstPayloadOffset();
      for (int index = 0; index < batch.getRecordCount(); index++) {
        int gatewayIndex = batch.getGatewayId(index) - gateways.getFirst().gatewayId;
        if (gatewayIndex >= 0) {
          gateways.get(gatewayIndex).checkRecord(batch, index, payloadOffset);
        }
        payloadOffset += batch.getPayloadLength(index);
      }
    }
  }

  private boolean hasViolation() {
    return !cluster.checker.getViolations().isEmpty();
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
