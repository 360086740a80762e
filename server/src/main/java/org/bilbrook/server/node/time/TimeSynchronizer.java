package org.bilbrook.server.node.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.transport.ScheduledAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one node's market time.
 *
 * <p>The <i>reference</i> is a replica whose market time agrees with the replicas' median: the
 * current one, or else the first. It follows the replica hosts' real-time clocks. Every other node
 * follows the reference, over its direct link and through each of its other peers. So no single
 * clock or link can move market time, and a change of reference does not step it. This is
 * independent of the log's leadership. See journal/market-time.md.
 */
public final class TimeSynchronizer implements ScheduledAgent {
  /** The largest rate at which a node approaches the reference. */
  static final double MAX_APPROACH_RATE = 200e-6;

  static final double HOLDOVER_DRIFT = 100e-6;

  private static final double APPROACH_TIME_CONSTANT_NS = 1e9;

  /** Market times that differ by more than this and their bounds disagree. */
  private static final long AGREEMENT_NS = MILLISECONDS.toNanos(1);

  /** A node that knows of a larger error is doubtful until it has slewed it off. */
  private static final long MAX_KNOWN_ERROR_NS = 250_000;

  private static final long UPDATE_INTERVAL_NS = MILLISECONDS.toNanos(10);

  /**
   * After this many updates without a tracked clock on another kernel, market time needs no
   * verification. It outlasts the settling of a link, and a jump cannot shorten it.
   */
  private static final int MAX_UNVERIFIED_UPDATE_COUNT = 300;

  /** Time for the nodes that outlived all replicas to reconnect and report their market time. */
  private static final long MIN_BOOTSTRAP_DELAY_NS = MILLISECONDS.toNanos(300);

  private static final long PARTIAL_BOOTSTRAP_DELAY_NS = MILLISECONDS.toNanos(2_000);

  /** Time for the links between the other replicas to settle, in case they are tighter. */
  private static final long WIDE_LINK_BOOTSTRAP_DELAY_NS = MILLISECONDS.toNanos(1_000);

  /** Without all replicas, market time starts only if their hosts' median is known this well. */
  private static final long MAX_BOOTSTRAP_SPREAD_NS = MILLISECONDS.toNanos(5);

  private static final Logger LOG = LoggerFactory.getLogger(TimeSynchronizer.class);

  /**
   * A node's view of market time.
   *
   * @param referenceIndex the replica that it follows, or -1 if it runs on its own oscillator
   * @param peerCount the nodes whose clocks it tracks
   * @param utcOffsetNs see {@link MarketClock#getUtcOffsetNs}
   * @param hostErrorNs this host's real-time clock minus the median of the replica hosts' clocks
   */
  public record Status(
      boolean isSynchronized,
      boolean isDoubtful,
      long boundNs,
      int referenceIndex,
      int peerCount,
      double slewPpm,
      long utcOffsetNs,
      long hostErrorNs) {}

  private final HostClock host;
  private final TimeMesh mesh;
  private final SteeredMarketClock clock;
  private final WallClockFollower wallClocks;
  private final long startTimeNs;
  private int ownIndex;
  private int replicaCount;
  private long updateTimeNs;
  private long stepFloorNs;
  private long utcTimeNs;
  private long medianLinkBoundNs;
  private long majorityBoundNs = Long.MAX_VALUE;
  private int maxTrackedReplicaCount;
  private long unverifiedUpdateCount = MAX_UNVERIFIED_UPDATE_COUNT;
  private long replicaJoinTimeNs;
  private @Nullable ReferenceEstimate directEstimate;
  private NodeTime ownTime;
  private boolean hasReportedSpread;
  private boolean isKernelSharedByMajority;

  /** Whether the last update had no reference, so that the bound includes no link's measurement. */
  private boolean isInHoldover;

  private boolean hasTrackedMostLinks;

  /** Whether this node has lost market time in a jump that its host's replica may not know of. */
  private boolean isHostSuspected;

  /** The last verified monotonic time outside a holdover. */
  private long boundVerifiedTimeNs;

  private volatile int referenceIndex = -1;
  private volatile int peerCount;

