package org.bilbrook.server.node.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ScheduledAgent;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one node's market time.
 *
 * <p>The <i>reference</i> is the first replica whose market time agrees with the replicas' median.
 * It slews toward the median of the replica hosts' real-time clocks, and all other nodes follow it.
 * So no single clock can move market time, and a change of reference does not step it. This is
 * independent of the log's leadership. See journal/market-time.md.
 */
public final class TimeSynchronizer implements ScheduledAgent {
  /** The {@code ownIndex} of a node that is not a replica. */
  public static final int NOT_A_REPLICA = -1;

  /** Largest rate of market time against a node's monotonic clock. */
  static final double MAX_SLEW = 300e-6;

  /** Leaves followers the rest of {@link #MAX_SLEW} for their oscillators' errors. */
  private static final double MAX_REFERENCE_SLEW = 100e-6;

  /**
   * Per nanosecond. Gateways' clocks are tracked against market time, so its rate must be smooth.
   */
  private static final double MAX_REFERENCE_SLEW_CHANGE = 2e-6 / 1e9;

  private static final double REFERENCE_TIME_CONSTANT_NS = 30e9;
  private static final double FOLLOWER_TIME_CONSTANT_NS = 1e9;
  private static final double HOLDOVER_DRIFT = 100e-6;
  private static final long HOST_DEADBAND_NS = 20_000;

  /** Market times that differ by more than this and their bounds disagree. */
  private static final long AGREEMENT_NS = MILLISECONDS.toNanos(1);

  private static final long UPDATE_INTERVAL_NS = MILLISECONDS.toNanos(10);

  /** How long the thread blocks while it tracks no clock of another kernel. */
  private static final long RELAXED_TIMEOUT_NS = MILLISECONDS.toNanos(20);

  /** Time for the nodes that outlived all replicas to reconnect and report their market time. */
  private static final long MIN_BOOTSTRAP_DELAY_NS = MILLISECONDS.toNanos(300);

  private static final long PARTIAL_BOOTSTRAP_DELAY_NS = MILLISECONDS.toNanos(2_000);

  /**
   * Without all replicas, market time starts only if their hosts' median is known this well. A
   * start on a wrong clock would refuse every order until slewing had removed the error.
   */
  private static final long MAX_BOOTSTRAP_SPREAD_NS = MILLISECONDS.toNanos(5);

  private static final Logger LOG = LoggerFactory.getLogger(TimeSynchronizer.class);

  /** Where to reach a replica's time port. */
  public record ReplicaAddress(InetSocketAddress address, Security security) {}

  /**
   * A node's view of market time.
   *
   * @param referenceIndex the replica that it follows, or -1 if it runs on its own oscillator
   * @param hostErrorNs this host's real-time clock minus market time
   */
  public record Status(
      boolean isSynchronized, long boundNs, int referenceIndex, double slewPpm, long hostErrorNs) {}

  private final HostClock host;
  private final int ownIndex;
  private final int replicaCount;
  private final SteeredMarketClock clock;
  private final TimeResponder responder;
  private final List<ReplicaProber> probers = new ArrayList<>();
  private final long startTimeNs;
  private long updateTimeNs;
  private long stepFloorNs;
  private boolean hasReportedSpread;
  private volatile int referenceIndex = -1;

  /**
   * Creates the synchronizer of one node. {@code host} must use the network's monotonic clock.
   *
   * @param replicas all replicas, in the same order on every node
   * @param ownIndex this node's index in {@code replicas}, or {@link #NOT_A_REPLICA}
   */
  public TimeSynchronizer(
      Network network, HostClock host, List<ReplicaAddress> replicas, int ownIndex) {
    this.host = host;
    this.ownIndex = ownIndex;
    replicaCount = replicas.size();
    clock = new SteeredMarketClock(host.monotonicClock(), host.measureOffsetNs());
    responder = new TimeResponder(host, clock, () -> stepFloorNs);
    for (int index = 0; index < replicaCount; index++) {
      if (index != ownIndex) {
        ReplicaAddress replica = replicas.get(index);
        probers.add(
            new ReplicaProber(index, network, replica.address(), replica.security(), host, clock));
      }
    }
    startTimeNs = host.monotonicClock().nanoTime();
    updateTimeNs = startTimeNs;
  }

  public MarketClock getClock() {
    return clock;
  }

  /** The acceptor of a replica's time port. */
  public ConnectionHandler acceptNode(Connection connection) {
    return responder;
  }

  /** Thread-safe. */
  public Status getStatus() {
    long nowNs = host.monotonicClock().nanoTime();
    long hostErrorNs = nowNs + host.measureOffsetNs() - clock.toMarketTimeNs(nowNs);
    return new Status(
        clock.isSynchronized(),
        clock.getBoundNs(),
        referenceIndex,
        clock.getMapping().slew() * 1e6,
        hostErrorNs);
  }

