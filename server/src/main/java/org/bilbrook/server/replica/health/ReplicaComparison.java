package org.bilbrook.server.replica.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.core.health.LagDetector;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.NodeReport.Condition;
import org.bilbrook.server.node.time.PeerTable;

/**
 * Compares the replicas' {@link HealthMeasure}s. Every replica compares all of them all the time,
 * so a new leader knows which ones to avoid. See journal/leader-health.md.
 */
final class ReplicaComparison {
  /** A replica that was slow in a measure is unfit to lead for this long. */
  private static final long UNFIT_DURATION_NS = SECONDS.toNanos(5);

  /** A round trip can meet a stall at each end, and a stall is several times the mean wait. */
  private static final int NOISE_PER_PROCESSOR_WAIT = 8;

  private static final List<HealthMeasure> MEASURES = List.of(HealthMeasure.values());

  private final PeerTable peers;
  private final String ownName;
  private final Map<HealthMeasure, LagDetector> detectors = new EnumMap<>(HealthMeasure.class);
  private final Map<String, Replica> replicasByName = new LinkedHashMap<>();
  private final Map<String, Replica> knownReplicasByName = new LinkedHashMap<>();
  private List<String> comparedNames = List.of();

  /** {@code minToleranceNs} is a difference that counts in no measure. */
  ReplicaComparison(PeerTable peers, List<String> names, String ownName, long minToleranceNs) {
    this.peers = peers;
    this.ownName = ownName;
    for (HealthMeasure measure : HealthMeasure.values()) {
      long toleranceNs = Math.max(minToleranceNs, measure.getToleranceNs());
      detectors.put(measure, new LagDetector(toleranceNs, measure.getWindowNs(), false));
    }
    setNames(names);
  }

  /** Compares the replicas {@code names}, and this one, from now on. */
  void setNames(List<String> names) {
    if (names.equals(comparedNames)) {
      return;
    }
    comparedNames = names;
    replicasByName.clear();
    names.forEach(name -> replicasByName.put(name, getReplica(name)));
    replicasByName.put(ownName, getReplica(ownName));
    knownReplicasByName.forEach(
        (name, replica) -> {
          if (!replicasByName.containsKey(name)) {
            replica.report = PeerTable.Report.NONE;
            replica.updateDelays(0);
          }
        });
  }

  /** Counts the previous reports as having lasted for {@code elapsedNs}, and takes new ones. */
  void exchangeReports(List<Long> ownDelaysNs, long nowNs, long elapsedNs) {
    // Pauses of this thread are what PROCESSOR measures, so they count, but one does not suffice.
    long countedNs = Math.min(elapsedNs, HealthMeasure.PROCESSOR.getWindowNs() / 4);
    detectors.values().forEach(detector -> detector.updateNodes(countedNs));
    Replica own = getReplica(ownName);
    var ownReport = new PeerTable.Report(ownDelaysNs, !own.findSlowMeasures().isEmpty());
    peers.publishReport(ownReport);
    replicasByName.forEach(
        (name, replica) ->
            replica.report =
                name.equals(ownName)
                    ? ownReport
                    : peers.getDelayNs(name, nowNs) < PeerTable.MAX_DELAY_NS
                        ? peers.getReport(name)
                        : PeerTable.Report.NONE);
    long commonWaitNs =
        replicasByName.values().stream()
            .filter(Replica::hasReport)
            .mapToLong(replica -> replica.getDelayNs(HealthMeasure.PROCESSOR))
            .min()
            .orElse(0);
    replicasByName.values().forEach(it -> it.updateDelays(NOISE_PER_PROCESSOR_WAIT * commonWaitNs));
  }

  /** A replica that finds itself slow would hand the leadership on at once. */
  boolean isFit(String name) {
    Replica replica = getReplica(name);
    return replicasByName.containsKey(name)
        && !replica.report.isSlow()
        && replica.findSlowMeasures().isEmpty();
  }

  Set<String> findUnfitPeers() {
    return replicasByName.keySet().stream()
        .filter(name -> !name.equals(ownName) && !isFit(name))
        .collect(Collectors.toSet());
  }

  long getOwnDelayNs(HealthMeasure measure) {
    return getReplica(ownName).getDelayNs(measure);
  }