  /** Creates the synchronizer of one node. {@code host} must use the network's monotonic clock. */
  public TimeSynchronizer(HostClock host, TimeMesh mesh) {
    this.host = host;
    this.mesh = mesh;
    ownIndex = mesh.getOwnIndex();
    replicaCount = mesh.getReplicaCount();
    clock = new SteeredMarketClock(host.monotonicClock(), host.measureOffsetNs());
    wallClocks = new WallClockFollower(host, replicaCount);
    startTimeNs = host.monotonicClock().nanoTime();
    updateTimeNs = startTimeNs;
    boundVerifiedTimeNs = startTimeNs;
    ownTime = createOwnTime(startTimeNs);
  }

  /** See {@link TimeMesh#setMembers}. A reference that stays a core replica stays the reference. */
  public void setMembers(
      List<TimeMesh.Member> members, int allReplicaCount, List<String> coreNames) {
    boolean isReference = referenceIndex == ownIndex;
    mesh.setMembers(members, allReplicaCount, coreNames);
    if (ownIndex != mesh.getOwnIndex()) {
      ownIndex = mesh.getOwnIndex();
      referenceIndex = isReference ? ownIndex : -1;
    }
    replicaCount = mesh.getReplicaCount();
    wallClocks.setReplicaCount(replicaCount);
  }

  public MarketClock getClock() {
    return clock;
  }

  /** Thread-safe. */
  public Status getStatus() {
    long nowNs = host.monotonicClock().nanoTime();
    long utcOffsetNs = clock.getUtcOffsetNs();
    return new Status(
        clock.isSynchronized(),
        clock.isDoubtful(),
        clock.getBoundNs(),
        referenceIndex,
        peerCount,
        clock.getMapping().slew() * 1e6,
        utcOffsetNs,
        nowNs + host.measureOffsetNs() - clock.toMarketTimeNs(nowNs) - utcOffsetNs);
  }

  @Override
  public int doWork() {
    long nowNs = host.monotonicClock().nanoTime();
    // A floor within the nodes' normal disagreement is waited out instead.
    long floorNs = clock.getRequestedFloorNs();
    if (clock.isInitialized() && floorNs > clock.toMarketTimeNs(nowNs) + AGREEMENT_NS) {
      stepFloorNs = floorNs;
      clock.setMapping(new TimeMapping(nowNs, floorNs, clock.getMapping().slew()));
      if (ownIndex < replicaCount) {
        // Only a synchronized replica is a candidate. Otherwise it would follow the others back.
        clock.setQuality(true, false, 0);
      }
    }
    if (nowNs - updateTimeNs >= UPDATE_INTERVAL_NS || stepFloorNs != ownTime.stepFloorNs()) {
      updateClock(nowNs, nowNs - updateTimeNs);
      updateTimeNs = nowNs;
      ownTime = createOwnTime(nowNs);
      mesh.getPeerTable().setMarketTimeLost(clock.isInitialized() && !clock.isSynchronized());
    }
    clock.setJumpBoundNs(mesh.computeJumpBoundNs(nowNs));
    if (clock.isSynchronized()) {
      long verifiedTimeNs = Math.max(startTimeNs, mesh.getVerifiedTimeNs());
      // A link that has learned its offset again verifies a jumped clock, until the next update.
      boundVerifiedTimeNs = isInHoldover ? boundVerifiedTimeNs : verifiedTimeNs;
      clock.setVerifiedTimeNs(
          unverifiedUpdateCount < MAX_UNVERIFIED_UPDATE_COUNT
              ? clock.toMarketTimeNs(verifiedTimeNs)
              : Long.MAX_VALUE);
      clock.setMaxHorizonNs(
          isKernelSharedByMajority ? Long.MAX_VALUE : clock.toMarketTimeNs(boundVerifiedTimeNs));
    }
    return mesh.sendDueProbes(ownTime, nowNs);
  }

  @Override
  public long getIdleTimeoutNs() {
    return mesh.getMinProbeIntervalNs();
  }

  @Override
  public String roleName() {
    return "time";
  }

  private NodeTime createOwnTime(long nowNs) {
    return new NodeTime(
        clock.getMapping(),
        host.measureOffsetNs(),
        wallClocks.measureHostSlew(nowNs),
        stepFloorNs,
        medianLinkBoundNs,
        majorityBoundNs,
        directEstimate,
        clock.isSynchronized(),
        clock.isDoubtful());
  }

