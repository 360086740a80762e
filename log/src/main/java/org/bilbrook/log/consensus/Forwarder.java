package org.bilbrook.log.consensus;

import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.ForwardedRecordsDecoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a better log between replicas that have no leader, because its holder may be unable to
 * stand or to reach a majority. Nobody counts the copy as a confirmation, and the source keeps no
 * state. model/membership.pml checks the rule.
 */
final class Forwarder {
  private static final Logger LOGGER = LoggerFactory.getLogger(Forwarder.class);

  /** Election timeouts without a leader before the first request; an election is faster. */
  private static final int LEADERLESS_TIMEOUT_COUNT = 3;

  private final ConsensusContext context;
  private final LogTail tail;
  private final ConsensusClock clock;
  private final Leader leader;
  private final Follower follower;
  private final Election election;
  private final LogDelivery delivery;
  private final RecordRange range;

  /** The end of what this replica offers: the part of its log that others may have to reach. */
  private final LongSupplier reportedBoundary;

  private long nextRequestNs;

  Forwarder(
      ConsensusContext context,
      Leader leader,
      Follower follower,
      Election election,
      LogDelivery delivery,
      LongSupplier reportedBoundary) {
    this.reportedBoundary = reportedBoundary;
    this.context = context;
    this.leader = leader;
    this.follower = follower;
    this.election = election;
    this.delivery = delivery;
    tail = context.tail();
    clock = context.clock();
    range = new RecordRange(tail);
  }

  int doWork() {
    if (!mayStoreRecords()) {
      nextRequestNs = clock.getNowNs() + LEADERLESS_TIMEOUT_COUNT * clock.getElectionTimeoutNs();
      return 0;
    }
    if (clock.getNowNs() < nextRequestNs) {
      return 0;
    }
    nextRequestNs = clock.getNowNs() + clock.getElectionTimeoutNs();
    for (Peer peer : context.peers()) {
      if (peer.report != null && !tail.getVersion().isAtLeast(peer.report.version())) {
        requestRecords(peer);
      }
    }
    return 1;
  }

  /** Answers with the next part of the local log. */
  void onRequest(Peer peer, long epochId, long limit, List<LogVersion> termEnds) {
    if (termEnds.isEmpty()) {
      throw new FormatException("a forward request has no termEnds");
    }
    long endBoundary = reportedBoundary.getAsLong();
    StripedSender stream = peer.outbound;
    Epoch epoch = context.state().getEpoch();
    LogVersion sourceVersion = tail.getVersionAt(endBoundary);
    LogVersion targetVersion = termEnds.getLast();
    // Only a record of this epoch makes the log a prefix of the log of one of its leaders.
    if (hasLeader()
        || !epoch.isCommitted()
        || epoch.id() != epochId
        || sourceVersion.lastTerm() <= epoch.inheritedTerm()
        || targetVersion.isAtLeast(sourceVersion)
        || stream == null
        || !stream.hasCapacity(RecordRange.MAX_LENGTH)) {
      return;
    }
    var offer = new ForwardOffer(epochId, sourceVersion, targetVersion);
    long boundary = tail.findCommonBoundary(termEnds);
    if (boundary < tail.getFirstBoundary()) {
      context.messages().sendForwardedSnapshot(stream, offer, tail.getSnapshot().encode());
    } else if (range.selectRecords(boundary, endBoundary, limit) > boundary) {
      context
          .messages()
          .sendForwardedRecords(stream, offer, boundary, tail.getCommitPosition(), range);
    }
  }

  void onRecords(
      Peer source,
      ForwardOffer offer,
      ForwardedRecordsDecoder records,
      DirectBuffer buffer,
      int endOffset) {
    // A log of a later term can conflict with records that a still later term has committed.
    if (records.boundary() >= tail.getCommitPosition() && acceptOffer(offer)) {
      tail.truncate(records.boundary());
      follower.appendRecords(buffer, records.limit(), endOffset, records.commitPosition());
      continueCopy(source, offer);
    }
  }

  void onSnapshot(Peer source, ForwardOffer offer, Snapshot snapshot) {
    if (snapshot.getEndPosition() > tail.getCommitPosition() && acceptOffer(offer)) {
      delivery.installSnapshot(snapshot);
      context.writerWakeup().run();
      continueCopy(source, offer);
    }
  }

  /** Returns whether {@code offer} still applies, and then ends the roles that rely on the log. */
  private boolean acceptOffer(ForwardOffer offer) {
    if (!mayStoreRecords()
        || offer.epochId() != context.state().getEpoch().id()
        || !offer.targetVersion().equals(tail.getVersion())) {
      return false;
    }
    context.state().observeTerm(offer.sourceVersion().lastTerm());
    follower.forgetLeader();
    election.abandonCandidacy();
    return true;
  }

  private void continueCopy(Peer source, ForwardOffer offer) {
    nextRequestNs = clock.getNowNs() + clock.getElectionTimeoutNs();
    if (tail.getVersion().isAtLeast(offer.sourceVersion())) {
      LOGGER.info("No leader; copied the log of {} up to {}", source.name, tail.getVersion());
    } else {
      requestRecords(source);
    }
  }

  private void requestRecords(Peer source) {
    context.messages().sendForwardRequest(source.outbound, context.state().getEpoch().id(), tail);
  }

  private boolean mayStoreRecords() {
    return !hasLeader() && context.gate().getState() != RecoveryGate.State.CLOSED;
  }

  private boolean hasLeader() {
    return leader.isActive() || follower.getLiveLeader() != null;
  }
}
