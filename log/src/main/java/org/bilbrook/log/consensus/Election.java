package org.bilbrook.log.consensus;

import java.util.HashSet;
import java.util.Set;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.protocol.sbe.log.VoteKind;
import org.bilbrook.protocol.sbe.log.VoteReplyDecoder;
import org.bilbrook.protocol.sbe.log.VoteResult;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Stands in elections and votes in them.
 *
 * <p>A pre-vote changes no state and is granted only by a replica that has no live leader itself,
 * so it is safe to ask as soon as the leader's connection closes and to repeat quickly. When
 * several replicas ask at once, the one with the best log, and then the lowest name, goes on. The
 * name decides only for one election timeout, since that replica may be unable to reach a majority.
 */
final class Election {
  private final ConsensusContext context;
  private final ConsensusState state;
  private final ConsensusClock clock;
  private final Leader leader;
  private final Follower follower;

  private final Set<String> preVoters = new HashSet<>();
  private final Set<String> voters = new HashSet<>();

  private boolean isPreVoting;
  private boolean isCandidate;
  private boolean isEligible;
  private long transferDeadlineNs;
  private long nextAttemptNs;
  private long nextYieldNs;
  private long priorityDeadlineNs;
  private long electionCount;
  private volatile long suspectedTerm;

  /** Has this replica's vote, which is sent once the term is durable. */
  private @Nullable Peer pendingGrantee;

  /** Delivered a TimeoutNow that is not obeyed yet. Its cancellation is lost if this closes. */
  private @Nullable Connection transferConnection;

  Election(ConsensusContext context, Leader leader, Follower follower) {
    this.context = context;
    this.leader = leader;
    this.follower = follower;
    state = context.state();
    clock = context.clock();
  }

  boolean isCandidate() {
    return isCandidate;
  }

  long getElectionCount() {
    return electionCount;
  }

  /** Thread-safe. */
  void setSuspectedTerm(long term) {
    suspectedTerm = term;
  }

  /** Abandons the votes that were granted for the local log as it was. */
  void abandonCandidacy() {
    isPreVoting = false;
    isCandidate = false;
  }

  /** Abandons the votes of the previous term, and leaves time for the new term's leader. */
  void onTermChanged() {
    abandonCandidacy();
    transferConnection = null;
    pendingGrantee = null;
    // The first attempt is postponed by up to one election timeout.
    priorityDeadlineNs = clock.getNowNs() + 2 * clock.getElectionTimeoutNs();
    postponeAttempt(clock.getElectionTimeoutNs() / 2);
  }

  /** Runs the timers. A replica whose disk or application is stalled is not {@code isHealthy}. */
  int doWork(boolean isHealthy) {
    isEligible = isHealthy && context.gate().isOpen() && context.mayStand();
    if (pendingGrantee != null && state.isTermDurable()) {
      sendReply(pendingGrantee, VoteKind.VOTE, state.getTerm(), true);
      pendingGrantee = null;
      postponeAttempt(clock.getElectionTimeoutNs() / 2);
    }
    // A backlog can hold the cancellation of a transfer that has timed out.
    if (transferConnection != null
        && clock.getNowNs() >= Math.min(clock.getBacklogDeadlineNs(), transferDeadlineNs)) {
      boolean isConnected = !transferConnection.isClosed();
      transferConnection = null;
      if (isEligible && isConnected) {
        startElection();
        return 1;
      }
    }
    if (hasLiveLeader() || !context.gate().isOpen()) {
      priorityDeadlineNs = clock.getNowNs() + clock.getElectionTimeoutNs();
    }
    if (hasLiveLeader()) {
      // A follower stands as soon as it loses the leader; a leader that resigns lets others first.
      nextAttemptNs = clock.getNowNs() + (leader.isActive() ? clock.getBaseTimeoutNs() / 2 : 0);
      isPreVoting = false;
      isCandidate = false;
      return 0;
    }
    if (isCandidate && context.getConfiguration().hasQuorum(voters) && state.isTermDurable()) {
      isCandidate = false;
      leader.startTerm();
      return 1;
    }
    if (isPreVoting && context.mayStand() && context.getConfiguration().hasQuorum(preVoters)) {
      startElection();
      return 1;
    }
    if (isEligible && clock.getNowNs() >= nextAttemptNs && state.isTermDurable()) {
      isPreVoting = true;
      preVoters.clear();
      preVoters.add(context.getLocalName());
      requestVotes(VoteKind.PRE_VOTE, state.getTerm() + 1);
      postponeAttempt(clock.getHeartbeatIntervalNs() / 2);
      return 1;
    }
    return 0;
  }