  private void updateClock(long nowNs, long elapsedNs) {
    List<PeerView> peers = mesh.createViews(nowNs);
    var ownView = new PeerView(ownIndex, createOwnTime(nowNs), nowNs, 0, 0, 0, true);
    List<PeerView> replicas =
        Stream.concat(peers.stream(), Stream.of(ownView))
            .filter(it -> it.index() < replicaCount)
            .sorted(Comparator.comparingInt(PeerView::index))
            .toList();
    List<PeerView> candidates = listCandidates(replicas);
    long preferredTimeNs =
        candidates.stream()
            .filter(it -> isConfirmedByMostNodes(it, peers))
            .mapToLong(PeerView::getMarketTimeNs)
            .findFirst()
            .orElse(clock.toMarketTimeNs(nowNs));
    PeerView reference = selectReference(candidates, preferredTimeNs);
    peerCount = peers.size();
    boolean wasReference = referenceIndex == ownIndex;
    referenceIndex = reference == null ? -1 : reference.index();
    directEstimate = null;
    updateMajorityBound(replicas, nowNs);
    isKernelSharedByMajority =
        replicas.stream().filter(PeerView::isKernelShared).count() > replicaCount / 2;
    long remotePeerCount = peers.stream().filter(it -> !it.isKernelShared()).count();
    unverifiedUpdateCount = remotePeerCount > 0 ? 0 : unverifiedUpdateCount + 1;
    isInHoldover = reference == null || (peers.isEmpty() && mesh.getLinkCount() > 0);
    if (isInHoldover || referenceIndex == ownIndex) {
      clock.setCorrectionNs(0);
    }
    isHostSuspected &= !clock.isSynchronized();
    if (isOwnJumpSuspected(peers.size(), remotePeerCount, nowNs)) {
      clock.setUnsynchronized();
      isHostSuspected |= remotePeerCount == 0 && !isKernelSharedByMajority;
    } else if (reference == null && !clock.isSynchronized() && !canResumeOwnTime(replicas, nowNs)) {
      bootstrapTime(peers, replicas, nowNs);
    } else if (reference == null || isInHoldover) {
      clock.setQuality(
          clock.isSynchronized() || canResumeOwnTime(replicas, nowNs),
          true,
          clock.getTrackedBoundNs() + (long) (elapsedNs * HOLDOVER_DRIFT));
    } else if (reference.index() == ownIndex) {
      if (!wasReference) {
        wallClocks.startSteering(clock.getMapping().slew(), nowNs);
      }
      clock.setMapping(wallClocks.steerMapping(clock.getMapping(), replicas, nowNs, elapsedNs));
      clock.setQuality(true, checkLinkBounds(peers), 0);
      directEstimate = new ReferenceEstimate(0, clock.getMapping().slew(), 0);
    } else {
      long agreeingCount =
          candidates.stream()
              .filter(it -> isInAgreement(it, reference.getMarketTimeNs(), reference.boundNs()))
              .count();
      boolean hasMajority = agreeingCount > replicaCount / 2;
      if (hasMajority || !isHostSuspected || !reference.isKernelShared()) {
        followReference(
            reference, peers, hasMajority || isConfirmedByMostNodes(reference, peers), nowNs);
      }
    }
    long timeNs = clock.toMarketTimeNs(nowNs);
    clock.setUtcOffsetNs(
        wallClocks.clampToMedianNs(timeNs + clock.getUtcOffsetNs(), replicas) - timeNs);
    updateUtcTime(timeNs + clock.getUtcOffsetNs(), replicas.size() > replicaCount / 2, elapsedNs);
  }

  /**
   * A jump against most peers is this node's own, as after a migration of its virtual machine. If
   * no other host confirms this one, its nodes are only one clock, and cannot outvote any peer.
   */
  private boolean isOwnJumpSuspected(int trackedPeerCount, long remotePeerCount, long nowNs) {
    long unknownJumpCount = mesh.countClockJumps(PeerLink.JumpSource.UNKNOWN, nowNs);
    boolean isUnconfirmed = remotePeerCount == 0 && !isKernelSharedByMajority;
    return mesh.countClockJumps(PeerLink.JumpSource.OWN, nowNs) > remotePeerCount
        || unknownJumpCount > trackedPeerCount
        || (isUnconfirmed && (unknownJumpCount > 0 || mesh.isOwnTimeDisputed(nowNs)));
  }

  /** Returns whether this replica has lost market time in a jump that a majority has shared. */
  private boolean canResumeOwnTime(List<PeerView> replicas, long nowNs) {
    long timeNs = clock.toMarketTimeNs(nowNs);
    return ownIndex < replicaCount
        && clock.isInitialized()
        && clock.measureLeadNs() <= AGREEMENT_NS
        && replicas.stream().filter(it -> isInAgreement(it, timeNs, 0)).count() > replicaCount / 2;
  }

