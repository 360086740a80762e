package org.bilbrook.log;

import java.util.Collection;
import java.util.List;

/**
 * The replicas whose votes and confirmations count, and how many of them decide.
 *
 * @param names sorted on construction
 */
public record VoterSet(List<String> names, int quorumSize) {
  /** Checks that a quorum exists, and that any two quorums intersect. */
  public VoterSet {
    names = names.stream().distinct().sorted().toList();
    if (names.size() < quorumSize || names.size() >= 2 * quorumSize) {
      throw new IllegalArgumentException(
          "quorumSize " + quorumSize + " is not a majority of the voters " + names);
    }
  }

  public boolean hasVoter(String name) {
    return names.contains(name);
  }

  public boolean hasQuorum(Collection<String> replicaNames) {
    return names.stream().filter(replicaNames::contains).count() >= quorumSize;
  }
}
