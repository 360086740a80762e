package org.bilbrook.tools.run;

import java.util.stream.IntStream;
import org.bilbrook.server.setup.CpuPlanner;
import org.bilbrook.tools.load.ThreadAssignment;
import org.bilbrook.tools.load.ThreadedClientProcess;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/**
 * The busy threads of a run on one machine, sized from the highest load and the core count. The
 * costs behind the constants are in journal/load-threads.md.
 */
public record ThreadLayout(
    int gatewayThreadCount,
    int ingressWorkerCount,
    int relayWorkerCount,
    int participantThreadCount) {

  /**
   * The replicas' sequencer and log threads, the checker, the threaded clients, and all background
   * threads.
   */
  private static final int FIXED_THREAD_COUNT = 9;

  /**
   * Of the cores beyond this, a quarter stays free for the JIT, the collectors and threads that
   * sleep and wake. With every core polling, those wait for milliseconds.
   */
  private static final int SMALL_HOST_CORE_COUNT = 12;

  // The fixed threads check this rate, and a higher one takes further cores.
  private static final double FIXED_CHECKER_ORDERS_PER_SECOND = 2e6;
  private static final double CHECKER_ORDERS_PER_SECOND_PER_CORE = 5e5;
  private static final int MAX_EXTRA_CHECKER_CORE_COUNT = 4;

  private static final int MAX_THREAD_COUNT = 1024;
  private static final int MIN_NODE_COUNT = 2;
  private static final double MAX_UTILIZATION = 0.75;

  /** Spare cores lower the utilization to this, which also leaves room for losing an ingress. */
  private static final double MIN_UTILIZATION = 0.4;

  /** Workers ask even idle gateways for as many frames as they can take, if cores are spare. */
  private static final int GATEWAYS_PER_THREAD = 100;

  private static final int CORES_PER_GATEWAY_THREAD = 3;

  private static final double INGRESS_FRAME_COST_NS = 10_000;
  private static final double INGRESS_ORDER_COST_NS = 20;
  private static final int PARTICIPANTS_PER_SMALL_RELAY = 8;
  private static final int MAX_SMALL_RELAY_COUNT = 4;
  private static final int PARTICIPANTS_PER_LARGE_RELAY = 60;
  private static final double FEED_BYTES_PER_SECOND_PER_THREAD = 1.1e9;

  /** Above this load on a pair, the participant threads take cores from the relay workers. */
  private static final double MAX_PAIR_BYTES_PER_SECOND = 7.2e8;

  /** About 80% of a participant thread, whose clients each compute a digest and decrypt. */
  private static final double PARTICIPANT_THREAD_BYTES_PER_SECOND = 4.2e8;

  /** Participant threads may take one of this many cores beyond a small host's from the reserve. */
  private static final int CORES_PER_EXTRA_PARTICIPANT_THREAD = 6;

  /** Validates the counts. */
  public ThreadLayout {
    if (IntStream.of(
            gatewayThreadCount, ingressWorkerCount, relayWorkerCount, participantThreadCount)
        .anyMatch(count -> count < 1 || count > MAX_THREAD_COUNT)) {
      throw new IllegalArgumentException(
          "every thread and worker count must be in [1, " + MAX_THREAD_COUNT + "]");
    }
  }

  /**
   * First gives each tier the threads that its throughput needs. If they do not fit, order entry
   * shrinks, since it can lengthen its frame interval. Remaining cores go to the audience, because
   * spread grows with the participants per thread, and then to order entry. A relay worker and a
   * participant thread form a pair, unless that would saturate the participant threads.
   */
  public static ThreadLayout computeLayout(Workload offered, int coreCount) {
    return computeLayout(offered, coreCount, false);
  }

  /** Leaves the checker its cores if {@code isCheckedDuringLoad}. */
  static ThreadLayout computeLayout(Workload offered, int coreCount, boolean isCheckedDuringLoad) {
    Scenario scenario = offered.getScenario().withPeakLoad();
    var workload = new Workload(scenario);
    int gatewayCount = scenario.load().gatewayCount();
    int participantCount = scenario.participants().count();
    double gatewayCores =
        IntStream.range(0, gatewayCount)
            .mapToDouble(gatewayId -> ThreadAssignment.estimateCoreCount(workload, gatewayId))
            .sum();
    double ingressCores = estimateIngressCores(workload);
    double copyBytesPerSecond = participantCount * scenario.load().getFeedBytesPerSecond();
    double copyCores = copyBytesPerSecond / FEED_BYTES_PER_SECOND_PER_THREAD;
    int availableCount =
        coreCount
            - FIXED_THREAD_COUNT
            - (isCheckedDuringLoad ? countExtraCheckerCores(scenario.load()) : 0)
            - Math.max(0, coreCount - SMALL_HOST_CORE_COUNT) / 4;
    // Spread grows with the participants per pair, so a large audience gets two more cores.
    boolean isAudienceLarge = computeSpreadPairCount(participantCount) > MAX_SMALL_RELAY_COUNT;
    availableCount += isAudienceLarge ? 2 : 0;
    int copyPairCount =
        Math.clamp(
            (long) Math.ceil(copyCores / MAX_UTILIZATION), 1, Math.max(1, availableCount / 3));
    // Rounding up the two tiers of order entry takes about one further core.
    int entryCount = Math.max(0, availableCount - 2 * copyPairCount - 1);
    double threadsPerCore =
        Math.min(1 / MAX_UTILIZATION, entryCount / (gatewayCores + ingressCores));
    int gatewayThreads =
        Math.clamp((long) Math.ceil(gatewayCores * threadsPerCore), 1, gatewayCount);
    int ingressWorkers = Math.max(MIN_NODE_COUNT, (int) Math.ceil(ingressCores * threadsPerCore));
    int usefulPairCount =
        Math.max(
            computeSpreadPairCount(participantCount),
            (int) Math.min(participantCount, Math.ceil(copyCores / MIN_UTILIZATION)));
    int pairCount =
        Math.clamp((availableCount - gatewayThreads - ingressWorkers) / 2, 1, usefulPairCount);
    int relayWorkers = Math.max(MIN_NODE_COUNT, pairCount);
    // An even number of workers needs only half as many relay processes.
    if (isAudienceLarge
        && gatewayThreads + ingressWorkers + relayWorkers + pairCount < availableCount) {
      relayWorkers += relayWorkers % 2;
    }
    int participantThreads = pairCount;
    // Participants catch up after a surge, so only the sustained load counts here.
    double sustainedBytesPerSecond =
        participantCount * offered.getScenario().load().getFeedBytesPerSecond();
    if (sustainedBytesPerSecond / pairCount > MAX_PAIR_BYTES_PER_SECOND) {
      int audienceCount = relayWorkers + pairCount;
      relayWorkers = Math.max(MIN_NODE_COUNT, Math.round(audienceCount / 3f));
      participantThreads = Math.min(2 * relayWorkers, audienceCount - relayWorkers);
    }
    while (gatewayThreads + ingressWorkers + relayWorkers + participantThreads < availableCount) {
      double gatewayUtilization = gatewayThreads < gatewayCount ? gatewayCores / gatewayThreads : 0;
      double ingressUtilization = ingressCores / ingressWorkers;
      if (Math.max(gatewayUtilization, ingressUtilization) <= MIN_UTILIZATION) {
        break;
      } else if (gatewayUtilization > ingressUtilization) {
        gatewayThreads++;
      } else {
        ingressWorkers++;
      }
    }
    int spareCount =
        availableCount - gatewayThreads - ingressWorkers - relayWorkers - participantThreads;
    gatewayThreads +=
        Math.clamp(gatewayCount / GATEWAYS_PER_THREAD - gatewayThreads, 0, Math.max(0, spareCount));
    // A saturated gateway thread sends its frames late, so a small host shares its cores instead.
    int minGatewayThreads = Math.min(coreCount, SMALL_HOST_CORE_COUNT) / CORES_PER_GATEWAY_THREAD;
    int addedCount = Math.max(0, Math.min((int) gatewayCores, minGatewayThreads) - gatewayThreads);
    gatewayThreads += addedCount;
    // A checker that runs after the load leaves its cores free.
    int maxExtraCount =
        isCheckedDuringLoad
            ? 0
            : Math.max(0, coreCount - SMALL_HOST_CORE_COUNT) / CORES_PER_EXTRA_PARTICIPANT_THREAD;
    int freeCpuCount =
        CpuPlanner.selectLocalClusterCpus(IntStream.range(0, coreCount).boxed().toList()).size()
            - CpuPlanner.countLocalCpus(
                scenario.service().replicaCount(), ingressWorkers + relayWorkers)
            - ThreadedClientProcess.CPU_COUNT
            - gatewayThreads
            - participantThreads;
    // A further thread would take the CPU of the relays' tree threads; see journal/latency-tail.md.
    if (!isAudienceLarge && freeCpuCount >= 0) {
      maxExtraCount = Math.min(maxExtraCount, freeCpuCount);
    }
    participantThreads =
        Math.clamp(
            (long) Math.ceil(sustainedBytesPerSecond / PARTICIPANT_THREAD_BYTES_PER_SECOND),
            participantThreads,
            participantThreads + Math.max(0, maxExtraCount - addedCount));
    return new ThreadLayout(gatewayThreads, ingressWorkers, relayWorkers, participantThreads);
  }

  /** The checker sleeps and wakes, so it runs on the cores that no polling thread has. */
  private static int countExtraCheckerCores(Scenario.Load load) {
    double extraRate = load.ordersPerSecond() - FIXED_CHECKER_ORDERS_PER_SECOND;
    return Math.clamp(
        (long) (extraRate / CHECKER_ORDERS_PER_SECOND_PER_CORE), 0, MAX_EXTRA_CHECKER_CORE_COUNT);
  }

  private static double estimateIngressCores(Workload workload) {
    Scenario.Load load = workload.getScenario().load();
    double framesPerSecond =
        IntStream.range(0, load.gatewayCount())
            .mapToDouble(gatewayId -> ThreadAssignment.estimateFramesPerSecond(workload, gatewayId))
            .sum();
    return (framesPerSecond * INGRESS_FRAME_COST_NS
            + load.ordersPerSecond() * INGRESS_ORDER_COST_NS)
        / 1e9;
  }

  /** Returns the number of pairs beyond which spread is no longer the limit. */
  private static int computeSpreadPairCount(int participantCount) {
    int smallCount = Math.ceilDiv(participantCount, PARTICIPANTS_PER_SMALL_RELAY);
    return Math.max(
        Math.min(MAX_SMALL_RELAY_COUNT, smallCount),
        Math.ceilDiv(participantCount, PARTICIPANTS_PER_LARGE_RELAY));
  }
}