  /**
   * Without a majority, UTC follows the slower of this host's clocks, so it takes neither's step.
   */
  private void updateUtcTime(long medianTimeNs, boolean hasMajority, long elapsedNs) {
    long hostElapsedNs = elapsedNs + host.measureOffsetNs() - ownTime.hostOffsetNs();
    if (hasMajority && (utcTimeNs != 0 || clock.isSynchronized())) {
      utcTimeNs = medianTimeNs;
    } else if (utcTimeNs != 0) {
      utcTimeNs += Math.max(0, Math.min(elapsedNs, hostElapsedNs));
    }
    clock.setUtcTimeMs(NANOSECONDS.toMillis(utcTimeNs));
  }

  /**
   * Returns the synchronized replicas that have followed the latest step to a logged time. That
   * time is only a lower bound, so a minority's step yields to the replicas that are ahead of it.
   */
  private List<PeerView> listCandidates(List<PeerView> replicas) {
    List<PeerView> candidates = replicas.stream().filter(it -> it.time().isSynchronized()).toList();
    long floorNs = candidates.stream().mapToLong(it -> it.time().stepFloorNs()).max().orElse(0);
    List<PeerView> stepped =
        candidates.stream().filter(it -> it.time().stepFloorNs() == floorNs).toList();
    List<PeerView> ahead =
        candidates.stream()
            .filter(it -> stepped.stream().allMatch(other -> isAhead(it, other)))
            .toList();
    return ahead.isEmpty() || stepped.size() > replicaCount / 2 ? stepped : ahead;
  }

  private static boolean isAhead(PeerView replica, PeerView other) {
    return replica.getMarketTimeNs() > other.getMarketTimeNs()
        && !isInAgreement(replica, other.getMarketTimeNs(), other.boundNs());
  }

  /** With a replica down, only the ingresses and relays can show which of the others has jumped. */
  private static boolean isConfirmedByMostNodes(PeerView replica, List<PeerView> peers) {
    long agreeingCount =
        peers.stream()
            .filter(it -> it.time().isSynchronized())
            .filter(it -> isInAgreement(it, replica.getMarketTimeNs(), replica.boundNs()))
            .count();
    return agreeingCount > (peers.size() + 1) / 2;
  }

  /** Of two middle values, the one nearer to {@code preferredTimeNs} is the median. */
  private @Nullable PeerView selectReference(List<PeerView> candidates, long preferredTimeNs) {
    if (candidates.isEmpty()) {
      return null;
    }
    List<PeerView> sorted =
        candidates.stream().sorted(Comparator.comparingLong(PeerView::getMarketTimeNs)).toList();
    PeerView lower = sorted.get((sorted.size() - 1) / 2);
    PeerView upper = sorted.get(sorted.size() / 2);
    PeerView median =
        preferredTimeNs - lower.getMarketTimeNs() <= upper.getMarketTimeNs() - preferredTimeNs
            ? lower
            : upper;
    return candidates.stream()
        .filter(it -> isInAgreement(it, median.getMarketTimeNs(), median.boundNs()))
        .filter(it -> candidates.size() <= 2 || !isOutvoted(it, median))
        .min(
            Comparator.comparing((PeerView it) -> it.time().isDoubtful())
                .thenComparing(it -> !it.time().isReference()))
        .orElse(median);
  }

  /**
   * Returns whether {@code replica} as the reference would make a majority doubtful, as after a
   * small jump of its clock. The current reference decides that alone, so that there are never two.
   */
  private boolean isOutvoted(PeerView replica, PeerView median) {
    return (replica.index() == ownIndex || !replica.time().isReference())
        && Math.abs(replica.getMarketTimeNs() - median.getMarketTimeNs())
            > MAX_KNOWN_ERROR_NS + replica.boundNs() + median.boundNs();
  }

  private static boolean isInAgreement(PeerView replica, long timeNs, long boundNs) {
    return isWithinTolerance(replica.getMarketTimeNs() - timeNs, replica.boundNs() + boundNs);
  }

  private static boolean isWithinTolerance(long differenceNs, long boundNs) {
    return Math.abs(differenceNs) <= AGREEMENT_NS + Math.min(2 * AGREEMENT_NS, boundNs);
  }

