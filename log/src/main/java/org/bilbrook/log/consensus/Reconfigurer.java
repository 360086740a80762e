package org.bilbrook.log.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.storage.LogTail;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the leader's configuration records, each once the previous one is committed. A term's
 * first record repeats the configuration, so no change precedes the term's first commit.
 */
final class Reconfigurer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconfigurer.class);

  private final ConsensusContext context;
  private final LogTail tail;
  private final Quorum quorum;
  private final List<Replicator> replicators;
  private final Supplier<RetentionPlanner> retentionPlanners;

  /** The end of the term's last configuration record. */
  private long changePosition;

  /** The change that waits for the marker that ends at {@link #markerPosition}. */
  private @Nullable Configuration plannedChange;

  private long markerPosition;

  /** It expires unless it is repeated, so that an interrupted command has no later effect. */
  private @Nullable MemberRequest request;

  private long requestDeadlineNs;
  private List<String> awaitedNames = List.of();

  Reconfigurer(
      ConsensusContext context,
      Quorum quorum,
      List<Replicator> replicators,
      Supplier<RetentionPlanner> retentionPlanners) {
    this.retentionPlanners = retentionPlanners;
    this.context = context;
    this.quorum = quorum;
    this.replicators = replicators;
    tail = context.tail();
  }

  /** Appends the first record of a term, and returns false if there is no space. */
  boolean startTerm() {
    request = null;
    return appendConfiguration(context.getConfiguration());
  }

  /** See {@link Consensus#pollRequest}. */
  String pollRequest(MemberRequest newRequest) {
    Configuration current = context.getConfiguration();
    if (tail.getCommitPosition() < changePosition || current.isJoint()) {
      return "configuration " + current.number() + " is not committed";
    }
    String obstacle = createPlanner(current).selectStep(newRequest).obstacle();
    request = obstacle.isEmpty() ? null : newRequest;
    requestDeadlineNs = context.clock().getNowNs() + 10 * context.clock().getBaseTimeoutNs();
    return obstacle.isEmpty() ? describeMissingFences(current) : obstacle;
  }

  /** See {@link Consensus#pollLoss}. */
  String pollLoss(long segmentNumber) {
    RetentionState committed = context.getConfigurationAt(tail.getCommitPosition()).retention();
    if (segmentNumber < committed.firstRetainedNumber()) {
      return "";
    }
    Configuration current = context.getConfiguration();
    if (tail.getCommitPosition() >= changePosition && !current.isJoint()) {
      retentionPlanners.get().checkLoss(segmentNumber);
      appendRetention(current, current.retention().recordLoss(segmentNumber));
    }
    return "the loss is not committed";
  }

  /** Returns what the last or the next change of the core members waits for; empty if nothing. */
  String describePendingChange() {
    Configuration current = context.getConfiguration();
    Configuration next = plannedChange == null ? current : plannedChange;
    return next.fenceNumber() > current.number()
        ? "the voters are changing"
        : current.fenceNumber() == 0 ? "" : describeMissingFences(current);
  }

  /** Takes the next step, once the previous one is committed. */
  void updateConfiguration() {
    if (tail.getCommitPosition() < changePosition) {
      return;
    }
    Configuration current = context.getConfiguration();
    Configuration next = current.isJoint() ? current.completeChange() : selectChange(current);
    if (next == null) {
      plannedChange = null;
    } else if (isPrepared(next) && appendConfiguration(next)) {
      logChange(next);
      return;
    }
    if (!current.isJoint()) {
      RetentionPlanner planner = retentionPlanners.get();
      appendRetention(current, planner.selectState());
      logAwaitedNames(planner.listAwaitedNames());
    }
  }

  /**
   * Returns how much of the log {@code peer} may get. A replica that alone stored its own demotion
   * could not stand, and would refuse its vote to the others.
   */
  long getSendLimit(Peer peer) {
    if (tail.getCommitPosition() < changePosition) {
      Configuration current = context.getConfiguration();
      if (current.oldVoters().hasVoter(peer.name)
          && !current.newVoters().hasVoter(peer.name)
          && current.coreNames().contains(peer.name)) {
        return tail.getCommitPosition();
      }
    }
    return tail.getEndPosition();
  }

  private @Nullable Configuration selectChange(Configuration current) {
    ChangePlanner planner = createPlanner(current);
    if (request != null && context.clock().getNowNs() < requestDeadlineNs) {
      try {
        Configuration next = planner.selectStep(request).next();
        if (next != null && !isBlockedBySilence(next, planner.silentNames())) {
          return next;
        }
      } catch (IllegalArgumentException e) {
        request = null; // The next poll reports the reason.
      }
    }
    return planner.selectAutomaticChange();
  }

  /** Such a change would wait for its marker, and so postpone the demotion. */
  private static boolean isBlockedBySilence(Configuration next, Set<String> silentNames) {
    return !next.newVoters()
        .hasQuorum(
            next.newVoters().names().stream().filter(it -> !silentNames.contains(it)).toList());
  }

  /**
   * New voters must first show that they keep up, and that they can commit a new record. That is
   * not needed for safety, but a joint record that cannot commit stops the log.
   */
  private boolean isPrepared(Configuration next) {
    if (next.newVoters().names().containsAll(next.oldVoters().names())
        && next.newVoters().quorumSize() <= next.oldVoters().quorumSize()) {
      return true;
    }
    if (!next.equals(plannedChange)) {
      if (tail.appendMarker(false)) {
        plannedChange = next;
        markerPosition = tail.getEndPosition();
        context.writerWakeup().run();
      }
      return false;
    }
    Set<String> currentNames = new HashSet<>(selectNames(Replicator::isCurrent));
    currentNames.add(context.getLocalName());
    return quorum.findDurablePosition(next.newVoters()) >= markerPosition
        && next.newVoters().hasQuorum(currentNames);
  }

  private boolean appendConfiguration(Configuration configuration) {
    if (!tail.appendConfiguration(configuration)) {
      return false;
    }
    changePosition = tail.getEndPosition();
    plannedChange = null;
    context.writerWakeup().run();
    return true;
  }

  /** Keeps the planned change, which would otherwise wait for a new marker after each segment. */
  private void appendRetention(Configuration current, RetentionState state) {
    Configuration planned = plannedChange;
    if (!state.equals(current.retention()) && appendConfiguration(current.withRetention(state))) {
      plannedChange = planned == null ? null : planned.withRetention(state);
    }
  }

  private void logAwaitedNames(List<String> names) {
    if (!names.isEmpty() && !names.equals(awaitedNames)) {
      LOGGER.warn(
          "Retention deletes nothing while {} are absent, because an expired segment is not"
              + " exported. Start or remove each",
          names);
    }
    awaitedNames = names;
  }

  private ChangePlanner createPlanner(Configuration current) {
    long silenceStartNs = context.clock().getNowNs() - context.limits().demotionTimeoutNs();
    Set<String> readyNames =
        new HashSet<>(
            selectNames(
                it -> {
                  ReplicaReport report = it.getPeer().report;
                  return it.isCurrent()
                      && it.getPeer().lastReportNs > silenceStartNs
                      && report != null
                      && report.isRestored()
                      && !report.storage().isSpaceLow();
                }));
    if (context.state().isHistoryComplete()) {
      readyNames.add(context.getLocalName());
    }
    // Without a spare, a stalled replica is more useful as a voter, because it may recover.
    boolean hasSpare = current.listLearnerNames().stream().anyMatch(readyNames::contains);
    return new ChangePlanner(
        current,
        context.getLocalName(),
        selectNames(
            it ->
                (hasSpare ? it.getPeer().lastProgressNs : it.getPeer().lastReportNs)
                    <= silenceStartNs),
        selectNames(it -> it.getPeer().report != null),
        readyNames);
  }

  private String describeMissingFences(Configuration current) {
    Set<String> fencedNames =
        selectNames(
            it -> {
              ReplicaReport report = it.getPeer().report;
              return report != null
                  && report.fence().getMinimumNumber(context.state().getEpoch())
                      >= current.fenceNumber();
            });
    boolean isLocalFenced =
        context.state().getFence().getMinimumNumber(context.state().getEpoch())
            >= current.fenceNumber();
    List<String> names =
        current.newVoters().names().stream()
            .filter(
                it ->
                    it.equals(context.getLocalName()) ? !isLocalFenced : !fencedNames.contains(it))
            .toList();
    return names.isEmpty() || current.fenceNumber() == 0
        ? ""
        : names + " have not stored the fence of configuration " + current.fenceNumber();
  }

  private Set<String> selectNames(Predicate<Replicator> condition) {
    return replicators.stream()
        .filter(condition)
        .map(it -> it.getPeer().name)
        .collect(Collectors.toSet());
  }

  private static void logChange(Configuration next) {
    if (next.isJoint()) {
      LOGGER.info(
          "Configuration {} is joint between {} and {}",
          next.number(),
          next.oldVoters().names(),
          next.newVoters().names());
    } else {
      LOGGER.warn(
          "Configuration {} has the voters {} with quorum {}, the demoted {} and the learners {}",
          next.number(),
          next.newVoters().names(),
          next.newVoters().quorumSize(),
          next.listDemotedNames(),
          next.listLearnerNames());
    }
  }
}