  @Override
  public int doWork() {
    long nowNs = host.monotonicClock().nanoTime();
    int workCount = 0;
    for (int index = 0; index < probers.size(); index++) {
      workCount += probers.get(index).doWork(nowNs);
    }
    long elapsedNs = nowNs - updateTimeNs;
    if (elapsedNs >= UPDATE_INTERVAL_NS) {
      updateTimeNs = nowNs;
      updateClock(nowNs, elapsedNs);
    }
    // A floor within the nodes' normal disagreement is waited out instead.
    long floorNs = clock.getRequestedFloorNs();
    if (clock.isInitialized() && floorNs > clock.toMarketTimeNs(nowNs) + AGREEMENT_NS) {
      stepFloorNs = floorNs;
      clock.setMapping(new TimeMapping(nowNs, floorNs, clock.getMapping().slew()));
    }
    return workCount;
  }

  @Override
  public long getIdleTimeoutNs() {
    boolean isRelaxed = true;
    for (int index = 0; index < probers.size(); index++) {
      isRelaxed &= probers.get(index).isRelaxed();
    }
    return isRelaxed ? RELAXED_TIMEOUT_NS : ReplicaProber.PROBE_INTERVAL_NS;
  }

  @Override
  public String roleName() {
    return "time";
  }

  private void updateClock(long nowNs, long elapsedNs) {
    List<ReplicaTime> replicas = estimateReplicaTimes(nowNs);
    long latestFloorNs =
        replicas.stream()
            .filter(ReplicaTime::isSynchronized)
            .mapToLong(ReplicaTime::stepFloorNs)
            .max()
            .orElse(0);
    List<ReplicaTime> candidates =
        replicas.stream()
            .filter(replica -> replica.isSynchronized() && replica.stepFloorNs() == latestFloorNs)
            .toList();
    ReplicaTime reference = selectReference(candidates, clock.toMarketTimeNs(nowNs));
    referenceIndex = reference == null ? -1 : reference.index();
    if (reference == null && !clock.isInitialized()) {
      bootstrapTime(replicas, nowNs);
    } else if (reference == null) {
      clock.setQuality(
          clock.isSynchronized() || ownIndex != NOT_A_REPLICA,
          clock.getBoundNs() + (long) (elapsedNs * HOLDOVER_DRIFT));
    } else if (reference.index() == ownIndex) {
      steerTowardHosts(replicas, nowNs, elapsedNs);
    } else {
      long agreeingCount =
          candidates.stream()
              .filter(
                  replica -> isInAgreement(replica, reference.marketTimeNs(), reference.boundNs()))
              .count();
      followReference(reference, agreeingCount > replicaCount / 2, nowNs);
    }
    long timeNs = clock.toMarketTimeNs(nowNs);
    clock.setUtcOffsetNs(clampToHostMedianNs(replicas, timeNs + clock.getUtcOffsetNs()) - timeNs);
  }

  /** Returns the replicas in view, including this one, by index. */
  private List<ReplicaTime> estimateReplicaTimes(long nowNs) {
    List<ReplicaTime> replicas = new ArrayList<>();
    for (ReplicaProber prober : probers) {
      ReplicaTime replica = prober.estimateTime(nowNs);
      if (replica != null) {
        replicas.add(replica);
      }
    }
    if (ownIndex != NOT_A_REPLICA) {
      TimeMapping mapping = clock.getMapping();
      replicas.add(
          new ReplicaTime(
              ownIndex,
              clock.isSynchronized(),
              nowNs + host.measureOffsetNs(),
              mapping.toMarketTimeNs(nowNs),
              mapping.slew(),
              0,
              stepFloorNs,
              mapping));
    }
    replicas.sort(Comparator.comparingInt(ReplicaTime::index));
    return replicas;
  }

  /** Of two middle values, the one nearer to this node's own time is the median. */
  private static @Nullable ReplicaTime selectReference(
      List<ReplicaTime> candidates, long ownTimeNs) {
    if (candidates.isEmpty()) {
      return null;
    }
    List<ReplicaTime> sorted =
        candidates.stream().sorted(Comparator.comparingLong(ReplicaTime::marketTimeNs)).toList();
    ReplicaTime lower = sorted.get((sorted.size() - 1) / 2);
    ReplicaTime upper = sorted.get(sorted.size() / 2);
    ReplicaTime median =
        ownTimeNs - lower.marketTimeNs() <= upper.marketTimeNs() - ownTimeNs ? lower : upper;
    return candidates.stream()
        .filter(replica -> isInAgreement(replica, median.marketTimeNs(), median.boundNs()))
        .findFirst()
        .orElse(median);
  }