  void onTimeoutNow(Connection connection, long term) {
    if (term == state.getTerm()) {
      transferConnection = connection;
      transferDeadlineNs = clock.getNowNs() + clock.getBaseTimeoutNs();
    }
  }

  void onCancelTransfer(long term) {
    if (term == state.getTerm()) {
      transferConnection = null;
    }
  }

  void onVoteRequest(Peer candidate, VoteKind kind, long epochId, long term, LogVersion version) {
    if (context.gate().getState() == RecoveryGate.State.CLOSED
        || state.getEpoch().excludesEpoch(epochId)) {
      return;
    }
    int comparison = version.compareTo(context.tail().getVersion());
    boolean isAcceptable = comparison >= 0 && context.gate().permitsVote(version);
    if (kind == VoteKind.PRE_VOTE) {
      boolean hasPriority =
          isPreVoting
              && isEligible
              && clock.getNowNs() < priorityDeadlineNs
              && comparison == 0
              && context.membership().localName().compareTo(candidate.name) < 0;
      // On a slow disk, a vote that each new term superseded would never be sent.
      boolean isVotePending = pendingGrantee != null || !state.isTermDurable();
      boolean isGranted =
          isAcceptable
              && !isVotePending
              && term > state.getTerm()
              && !hasLiveLeader()
              && !hasPriority;
      if (isGranted) {
        yieldToCandidate();
      }
      sendReply(candidate, kind, term, isGranted);
      return;
    }
    state.observeTerm(term);
    if (isAcceptable && term == state.getTerm() && state.spendVote()) {
      pendingGrantee = candidate;
    } else {
      sendReply(candidate, kind, term, false);
    }
  }

  void onVoteReply(Peer voter, VoteReplyDecoder reply) {
    state.observeTerm(reply.term());
    if (reply.result() != VoteResult.GRANTED) {
      return;
    }
    if (reply.kind() == VoteKind.PRE_VOTE && reply.requestTerm() == state.getTerm() + 1) {
      preVoters.add(voter.name);
    } else if (reply.kind() == VoteKind.VOTE && reply.requestTerm() == state.getTerm()) {
      voters.add(voter.name);
    }
  }

  private void startElection() {
    state.observeTerm(state.getTerm() + 1);
    state.spendVote();
    isCandidate = true;
    voters.clear();
    voters.add(context.getLocalName());
    electionCount++;
    requestVotes(VoteKind.VOTE, state.getTerm());
  }

  /** Yields only now and then, or a candidate that cannot hear replies would block all others. */
  private void yieldToCandidate() {
    if (clock.getNowNs() >= nextYieldNs) {
      nextYieldNs = clock.getNowNs() + clock.getBaseTimeoutNs();
      isPreVoting = false;
      postponeAttempt(clock.getHeartbeatIntervalNs());
    }
  }

  /** Delays the next pre-vote by a random time between {@code delayNs} and twice that. */
  private void postponeAttempt(long delayNs) {
    long attemptNs = clock.getNowNs() + delayNs + context.random().nextLong(delayNs);
    nextAttemptNs = Math.max(nextAttemptNs, attemptNs);
  }

  private void requestVotes(VoteKind kind, long term) {
    LogVersion version = context.tail().getVersion();
    for (Peer peer : context.peers()) {
      context.messages().sendVoteRequest(peer.outbound, kind, state.getEpoch().id(), term, version);
    }
  }

  private void sendReply(Peer candidate, VoteKind kind, long requestTerm, boolean isGranted) {
    context
        .messages()
        .sendVoteReply(candidate.inbound, kind, state.getTerm(), requestTerm, isGranted);
  }

  private boolean hasLiveLeader() {
    return leader.isActive()
        || (follower.getLiveLeader() != null && state.getTerm() != suspectedTerm);
  }
}
