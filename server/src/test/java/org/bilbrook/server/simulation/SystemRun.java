package org.bilbrook.server.simulation;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.transport.Simulation;

/**
 * One seeded run: trading under random faults, then with one node left faulty. After each repair
 * everything must resolve.
 */
final class SystemRun {
  /**
   * The result of a run.
   *
   * @param violations empty if every promise held
   * @param report the faults and the final state
   */
  record Result(List<Violation> violations, int feedHash, long lastSequence, String report) {}

  private static final long[] STEPS_NS = {50_000, 125_000, 250_000, 250_000, 250_000, 400_000};
  private static final int[] SOCKET_BUFFER_LENGTHS = {1024, 8192, 256 * 1024};
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long RECOVERY_TIMEOUT_NS = 5000 * MILLISECOND_NS;
  private static final long STEADY_DURATION_NS = 100 * MILLISECOND_NS;
  private static final long FAULT_FREE_DURATION_NS = 500 * MILLISECOND_NS;
  private static final long BOUND_TIMEOUT_NS = 15_000 * MILLISECOND_NS;
  private static final int ROUND_COUNT = 3;

  private final Simulation simulation;
  private final Random random;
  private final SimulatedCluster cluster;
  private final FeedChecker checker;
  private final FaultInjector faults;
  private final long stepNs;
  private final boolean hasDefaultSettings;

  /** A run with {@code hasDefaultSettings} also checks bounds, and service before any fault. */
  SystemRun(long seed, ClusterTemplate template, PlantedBug bug, boolean hasDefaultSettings) {
    this.hasDefaultSettings = hasDefaultSettings;
    // The first values of java.util.Random are correlated for consecutive seeds.
    simulation = new Simulation(new SplittableRandom(seed).nextLong());
    simulation.setTickNs(1);
    random = simulation.getRandom();
    // Each hop takes a step, and the longest step leaves too little of the default spread target.
    stepNs = STEPS_NS[random.nextInt(STEPS_NS.length - (hasDefaultSettings ? 1 : 0))];
    int socketBufferLength = SOCKET_BUFFER_LENGTHS[random.nextInt(SOCKET_BUFFER_LENGTHS.length)];
    simulation.setSocketBufferLength(socketBufferLength);
    // An on-time mark must cover a round trip and two clock bounds, which take about five steps.
    long spreadTargetNs = Math.max(ReleaseSettings.DEFAULTS.spreadTargetNs(), 11 * stepNs / 2);
    RunLimits limits =
        hasDefaultSettings ? RunLimits.PRODUCTION : RunLimits.drawLimits(random, spreadTargetNs);
    cluster = new SimulatedCluster(simulation, template, limits, bug);
    checker = cluster.checker;
    checker.socketBufferLength = socketBufferLength;
    faults = new FaultInjector(cluster, this::runFor);
  }

  /** The {@link ResultChecker} replaces the order checks, which need every payload in the batch. */
  Result runWithResults() {
    cluster.addReaders();
    return runSimulation();
  }

  Result runSimulation() {
    String stackTrace = "";
    try {
      runScenario();
    } catch (AssertionError | RuntimeException e) {
      checker.reportViolation(Violation.Kind.EXCEPTION, e.toString());
      var writer = new StringWriter();
      e.printStackTrace(new PrintWriter(writer));
      stackTrace = writer.toString();
    }
    if (cluster.results == null) {
      checker.verifyHistory();
    } else if (cluster.results.verifyReadings() == 0) {
      checker.reportViolation(Violation.Kind.NO_PROGRESS, "no result was read");
    }
    return new Result(
        checker.getViolations(),
        checker.computeFeedHash(),
        checker.getLastSequence(),
        String.join("\n", faults.getTrace()) + "\n" + cluster.describeState() + "\n" + stackTrace);
  }

  /** The leader refuses a result for a firm that its log lacks. */
  private boolean logFirms() {
    for (ReplicaHost replica : cluster.replicas) {
      if (replica.isLeader() && replica.getSequencer().getDocument().version() > 0) {
        cluster.results.areFirmsLogged = true;
      } else if (replica.isLeader()) {
        var _ =
            replica
                .getSequencer()
                .compareAndSet(0, RegistryCodec.encodeFirms(cluster.registry.getFirms()));
      }
    }
    return cluster.results.areFirmsLogged;
  }