  private static boolean isInAgreement(ReplicaTime replica, long timeNs, long boundNs) {
    // A replica that trails a runaway reference has a growing bound, which must not excuse it.
    long toleranceNs = AGREEMENT_NS + Math.min(2 * AGREEMENT_NS, replica.boundNs() + boundNs);
    return Math.abs(replica.marketTimeNs() - timeNs) <= toleranceNs;
  }

  /** Starts market time on the first replica of a majority in which none has it. */
  private void bootstrapTime(List<ReplicaTime> replicas, long nowNs) {
    long delayNs =
        replicas.size() == replicaCount ? MIN_BOOTSTRAP_DELAY_NS : PARTIAL_BOOTSTRAP_DELAY_NS;
    if (replicas.size() <= replicaCount / 2
        || replicas.getFirst().index() != ownIndex
        || nowNs - startTimeNs < delayNs) {
      return;
    }
    long survivorTimeNs = responder.estimateSurvivorTimeNs(nowNs);
    long hostTimeNs = clampToHostMedianNs(replicas, survivorTimeNs);
    long spreadNs = clampToHostMedianNs(replicas, Long.MAX_VALUE) - hostTimeNs;
    if (survivorTimeNs == Long.MIN_VALUE && spreadNs > MAX_BOOTSTRAP_SPREAD_NS) {
      if (!hasReportedSpread) {
        hasReportedSpread = true;
        LOG.warn(
            "Market time does not start: the clocks of the {} reachable replica hosts differ by {}"
                + " ms. Start the other replicas, or correct the wrong clock",
            replicas.size(),
            NANOSECONDS.toMillis(spreadNs));
      }
      return;
    }
    clock.setMapping(new TimeMapping(nowNs, Math.max(hostTimeNs, survivorTimeNs), 0));
    clock.setQuality(true, 0);
  }

  /** Returns the nearest value that the hosts' median can have, whatever the missing hosts show. */
  private long clampToHostMedianNs(List<ReplicaTime> replicas, long timeNs) {
    if (replicas.size() <= replicaCount / 2) {
      return timeNs;
    }
    long[] hostTimesNs = replicas.stream().mapToLong(ReplicaTime::hostTimeNs).sorted().toArray();
    return Math.clamp(
        timeNs,
        hostTimesNs[hostTimesNs.length - 1 - replicaCount / 2],
        hostTimesNs[replicaCount / 2]);
  }

  private void steerTowardHosts(List<ReplicaTime> replicas, long nowNs, long elapsedNs) {
    TimeMapping mapping = clock.getMapping();
    long timeNs = mapping.toMarketTimeNs(nowNs);
    long errorNs = clampToHostMedianNs(replicas, timeNs) - timeNs;
    errorNs -= Math.clamp(errorNs, -HOST_DEADBAND_NS, HOST_DEADBAND_NS);
    double targetSlew =
        Math.clamp(errorNs / REFERENCE_TIME_CONSTANT_NS, -MAX_REFERENCE_SLEW, MAX_REFERENCE_SLEW);
    double maxChange = MAX_REFERENCE_SLEW_CHANGE * elapsedNs;
    clock.setMapping(
        mapping.withSlew(
            nowNs, Math.clamp(targetSlew, mapping.slew() - maxChange, mapping.slew() + maxChange)));
    clock.setQuality(true, 0);
  }

  private void followReference(ReplicaTime reference, boolean hasMajority, long nowNs) {
    TimeMapping mapping = clock.getMapping();
    long errorNs = reference.marketTimeNs() - mapping.toMarketTimeNs(nowNs);
    boolean isFar = !isInAgreement(reference, mapping.toMarketTimeNs(nowNs), 0);
    boolean mayStep =
        !clock.isInitialized() || hasMajority || reference.stepFloorNs() > stepFloorNs;
    double slew = Math.clamp(reference.slew(), -MAX_SLEW, MAX_SLEW);
    if (reference.sharedMapping() != null && (mayStep || !isFar)) {
      clock.setMapping(reference.sharedMapping());
    } else if (!clock.isInitialized() || (mayStep && isFar)) {
      clock.setMapping(new TimeMapping(nowNs, reference.marketTimeNs(), slew));
    } else {
      clock.setMapping(
          mapping.withSlew(
              nowNs, Math.clamp(slew + errorNs / FOLLOWER_TIME_CONSTANT_NS, -MAX_SLEW, MAX_SLEW)));
    }
    stepFloorNs = reference.stepFloorNs();

    // After a step back the clock stands still, and is unusable until the mapping has caught up.
    long timeNs = clock.getTimeNs();
    long leadNs = Math.max(0, timeNs - clock.toMarketTimeNs(host.monotonicClock().nanoTime()));
    long residualNs = Math.abs(reference.marketTimeNs() - clock.toMarketTimeNs(nowNs));
    clock.setQuality(leadNs <= AGREEMENT_NS, reference.boundNs() + residualNs + leadNs);
  }
}
