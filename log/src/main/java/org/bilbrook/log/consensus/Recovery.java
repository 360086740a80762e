package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.bilbrook.log.VoterSet;
import org.bilbrook.log.consensus.RecoveryGate.Decision;
import org.bilbrook.log.consensus.RecoveryGate.State;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the {@link RecoveryGate} until it opens, and explains what it is waiting for. */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  /** Election timeouts in which ingresses can report what they have seen committed. */
  private static final int COMMIT_REPORT_TIMEOUT_COUNT = 2;

  /** Election timeouts after which a floor is learned again, since its only holder may be gone. */
  private static final int FLOOR_TIMEOUT_COUNT = 5;

  private final ConsensusContext context;
  private final RecoveryGate gate;
  private final Follower follower;
  private final Supplier<ReplicaReport> ownReport;
  private long nextDecisionNs;

  private boolean hasNewReport = true;

  private String refusal = "";

  Recovery(ConsensusContext context, Follower follower, Supplier<ReplicaReport> ownReport) {
    this.context = context;
    this.follower = follower;
    this.ownReport = ownReport;
    gate = context.gate();
    nextDecisionNs = COMMIT_REPORT_TIMEOUT_COUNT * context.clock().getBaseTimeoutNs();
  }

  int doWork() {
    if (gate.isOpen()) {
      return 0;
    }
    if (gate.tryOpen(context.tail().getDurableVersion())) {
      LOGGER.info("Caught up to {}; this replica now votes", gate.getFloor());
      context.state().markIntact();
      return 1;
    }
    if (!hasNewReport && !context.peers().isEmpty()) {
      return 0;
    }
    hasNewReport = false;
    ReportSet reports = gate.pollStableReports(ownReport.get());
    if (reports == null
        || context.clock().getNowNs() < nextDecisionNs
        || follower.getLiveLeader() != null
        || context.isAnyPeerLeading()) {
      return 0;
    }
    Decision decision = reports.decideRecovery();
    if (decision.refusal().isEmpty()) {
      applyDecision(decision);
    } else if (!decision.refusal().equals(refusal)) {
      LOGGER.error("Automatic recovery is refused: {}", decision.refusal());
    }
    refusal = decision.refusal();
    return 0;
  }

  void onReport(long round, ReplicaReport report) {
    gate.addReport(round, report);
    hasNewReport = true;
  }

  /** See {@link Consensus#forceRecovery}. */
  void forceRecovery(long epochId, LogVersion keptVersion) {
    var reports = new ArrayList<>(context.listPeerReports());
    reports.add(ownReport.get());
    if (reports.stream().anyMatch(report -> report.isLeader() && report.epoch().id() != epochId)) {
      throw new IllegalArgumentException("the cluster has a leader, so recovery is not needed");
    }
    checkRecoveringReplicas(reports);
    long term =
        reports.stream()
            .mapToLong(ReplicaReport::term)
            .reduce(Math.max(1, keptVersion.lastTerm()), Math::max);
    LogVersion floor =
        reports.stream()
            .map(ReplicaReport::version)
            .reduce(keptVersion, BinaryOperator.maxBy(LogVersion::compareTo));
    // Other replicas may have got the same command earlier.
    Epoch epoch =
        reports.stream()
            .map(ReplicaReport::epoch)
            .filter(reported -> reported.id() == epochId)
            .findFirst()
            .orElse(new Epoch(epochId, term, true));
    LOGGER.warn(
        "Forced recovery starts epoch {}; whatever was committed after {} is lost", epochId, floor);
    applyDecision(new Decision(Math.max(term, epoch.selectInitialTerm(epochId)), floor, epoch, ""));
    refusal = "";
  }

  /**
   * The new epoch starts with the voters of the cluster file, which may differ from those of the
   * log. The replicas that are not connected must be unable to continue the previous epoch.
   */
  private void checkRecoveringReplicas(List<ReplicaReport> reports) {
    VoterSet voters = context.initialConfiguration().newVoters();
    for (ReplicaReport report : reports) {
      if (voters.hasVoter(report.name()) && !report.initialVoterNames().equals(voters.names())) {
        throw new IllegalArgumentException(
            "%s has started with the replicas %s, but %s with %s; restart all with one cluster file"
                .formatted(
                    report.name(),
                    report.initialVoterNames(),
                    context.getLocalName(),
                    voters.names()));
      }
    }
    List<String> names = reports.stream().map(ReplicaReport::name).toList();
    int majorityCount = context.membership().members().size() / 2 + 1;
    if (names.size() < majorityCount || !voters.hasQuorum(names)) {
      throw new IllegalArgumentException(
          "a majority of %d replicas must be running, empty or not, and connected to %s"
              .formatted(majorityCount, context.getLocalName()));
    }
    ReplicaReport best =
        reports.stream()
            .max(
                Comparator.comparing(ReplicaReport::version)
                    .thenComparing(report -> voters.hasVoter(report.name())))
            .orElseThrow();
    List<String> absentNames = new ArrayList<>(best.configuration().listVoterNames());
    absentNames.removeAll(names);
    if (best.configuration().oldVoters().hasQuorum(absentNames)
        || best.configuration().newVoters().hasQuorum(absentNames)) {
      throw new IllegalArgumentException(
          absentNames + " could still commit; start them, empty or not");
    }
    if (!voters.hasVoter(best.name())) {
      throw new IllegalArgumentException(
          "%s has the most complete log; list it first in the cluster file, and restart every replica"
              .formatted(best.name()));
    }
  }

  /** Returns why the gate is not open. */
  String describeWait() {
    if (!refusal.isEmpty() && follower.getLiveLeader() == null && !context.isAnyPeerLeading()) {
      return "automatic recovery is refused: " + refusal + "; see 'bilbrook log recover'";
    }
    if (gate.getState() != State.CLOSED) {
      return "catching up to " + gate.getFloor();
    }
    List<String> missingNames =
        new ArrayList<>(
            new ReportSet(ownReport.get(), context.listPeerReports()).listRequiredNames());
    missingNames.remove(context.getLocalName());
    context.listPeerReports().forEach(report -> missingNames.remove(report.name()));
    return "waiting for a leader" + (missingNames.isEmpty() ? "" : ", or for " + missingNames);
  }

  private void applyDecision(Decision decision) {
    LOGGER.info("No leader; the most complete log ends at {}", decision.floor());
    Epoch epoch = decision.epoch();
    context.state().setEpoch(epoch);
    // Not done at the start, since the higher term would depose a leader that admits this replica.
    if (epoch.isRestoring() && context.state().getTerm() <= epoch.inheritedTerm()) {
      context.state().observeTerm(epoch.selectInitialTerm(context.random().nextLong()));
    }
    context.state().observeTerm(decision.term());
    context.state().spendVote();
    gate.restrictVotes(decision.floor());

    nextDecisionNs =
        context.clock().getNowNs() + FLOOR_TIMEOUT_COUNT * context.clock().getBaseTimeoutNs();
  }
}
