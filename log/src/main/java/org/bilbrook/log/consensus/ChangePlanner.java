package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.MemberRequest;
import org.jspecify.annotations.Nullable;

/**
 * Selects the successor of a committed configuration that is not joint. The leader stays a voter.
 *
 * @param silentNames the replicas that have not answered for the demotion timeout, or have been
 *     stalled for as long while a spare is ready
 * @param connectedNames the replicas that answer
 * @param readyNames the replicas that have caught up and hold the whole history, as the leader may
 */
record ChangePlanner(
    Configuration current,
    String leaderName,
    Set<String> silentNames,
    Set<String> connectedNames,
    Set<String> readyNames) {
  /** The obstacle to the removal of the leader. */
  static final String TRANSFER_OBSTACLE = "the leadership is being transferred";

  /** Voters of both sets of a change, so that one can lead after the other has failed. */
  private static final int MIN_COMMON_VOTER_COUNT = 2;

  /**
   * The next step of a request.
   *
   * @param next null if the request is complete or must wait
   * @param obstacle what the request waits for; empty if it is complete
   */
  record Step(@Nullable Configuration next, String obstacle) {
    static final Step COMPLETE = new Step(null, "");
  }

  /** Returns the change that needs no operator, or null. */
  @Nullable Configuration selectAutomaticChange() {
    List<String> voters = current.newVoters().names();
    List<String> core = current.coreNames();
    for (String name : current.listDemotedNames()) {
      if (connectedNames.contains(name) && !silentNames.contains(name)) {
        return current.startChange(editNames(voters, "", List.of(name)), core);
      }
    }
    for (String name : voters) {
      if (silentNames.contains(name) && voters.size() > current.newVoters().quorumSize()) {
        return current.startChange(editNames(voters, name, List.of()), core);
      }
    }
    List<String> spares = listReadyLearners();
    if (!current.listDemotedNames().isEmpty()) {
      return spares.isEmpty()
          ? null
          : exchangeCore(current.listDemotedNames().getFirst(), spares.subList(0, 1));
    }
    int missingCount = Configuration.MAX_CORE_COUNT - core.size();
    return missingCount > 0 && spares.size() >= missingCount
        ? exchangeCore("", spares.subList(0, missingCount))
        : null;
  }

  /** Returns the next step, or throws {@link IllegalArgumentException} to refuse the request. */
  Step selectStep(MemberRequest request) {
    return switch (request) {
      case MemberRequest.Add add -> selectAddition(add);
      case MemberRequest.Remove remove -> selectRemoval(remove.name(), remove.successorName());
    };
  }

  private Step selectAddition(MemberRequest.Add add) {
    String name = add.member().name();
    if (current.hasMember(name)) {
      return Step.COMPLETE;
    }
    if (current.retiredNames().contains(name)) {
      throw new IllegalArgumentException(name + " was removed; use a new name");
    }
    if (current.members().size() >= Configuration.MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "the log already has " + Configuration.MAX_MEMBER_COUNT + " replicas");
    }
    return new Step(current.addLearner(add.member()), name + " is being added");
  }

  private Step selectRemoval(String name, String successorName) {
    if (current.retiredNames().contains(name)) {
      return Step.COMPLETE;
    }
    for (String required : successorName.isEmpty() ? List.of(name) : List.of(name, successorName)) {
      if (!current.hasMember(required)) {
        throw new IllegalArgumentException(required + " is not a replica of the log");
      }
    }
    if (!current.coreNames().contains(name)) {
      return readyNames.contains(name)
              && current.coreNames().stream().filter(readyNames::contains).count()
                  < current.newVoters().quorumSize()
          ? new Step(null, "the voters may need the history of " + name)
          : new Step(exchangeCore("", List.of()).retireLearner(name), name + " is being removed");
    }
    List<String> learners = current.listLearnerNames();
    List<String> candidates =
        learners.contains(successorName)
            ? List.of(successorName)
            : current.coreNames().size() <= Configuration.MIN_CORE_COUNT ? learners : null;
    List<String> successors = List.of();
    if (candidates != null) {
      if (candidates.isEmpty()) {
        throw new IllegalArgumentException(
            "%s is one of %d replicas that vote; add its successor first"
                .formatted(name, current.coreNames().size()));
      }
      successors = candidates.stream().filter(readyNames::contains).limit(1).toList();
      if (successors.isEmpty()) {
        return new Step(null, "the learner " + candidates.getFirst() + " has not caught up");
      }
    }
    List<String> keptVoters = editNames(current.newVoters().names(), name, List.of());
    int quorumSize = (current.coreNames().size() - 1 + successors.size()) / 2 + 1;
    if (keptVoters.size() < Math.max(MIN_COMMON_VOTER_COUNT, quorumSize - successors.size())) {
      throw new IllegalArgumentException(
          "without %s, only %s would vote; start or remove %s first"
              .formatted(name, keptVoters, current.listDemotedNames()));
    }
    // A replica that is still copying old segments may have no other source for them.
    List<String> keptCore = editNames(current.coreNames(), name, successors);
    if (keptCore.stream().filter(readyNames::contains).count() < quorumSize) {
      return new Step(null, "fewer than " + quorumSize + " of " + keptCore + " have caught up");
    }
    return name.equals(leaderName)
        ? new Step(null, TRANSFER_OBSTACLE)
        : new Step(exchangeCore(name, successors).retireLearner(name), name + " is being removed");
  }

  /** Makes {@code oldName}, if not empty, a learner, and the learners {@code newNames} voters. */
  private Configuration exchangeCore(String oldName, List<String> newNames) {
    return current.startChange(
        editNames(current.newVoters().names(), oldName, newNames),
        editNames(current.coreNames(), oldName, newNames));
  }

  private List<String> listReadyLearners() {
    return current.listLearnerNames().stream().filter(readyNames::contains).toList();
  }

  private static List<String> editNames(
      List<String> names, String removedName, List<String> addedNames) {
    List<String> edited = new ArrayList<>(names);
    edited.remove(removedName);
    edited.addAll(addedNames);
    return edited;
  }
}
