package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.toNs;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Workers, a leader's fits, and gateways that log on and off, in virtual time. */
final class SimulatedMarket {
  private static final double BLOCK_S = 0.05;
  private static final int BLOCKS_PER_FIT = 12;

  /** Each worker receives a fit this many blocks after the worker before it. */
  private static final int FIT_DELAY_BLOCK_COUNT = 4;

  final List<WorkerClocks> workers;

  /** The gateways that are logged on. */
  final List<SimulatedGateway> gateways = new ArrayList<>();

  long utcOffsetNs;
  boolean hasLeader = true;

  /**
   * The largest gap between two declared intervals of one block, each relative to its order's true
   * time. If it is positive, two orders can be against true time beyond their declared bounds.
   */
  long maxIntervalGapNs = Long.MIN_VALUE;

  private final long seed;
  private MarketFit fit = MarketFit.NONE;
  private MarketSlewTracker slewTracker = new MarketSlewTracker();
  private OptionalLong slewNs = OptionalLong.empty();
  private int gatewayCount;
  private int blockCount;

  SimulatedMarket(long seed, int workerCount) {
    this.seed = seed;
    workers =
        IntStream.range(0, workerCount)
            .mapToObj(workerId -> new WorkerClocks(workerId, ClockSettings.DEFAULTS))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Logs a new firm's gateway on. A negative {@code boundUs} reports no bound. */
  SimulatedGateway addGateway(int workerIndex, double offsetUs, double boundUs, double delayUs) {
    var gateway = new SimulatedGateway((seed << 11) + gatewayCount++);
    gateway.isAlone = false;
    gateway.frameIntervalUs = 4_000;
    gateway.offsetUs = timeS -> offsetUs;
    gateway.reportedBoundUs = timeS -> boundUs;
    gateway.uplinkUs = timeS -> delayUs;
    gateway.downlinkUs = timeS -> delayUs;
    logOn(gateway, workerIndex);
    return gateway;
  }

  /** Starts a session that resumes from the summary of the previous one, which it ends. */
  void logOn(SimulatedGateway gateway, int workerIndex) {
    logOff(gateway);
    gateway.worker = workers.get(workerIndex);
    gateway.reconnect();
    gateway.skipUntil(getTimeS());
    gateways.add(gateway);
  }

  void logOff(SimulatedGateway gateway) {
    gateways.remove(gateway);
  }

  /** Loses the fit that some workers have not received yet. */
  void replaceLeader() {
    fit = MarketFit.NONE;
    slewTracker = new MarketSlewTracker();
  }

  /** Replaces a worker with one that has no fit, to which its gateways log on again. */
  void restartWorker(int workerIndex) {
    workers.set(workerIndex, new WorkerClocks(workerIndex, ClockSettings.DEFAULTS));
    for (SimulatedGateway gateway : List.copyOf(gateways)) {
      if (gateway.worker.workerId == workerIndex) {
        logOn(gateway, workerIndex);
      }
    }
  }

  double getTimeS() {
    return blockCount * BLOCK_S;
  }

  void runFor(double durationS) {
    for (long count = Math.round(durationS / BLOCK_S); count > 0; count--) {
      runBlock();
    }
  }

  private void runBlock() {
    gateways.forEach(each -> each.worker.discardStaleFit(toNs(getTimeS()), 0, utcOffsetNs));
    blockCount++;
    long maxStartNs = Long.MIN_VALUE / 2;
    long minEndNs = Long.MAX_VALUE / 2;
    for (SimulatedGateway gateway : gateways) {
      gateway.maxIntervalStartNs = Long.MIN_VALUE;
      gateway.minIntervalEndNs = Long.MAX_VALUE;
      gateway.runUntil(getTimeS());
      maxStartNs = Math.max(maxStartNs, gateway.maxIntervalStartNs);
      minEndNs = Math.min(minEndNs, gateway.minIntervalEndNs);
    }
    maxIntervalGapNs = Math.max(maxIntervalGapNs, maxStartNs - minEndNs);
    if (blockCount % BLOCKS_PER_FIT == 0) {
      fit = gateways.isEmpty() || !hasLeader ? MarketFit.NONE : computeFit();
    }
    for (WorkerClocks worker : workers) {
      long boundNs =
          gateways.stream()
              .filter(each -> each.worker.equals(worker))
              .mapToLong(each -> each.nodeBoundNs)
              .max()
              .orElse(0);
      worker.startBlock(toNs(getTimeS()), boundNs);
      if (fit.isFitted()
          && blockCount % BLOCKS_PER_FIT == worker.workerId * FIT_DELAY_BLOCK_COUNT) {
        worker.setFit(fit, toNs(getTimeS()));
        worker.confirmMarketSlew(slewNs, toNs(getTimeS()));
      }
    }
  }

  private MarketFit computeFit() {
    List<ClockSummary> summaries =
        gateways.stream().map(gateway -> gateway.estimator.createSummary()).toList();
    slewNs = slewTracker.measureSlewNs(summaries);
    byte[] bytes = MarketFit.fitMarket(summaries, utcOffsetNs).encode();
    return MarketFit.decode(new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