  private void updateMajorityBound(List<PeerView> replicas, long nowNs) {
    majorityBoundNs =
        replicas.stream()
            .mapToLong(PeerView::boundNs)
            .sorted()
            .skip(replicaCount / 2)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    if (clock.isInitialized() && clock.measureLeadNs() > AGREEMENT_NS) {
      // A clock that stands still cannot start market time, so no replica may defer to it.
      majorityBoundNs = Long.MAX_VALUE;
    }
    if (replicas.size() > maxTrackedReplicaCount) {
      maxTrackedReplicaCount = replicas.size();
      replicaJoinTimeNs = nowNs;
    }
  }

  /**
   * Returns the first replica whose links are about as tight as any other's. Half of a one-way
   * delay is an error in the reading of a peer's clock, and shows only as a wide bound.
   */
  static int selectBootstrapIndex(List<PeerView> replicas) {
    // The order is total, so replicas that see different peers cannot all defer to another.
    return replicas.stream()
        .min(
            Comparator.comparingLong(
                    (PeerView it) -> it.time().majorityBoundNs() / MAX_KNOWN_ERROR_NS)
                .thenComparingInt(PeerView::index))
        .orElseThrow()
        .index();
  }

  /**
   * Starts market time on one replica of a majority in which none has it: from the nodes that
   * outlived the replicas, or else from the replica hosts' real-time clocks. That replica may also
   * have lost market time in a jump.
   */
  private void bootstrapTime(List<PeerView> peers, List<PeerView> replicas, long nowNs) {
    long delayNs =
        replicas.size() == replicaCount ? MIN_BOOTSTRAP_DELAY_NS : PARTIAL_BOOTSTRAP_DELAY_NS;
    if (replicas.size() <= replicaCount / 2
        || selectBootstrapIndex(replicas) != ownIndex
        || nowNs - startTimeNs < delayNs) {
      return;
    }
    List<PeerView> survivors =
        peers.stream()
            .filter(it -> it.time().isSynchronized())
            .sorted(Comparator.comparingLong(PeerView::getMarketTimeNs))
            .toList();
    if (!survivors.isEmpty()) {
      PeerView median = survivors.get(survivors.size() / 2);
      startMarketTime(median.getMarketTimeNs(), replicas, nowNs);
    } else if (!mesh.hasSynchronizedPeer(nowNs)
        && (majorityBoundNs <= MAX_KNOWN_ERROR_NS
            || nowNs - replicaJoinTimeNs >= WIDE_LINK_BOOTSTRAP_DELAY_NS)) {
      long minTimeNs = replicas.stream().mapToLong(PeerView::getHostTimeNs).min().orElseThrow();
      long maxTimeNs = replicas.stream().mapToLong(PeerView::getHostTimeNs).max().orElseThrow();
      long timeNs = wallClocks.clampToMedianNs(minTimeNs, replicas);
      long spreadNs = wallClocks.clampToMedianNs(maxTimeNs, replicas) - timeNs;
      if (spreadNs <= MAX_BOOTSTRAP_SPREAD_NS) {
        startMarketTime(timeNs, replicas, nowNs);
      } else if (!hasReportedSpread) {
        hasReportedSpread = true;
        LOG.warn(
            "Market time does not start: the clocks of the {} reachable replica hosts differ by {}"
                + " ms. Start the other replicas, or correct the wrong clock",
            replicas.size(),
            NANOSECONDS.toMillis(spreadNs));
      }
    }
  }

  private void startMarketTime(long timeNs, List<PeerView> replicas, long nowNs) {
    clock.setMapping(new TimeMapping(nowNs, timeNs, wallClocks.clampToMedianSlew(0, replicas)));
    if (clock.measureLeadNs() <= AGREEMENT_NS) {
      clock.setQuality(true, false, 0);
    }
  }