  /** Returns the longest time that a follower may need to store an entry that it has received. */
  long findFollowerWriteDelayNs() {
    return replicasByName.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(ownName) && entry.getValue().hasReport())
        .map(Map.Entry::getValue)
        .mapToLong(
            it ->
                Math.max(it.getDelayNs(HealthMeasure.DISK), it.getDelayNs(HealthMeasure.THREADS))
                    + NOISE_PER_PROCESSOR_WAIT * it.getDelayNs(HealthMeasure.PROCESSOR))
        .max()
        .orElse(PeerTable.MAX_DELAY_NS);
  }

  /** Names the measures in which this replica is too slow to lead. */
  String describeSlowMeasures() {
    return getReplica(ownName).findSlowMeasures().stream()
        .map(HealthMeasure::getDescription)
        .collect(Collectors.joining(", "));
  }

  /** Returns whether this replica is slow by a delay that no load explains. */
  boolean hasFailed() {
    Replica own = getReplica(ownName);
    return own.findSlowMeasures().stream()
        .filter(measure -> measure != HealthMeasure.REPLICATION)
        .anyMatch(measure -> own.getDelayNs(measure) >= PeerTable.MAX_DELAY_NS);
  }

  /** Describes the replica {@code name}, whose lag began {@code lagDurationNs} ago. */
  NodeReport createReport(String name, Condition condition, long lagDurationNs) {
    Replica replica = getReplica(name);
    List<HealthMeasure> measures = replica.findCauses();
    // A stall is reported before any measure counts as its cause.
    long delayNs =
        (measures.isEmpty() ? MEASURES : measures)
            .stream().mapToLong(replica::getDelayNs).max().orElse(0);
    return new NodeReport(
        name,
        NodeGroup.REPLICA,
        condition,
        new NodeReport.Lag(delayNs, delayNs, delayNs, lagDurationNs, 0, LagDetector.NEVER_NS, 0),
        NodeReport.Load.NONE,
        measures.stream().mapToInt(measure -> 1 << MEASURES.indexOf(measure)).sum(),
        measures.stream().map(it -> describeDelays(name, it)).collect(Collectors.joining("; ")));
  }

  private String describeDelays(String name, HealthMeasure measure) {
    return "%s is %d us, against %s"
        .formatted(
            measure.getDescription(),
            getReplica(name).getDelayNs(measure) / 1000,
            replicasByName.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(name) && entry.getValue().hasReport())
                .map(entry -> entry.getValue().getDelayNs(measure) / 1000)
                .toList());
  }

  private Replica getReplica(String name) {
    return knownReplicasByName.computeIfAbsent(name, _ -> new Replica());
  }

  /** One replica's entries in all detectors. */
  private final class Replica {
    private final Map<HealthMeasure, LagDetector.Node> nodes = new EnumMap<>(HealthMeasure.class);
    PeerTable.Report report = PeerTable.Report.NONE;

    Replica() {
      detectors.forEach((measure, detector) -> nodes.put(measure, detector.addNode()));
    }

    boolean hasReport() {
      return report.delaysNs().size() == nodes.size();
    }

    long getDelayNs(HealthMeasure measure) {
      return hasReport() ? report.delaysNs().get(MEASURES.indexOf(measure)) : 0;
    }

    /** Passes the report to the detectors, in which delays below {@code noiseNs} are equal. */
    void updateDelays(long noiseNs) {
      nodes.forEach(
          (measure, node) -> {
            if (hasReport()) {
              long minDelayNs = measure == HealthMeasure.PROCESSOR ? 0 : noiseNs;
              node.setDelayNs(Math.max(minDelayNs, getDelayNs(measure)));
            } else {
              node.clearDelay();
            }
          });
    }

    /** An earlier slowness counts only while some other replica has had none in that measure. */
    List<HealthMeasure> findSlowMeasures() {
      return MEASURES.stream()
          .filter(
              measure ->
                  wasSlow(measure)
                      && replicasByName.values().stream()
                          .anyMatch(
                              other ->
                                  other.hasReport()
                                      && (getNode(measure).isSlow()
                                          ? !other.getNode(measure).isSlow()
                                          : !other.wasSlow(measure))))
          .toList();
    }

    /** A measure that merely lags may be a transient, so it counts only if none is slow yet. */
    List<HealthMeasure> findCauses() {
      List<HealthMeasure> measures = findSlowMeasures();
      return measures.isEmpty()
          ? MEASURES.stream().filter(it -> getNode(it).isLagging()).toList()
          : measures;
    }

    private boolean wasSlow(HealthMeasure measure) {
      return getNode(measure).getSinceSlowNs() < UNFIT_DURATION_NS;
    }

    private LagDetector.Node getNode(HealthMeasure measure) {
      return Objects.requireNonNull(nodes.get(measure));
    }
  }
}
