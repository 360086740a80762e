package org.bilbrook.log;

import org.bilbrook.log.LogMembership.Member;

/** An operator's change to the replicas. */
public sealed interface MemberRequest {
  /** Adds a learner. Learners that have caught up vote once they can make five core members. */
  record Add(Member member) implements MemberRequest {}

  /**
   * Removes a replica.
   *
   * @param successorName the learner that takes its vote; if empty, only one of three core members
   *     needs a successor, and gets any learner
   */
  record Remove(String name, String successorName) implements MemberRequest {}
}