  private void followReference(
      PeerView reference, List<PeerView> peers, boolean hasMajority, long nowNs) {
    TimeMapping mapping = clock.getMapping();
    long ownTimeNs = mapping.toMarketTimeNs(nowNs);
    ReferenceEstimate estimate = estimateReference(reference, peers, ownTimeNs);
    long targetNs = ownTimeNs + estimate.offsetNs();
    boolean hasWideLinks = checkLinkBounds(peers);
    // Either this node or the reference has been behind a logged time. Neither may step back to it.
    boolean isBehindAfterStep =
        reference.time().stepFloorNs() != stepFloorNs && estimate.offsetNs() > 0;
    // The middle of a wide bound moves by half of any delay that ends in one direction, and is no
    // better than this node's time. Only the error beyond the bound is proven.
    long correctionNs = estimate.offsetNs();
    if (hasWideLinks && clock.isSynchronized() && !isBehindAfterStep) {
      correctionNs -= Math.clamp(correctionNs, -estimate.boundNs(), estimate.boundNs());
    }
    clock.setCorrectionNs(Math.abs(correctionNs));
    boolean isFar =
        Math.abs(correctionNs) > AGREEMENT_NS
            && !isWithinTolerance(estimate.offsetNs(), estimate.boundNs());
    boolean mayStep = !clock.isSynchronized() || hasMajority || isBehindAfterStep;
    if (reference.isKernelShared() && (mayStep || !isFar)) {
      clock.setMapping(reference.time().mapping());
    } else if (!clock.isInitialized() || (mayStep && isFar)) {
      clock.setMapping(new TimeMapping(nowNs, targetNs, estimate.slew()));
    } else {
      double approachRate =
          Math.clamp(
              correctionNs / APPROACH_TIME_CONSTANT_NS, -MAX_APPROACH_RATE, MAX_APPROACH_RATE);
      clock.setMapping(mapping.withSlew(nowNs, estimate.slew() + approachRate));
    }
    stepFloorNs = reference.time().stepFloorNs();
    directEstimate = estimateDirectly(reference, clock.toMarketTimeNs(nowNs));

    // After a step back the clock stands still until the mapping has caught up. It stays usable if
    // its users have already allowed for that lead, as after a start behind an uneven delay.
    long maxLeadNs = AGREEMENT_NS + (clock.isSynchronized() ? clock.getTrackedBoundNs() : 0);
    long leadNs = clock.measureLeadNs();
    long knownErrorNs = Math.abs(targetNs - clock.toMarketTimeNs(nowNs)) + leadNs;
    clock.setQuality(
        leadNs <= maxLeadNs,
        hasWideLinks || knownErrorNs > MAX_KNOWN_ERROR_NS,
        estimate.boundNs() + knownErrorNs);
  }

  private static ReferenceEstimate estimateReference(
      PeerView reference, List<PeerView> peers, long ownTimeNs) {
    ReferenceEstimate directPath = estimateDirectly(reference, ownTimeNs);
    if (reference.isKernelShared()) {
      return directPath;
    }
    List<ReferenceEstimate> paths = new ArrayList<>(List.of(directPath, directPath));
    for (PeerView peer : peers) {
      ReferenceEstimate peerEstimate = peer.time().reference();
      if (peerEstimate != null && peer.index() != reference.index()) {
        // A peer that contradicts the direct path still follows another market time.
        ReferenceEstimate path = peer.extendPath(peerEstimate, ownTimeNs);
        if (Math.abs(path.offsetNs() - directPath.offsetNs())
            <= path.boundNs() + directPath.boundNs()) {
          paths.add(path);
        }
      }
    }
    return ReferenceEstimate.combinePaths(paths);
  }

  private static ReferenceEstimate estimateDirectly(PeerView reference, long ownTimeNs) {
    return reference.extendPath(
        new ReferenceEstimate(0, reference.time().mapping().slew(), 0), ownTimeNs);
  }

  /**
   * Updates {@code medianLinkBoundNs}, and returns whether it is far above the peers'. That is so
   * on a node that started while its links were slow, and cannot know in which direction they are.
   */
  private boolean checkLinkBounds(List<PeerView> peers) {
    if (peers.isEmpty()) {
      return false;
    }
    double[] boundsNs = peers.stream().mapToDouble(PeerView::boundNs).toArray();
    double[] peerBoundsNs =
        peers.stream().mapToDouble(it -> (double) it.time().medianLinkBoundNs()).toArray();
    medianLinkBoundNs = Math.round(RobustStatistics.computeMedian(boundsNs));
    hasTrackedMostLinks |= 2 * peers.size() >= mesh.getLinkCount();
    // The first peers may be starting too, so that their medians include these same slow links.
    double normalBoundNs = hasTrackedMostLinks ? RobustStatistics.computeMedian(peerBoundsNs) : 0;
    return medianLinkBoundNs > 2 * normalBoundNs + AGREEMENT_NS;
  }
}
