package org.bilbrook.log;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.log.LogMembership.Member;

/**
 * The replicas of the log, from the record that holds this value on. model/membership.pml specifies
 * how it changes.
 *
 * <p>A <em>core</em> member is a voter, or is <em>demoted</em> while it does not answer. The quorum
 * is a majority of the core members, so a demotion never lowers it. Every other member is a
 * <em>learner</em>.
 *
 * @param number 0 for the configuration of the cluster file, and greater after each change
 * @param fenceNumber the number of the configuration that completes the last change of {@code
 *     coreNames}, which exceeds {@code number} during that change
 * @param oldVoters differs from {@code newVoters} in a joint configuration, which needs both
 *     quorums
 * @param retiredNames of former members, and of those that the joint change removes; a name is
 *     never used again
 * @param retention changes without a new {@code number}
 */
public record Configuration(
    long number,
    long fenceNumber,
    VoterSet oldVoters,
    VoterSet newVoters,
    List<String> coreNames,
    List<Member> members,
    List<String> retiredNames,
    RetentionState retention) {
  /** The most core members. */
  public static final int MAX_CORE_COUNT = 5;

  /** The most members, which bounds the leader's work. */
  public static final int MAX_MEMBER_COUNT = 9;

  /** The fewest core members that a change may leave. */
  public static final int MIN_CORE_COUNT = 3;

  /** Checks that the voters are members, and that the quorum is a majority of the core members. */
  public Configuration {
    coreNames = coreNames.stream().distinct().sorted().toList();
    members = List.copyOf(members);
    retiredNames = List.copyOf(retiredNames);
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.containsAll(coreNames)
        || !names.containsAll(oldVoters.names())
        || !coreNames.containsAll(newVoters.names())
        || newVoters.quorumSize() != coreNames.size() / 2 + 1) {
      throw new IllegalArgumentException(
          "the voters %s and %s do not fit the core members %s of %s"
              .formatted(oldVoters, newVoters, coreNames, names));
    }
  }

  /** Returns the configuration whose first three or five {@code members} vote. */
  public static Configuration createInitial(List<Member> members) {
    int count = countInitialVoters(members.size());
    List<String> names = members.stream().limit(count).map(Member::name).toList();
    var voters = new VoterSet(names, count / 2 + 1);
    return new Configuration(
        0, 0, voters, voters, names, members, List.of(), RetentionState.INITIAL);
  }

  /** Returns how many of a cluster file's {@code replicaCount} replicas vote at the start. */
  public static int countInitialVoters(int replicaCount) {
    return Math.min(MAX_CORE_COUNT, (replicaCount - 1) / 2 * 2 + 1);
  }

  public boolean isJoint() {
    return !oldVoters.equals(newVoters);
  }

  /**
   * Returns whether the replica {@code name} may stand and lead. A voter of only one set could hold
   * a vote that a restarted replica has forgotten, without the recovery gate ever asking it.
   */
  public boolean isCandidate(String name) {
    return oldVoters.hasVoter(name) && newVoters.hasVoter(name);
  }

  public boolean hasQuorum(Collection<String> replicaNames) {
    return oldVoters.hasQuorum(replicaNames) && newVoters.hasQuorum(replicaNames);
  }

  /** Returns the voters of either set. */
  public List<String> listVoterNames() {
    return Stream.concat(oldVoters.names().stream(), newVoters.names().stream())
        .distinct()
        .toList();
  }

  public List<String> listDemotedNames() {
    return coreNames.stream().filter(name -> !newVoters.hasVoter(name)).toList();
  }

  public List<String> listLearnerNames() {
    return members.stream().map(Member::name).filter(name -> !coreNames.contains(name)).toList();
  }

  public boolean hasMember(String name) {
    return members.stream().anyMatch(member -> member.name().equals(name));
  }

  public boolean isRetired(String name) {
    return retiredNames.contains(name) && !hasMember(name);
  }

  /** Returns the next configuration, which is joint if it changes the voters. */
  public Configuration startChange(List<String> voterNames, List<String> newCoreNames) {
    var voters = new VoterSet(voterNames, newCoreNames.size() / 2 + 1);
    boolean hasSameCore =
        coreNames.containsAll(newCoreNames) && newCoreNames.containsAll(coreNames);
    long finalNumber = number + (voters.equals(newVoters) ? 1 : 2);
    return new Configuration(
        number + 1,
        hasSameCore ? fenceNumber : finalNumber,
        newVoters,
        voters,
        newCoreNames,
        members,
        retiredNames,
        retention);
  }

  /** Returns the successor of a joint configuration. */
  public Configuration completeChange() {
    return new Configuration(
        number + 1,
        fenceNumber,
        newVoters,
        newVoters,
        coreNames,
        listMembersExcept(retiredNames),
        retiredNames,
        retention);
  }

  /** Returns the next configuration. */
  public Configuration addLearner(Member learner) {
    List<Member> extended = Stream.concat(members.stream(), Stream.of(learner)).toList();
    // A replica that has never started requires no export.
    List<String> nonExporterNames =
        Stream.concat(retention.nonExporterNames().stream(), Stream.of(learner.name())).toList();
    return new Configuration(
        number + 1,
        fenceNumber,
        oldVoters,
        newVoters,
        coreNames,
        extended,
        retiredNames,
        retention.withNonExporters(nonExporterNames));
  }

  /** Makes the change that this configuration starts also remove the learner {@code name}. */
  public Configuration retireLearner(String name) {
    return new Configuration(
        number,
        fenceNumber,
        oldVoters,
        newVoters,
        coreNames,
        isJoint() ? members : listMembersExcept(List.of(name)),
        Stream.concat(retiredNames.stream(), Stream.of(name)).toList(),
        retention);
  }

  public Configuration withRetention(RetentionState state) {
    return new Configuration(
        number, fenceNumber, oldVoters, newVoters, coreNames, members, retiredNames, state);
  }

  private List<Member> listMembersExcept(List<String> names) {
    return members.stream().filter(member -> !names.contains(member.name())).toList();
  }
}