  private void runScenario() {
    if (cluster.results != null) {
      waitUntil("the firms are in the log", this::logFirms);
    }
    awaitTrading();
    if (hasDefaultSettings) {
      tradeWithoutFaults();
    }
    if (random.nextInt(4) == 0) {
      // Lets the clock estimates converge, so that the faults meet narrow declared bounds.
      runFor(4000 * MILLISECOND_NS);
    }
    for (int round = 0; round < ROUND_COUNT && checker.getViolations().isEmpty(); round++) {
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        faults.injectFault();
        runForRandomDuration();
        if (random.nextInt(4) == 0) {
          faults.repairRandomHost();
        }
      }
      faults.repairAll();
      if (random.nextBoolean()) {
        awaitTrading();
      }
      runForRandomDuration();
    }
    awaitTrading();
    if (random.nextBoolean()) {
      tradeWithFaultyNode();
    }
    long tradingStartNs = simulation.getTimeNs();
    waitUntil(
        "there is a period without a refusal or a late delivery",
        () ->
            simulation.getTimeNs() - Math.max(tradingStartNs, checker.getLastDegradationTimeNs())
                > STEADY_DURATION_NS);
    if (hasDefaultSettings) {
      waitUntil(
          "every good clock has a narrow declared bound",
          () -> cluster.gateways.stream().noneMatch(GatewayHost::hasLooseBound),
          BOUND_TIMEOUT_NS);
    }
    cluster.gateways.forEach(GatewayHost::stopSubmitting);
    // This participant reads the whole history from the replicas' disks. After a violation it would
    // never run, and would appear in the report as stalled.
    if (checker.getViolations().isEmpty()) {
      cluster.addParticipant();
      if (cluster.results != null) {
        cluster.addReaders();
      }
    }
    waitUntil("all orders have outcomes and all feeds are complete", this::isDrained);
  }

  private void tradeWithoutFaults() {
    long startNs = simulation.getTimeNs();
    runFor(FAULT_FREE_DURATION_NS);
    if (checker.getLastDegradationTimeNs() > startNs) {
      checker.reportViolation(
          Violation.Kind.NO_PROGRESS, "a refusal or a late delivery before the first fault");
    }
  }

  private void tradeWithFaultyNode() {
    waitUntil(
        "every replica is restored",
        () -> cluster.replicas.stream().allMatch(it -> it.log.getLog().getStatus().restored()));
    faults.injectLastingFault();
    runFor(random.nextLong(1000 * MILLISECOND_NS));
    awaitTrading();
    faults.repairAll();
    awaitTrading();
  }

  private void awaitTrading() {
    long startNs = simulation.getTimeNs();
    waitUntil(
        "every gateway has a new order acknowledged and every participant an on-time batch",
        () -> cluster.hasTradedSince(startNs));
  }

  private boolean isDrained() {
    return cluster.gateways.stream().allMatch(GatewayHost::isDrained)
        && cluster.readers.stream()
            .allMatch(it -> it.getNextSequence() == checker.getLastSequence() + 1)
        && cluster.participants.stream()
            .allMatch(it -> it.getNextSequence() == checker.getLastSequence() + 1);
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, condition, RECOVERY_TIMEOUT_NS);
  }

  private void waitUntil(String description, BooleanSupplier condition, long timeoutNs) {
    long deadlineNs = simulation.getTimeNs() + timeoutNs;
    while (checker.getViolations().isEmpty() && !condition.getAsBoolean()) {
      runFor(5 * MILLISECOND_NS);
      cluster.gateways.forEach(GatewayHost::repair);
      if (simulation.getTimeNs() > deadlineNs) {
        checker.reportViolation(Violation.Kind.NO_PROGRESS, "timeout until " + description);
      }
    }
  }

  /** Mixes durations within one commit, below the timeouts and beyond them. */
  private void runForRandomDuration() {
    long[] limitsMs = {3, 30, 30, 300, 700};
    long limitMs = random.nextInt(150) == 0 ? 13_000 : limitsMs[random.nextInt(limitsMs.length)];
    runFor(random.nextLong(limitMs * MILLISECOND_NS));
  }

  private void runFor(long durationNs) {
    long endNs = simulation.getTimeNs() + durationNs;
    while (simulation.getTimeNs() < endNs && checker.getViolations().isEmpty()) {
      simulation.runStep();
      simulation.advanceTime(stepNs);
      if (!simulation.getHandlerErrors().isEmpty()) {
        throw new AssertionError("a handler threw", simulation.getHandlerErrors().getFirst());
      }
    }
  }
}
