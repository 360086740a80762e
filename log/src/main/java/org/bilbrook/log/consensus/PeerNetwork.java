package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogMessages;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.ConfigurationCodec;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.AdoptSnapshotDecoder;
import org.bilbrook.protocol.sbe.log.AppendDecoder;
import org.bilbrook.protocol.sbe.log.AppendReplyDecoder;
import org.bilbrook.protocol.sbe.log.CancelTransferDecoder;
import org.bilbrook.protocol.sbe.log.EpochStateDecoder;
import org.bilbrook.protocol.sbe.log.FlowReportDecoder;
import org.bilbrook.protocol.sbe.log.ForwardRequestDecoder;
import org.bilbrook.protocol.sbe.log.ForwardedRecordsDecoder;
import org.bilbrook.protocol.sbe.log.ForwardedSnapshotDecoder;
import org.bilbrook.protocol.sbe.log.InstallSnapshotDecoder;
import org.bilbrook.protocol.sbe.log.MarkerReplyDecoder;
import org.bilbrook.protocol.sbe.log.MarkerRequestDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.OfferedLogDecoder;
import org.bilbrook.protocol.sbe.log.ProbeDecoder;
import org.bilbrook.protocol.sbe.log.ProbeReplyDecoder;
import org.bilbrook.protocol.sbe.log.ReplicaFlagsDecoder;
import org.bilbrook.protocol.sbe.log.RetentionNumbersDecoder;
import org.bilbrook.protocol.sbe.log.StatusReportDecoder;
import org.bilbrook.protocol.sbe.log.StatusRequestDecoder;
import org.bilbrook.protocol.sbe.log.TimeoutNowDecoder;
import org.bilbrook.protocol.sbe.log.VoteReplyDecoder;
import org.bilbrook.protocol.sbe.log.VoteRequestDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one stream to and one from each peer, and decodes their messages. */
final class PeerNetwork {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

  /** Receives the decoded events. */
  interface Receiver {
    Election getElection();

    Leader getLeader();

    Follower getFollower();

    Forwarder getForwarder();

    MarkerRequests getMarkerRequests();

    void onStatusRequest(Peer peer, Connection connection, long round);

    void onStatusReport(Peer peer, long round, ReplicaReport report);
  }

  private final Receiver receiver;
  private final Network network;
  private final ConsensusContext context;
  private final FlowHandshake handshake;
  private final List<PeerDialer> dialers = new ArrayList<>();
  private final PeerAcceptor acceptor;
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final StatusRequestDecoder statusRequest = new StatusRequestDecoder();
  private final StatusReportDecoder statusReport = new StatusReportDecoder();
  private final VoteRequestDecoder voteRequest = new VoteRequestDecoder();
  private final VoteReplyDecoder voteReply = new VoteReplyDecoder();
  private final ProbeDecoder probe = new ProbeDecoder();
  private final ProbeReplyDecoder probeReply = new ProbeReplyDecoder();
  private final AppendDecoder append = new AppendDecoder();
  private final AppendReplyDecoder appendReply = new AppendReplyDecoder();
  private final InstallSnapshotDecoder installSnapshot = new InstallSnapshotDecoder();
  private final AdoptSnapshotDecoder adoptSnapshot = new AdoptSnapshotDecoder();
  private final TimeoutNowDecoder timeoutNow = new TimeoutNowDecoder();
  private final CancelTransferDecoder cancelTransfer = new CancelTransferDecoder();
  private final ForwardRequestDecoder forwardRequest = new ForwardRequestDecoder();
  private final ForwardedRecordsDecoder forwardedRecords = new ForwardedRecordsDecoder();
  private final ForwardedSnapshotDecoder forwardedSnapshot = new ForwardedSnapshotDecoder();
  private final FlowReportDecoder flowReport = new FlowReportDecoder();
  private final MarkerRequestDecoder markerRequest = new MarkerRequestDecoder();
  private final MarkerReplyDecoder markerReply = new MarkerReplyDecoder();

  PeerNetwork(Network network, ConsensusContext context, Receiver receiver) {
    this.receiver = receiver;
    LogMembership membership = context.membership();
    this.network = network;
    this.context = context;
    handshake = new FlowHandshake(membership.describeCluster(), context.state());
    acceptor = new PeerAcceptor(context, handshake, peer -> new PeerHandler(peer, false));
    network.listen(membership.local().logAddress(), membership.serverSecurity(), acceptor);
  }

  void addPeer(Peer peer) {
    dialers.add(new PeerDialer(network, context, peer, handshake, new PeerHandler(peer, true)));
  }

  void removePeer(Peer peer) {
    peer.isRemoved = true;
    PeerDialer dialer = dialers.stream().filter(it -> it.hasPeer(peer)).findFirst().orElseThrow();
    dialers.remove(dialer);
    dialer.close();
    acceptor.closeStream(peer);
    context.gate().removeReport(peer.name);
  }

  int doWork() {
    int workCount = acceptor.doWork();
    for (int index = 0; index < dialers.size(); index++) {
      workCount += dialers.get(index).doWork();
    }
    return workCount;
  }

  private void dispatchRequest(
      Peer peer, Connection connection, DirectBuffer buffer, int offset, int length) {
    switch (LogMessages.decodeTemplateId(header, buffer, offset, length)) {
      case AppendDecoder.TEMPLATE_ID -> {
        append.wrapAndApplyHeader(buffer, offset, header);
        receiver.getFollower().onAppend(connection, append, buffer, offset + length);
      }
      case StatusRequestDecoder.TEMPLATE_ID ->
          receiver.onStatusRequest(
              peer, connection, statusRequest.wrapAndApplyHeader(buffer, offset, header).round());
      case VoteRequestDecoder.TEMPLATE_ID -> {
        voteRequest.wrapAndApplyHeader(buffer, offset, header);
        var version = new LogVersion(voteRequest.lastTerm(), voteRequest.endPosition());
        receiver
            .getElection()
            .onVoteRequest(
                peer, voteRequest.kind(), voteRequest.epochId(), voteRequest.term(), version);
      }
      case ProbeDecoder.TEMPLATE_ID -> {
        probe.wrapAndApplyHeader(buffer, offset, header);
        var termEnds = new ArrayList<LogVersion>();
        for (ProbeDecoder.TermEndsDecoder termEnd : probe.termEnds()) {
          termEnds.add(new LogVersion(termEnd.term(), termEnd.endPosition()));
        }
        receiver
            .getFollower()
            .onProbe(peer, connection, probe, decodeEpoch(probe.epoch()), termEnds);
      }
      case InstallSnapshotDecoder.TEMPLATE_ID -> {
        installSnapshot.wrapAndApplyHeader(buffer, offset, header);
        byte[] content = new byte[Math.min(installSnapshot.contentLength(), length)];
        installSnapshot.getContent(content, 0, content.length);
        receiver
            .getFollower()
            .onInstallSnapshot(connection, installSnapshot.term(), decodeSnapshot(content));
      }
      case AdoptSnapshotDecoder.TEMPLATE_ID -> {
        adoptSnapshot.wrapAndApplyHeader(buffer, offset, header);
        byte[] content = new byte[Math.min(adoptSnapshot.contentLength(), length)];
        adoptSnapshot.getContent(content, 0, content.length);
        receiver.getFollower().onAdoptSnapshot(connection, adoptSnapshot, decodeSnapshot(content));
      }
      case TimeoutNowDecoder.TEMPLATE_ID ->
          receiver
              .getElection()
              .onTimeoutNow(
                  connection, timeoutNow.wrapAndApplyHeader(buffer, offset, header).term());
      case CancelTransferDecoder.TEMPLATE_ID ->
          receiver
              .getElection()
              .onCancelTransfer(cancelTransfer.wrapAndApplyHeader(buffer, offset, header).term());
      case MarkerRequestDecoder.TEMPLATE_ID -> {
        markerRequest.wrapAndApplyHeader(buffer, offset, header);
        receiver.getMarkerRequests().onRequest(peer, connection, markerRequest.requestId());
      }
      case ForwardRequestDecoder.TEMPLATE_ID -> {
        forwardRequest.wrapAndApplyHeader(buffer, offset, header);
        var termEnds = new ArrayList<LogVersion>();
        for (ForwardRequestDecoder.TermEndsDecoder termEnd : forwardRequest.termEnds()) {
          termEnds.add(new LogVersion(termEnd.term(), termEnd.endPosition()));
        }
        receiver
            .getForwarder()
            .onRequest(peer, forwardRequest.epochId(), forwardRequest.limitPosition(), termEnds);
      }
      case ForwardedRecordsDecoder.TEMPLATE_ID -> {
        ForwardOffer offer =
            decodeOffer(forwardedRecords.wrapAndApplyHeader(buffer, offset, header).offer());
        receiver.getForwarder().onRecords(peer, offer, forwardedRecords, buffer, offset + length);
      }
      case ForwardedSnapshotDecoder.TEMPLATE_ID -> {
        ForwardOffer offer =
            decodeOffer(forwardedSnapshot.wrapAndApplyHeader(buffer, offset, header).offer());
        byte[] content = new byte[Math.min(forwardedSnapshot.contentLength(), length)];
        forwardedSnapshot.getContent(content, 0, content.length);
        receiver.getForwarder().onSnapshot(peer, offer, decodeSnapshot(content));
      }
      default -> throw new FormatException("template " + header.templateId() + " is no request");
    }
  }

  private void dispatchReply(Peer peer, DirectBuffer buffer, int offset, int length) {
    switch (LogMessages.decodeTemplateId(header, buffer, offset, length)) {
      case AppendReplyDecoder.TEMPLATE_ID -> {
        appendReply.wrapAndApplyHeader(buffer, offset, header);
        long snapshotNumber =
            header.blockLength() > AppendReplyDecoder.snapshotNumberEncodingOffset()
                ? appendReply.snapshotNumber()
                : Replicator.UNKNOWN_SNAPSHOT_NUMBER;
        receiver.getLeader().onAppendReply(peer, appendReply, snapshotNumber);
      }
      case StatusReportDecoder.TEMPLATE_ID -> {
        statusReport.wrapAndApplyHeader(buffer, offset, header);
        receiver.onStatusReport(peer, statusReport.round(), decodeReport(peer, length));
      }
      case MarkerReplyDecoder.TEMPLATE_ID -> {
        markerReply.wrapAndApplyHeader(buffer, offset, header);
        receiver
            .getMarkerRequests()
            .onReply(markerReply.requestId(), markerReply.term(), markerReply.position());
      }
      case FlowReportDecoder.TEMPLATE_ID ->
          Objects.requireNonNull(peer.outbound)
              .onFlowReport(flowReport.wrapAndApplyHeader(buffer, offset, header));
      case VoteReplyDecoder.TEMPLATE_ID ->
          receiver
              .getElection()
              .onVoteReply(peer, voteReply.wrapAndApplyHeader(buffer, offset, header));
      case ProbeReplyDecoder.TEMPLATE_ID ->
          receiver
              .getLeader()
              .onProbeReply(peer, probeReply.wrapAndApplyHeader(buffer, offset, header));
      default -> throw new FormatException("template " + header.templateId() + " is no reply");
    }
  }

  private ReplicaReport decodeReport(Peer peer, int length) {
    byte[] configuration = new byte[Math.min(statusReport.configurationLength(), length)];
    statusReport.getConfiguration(configuration, 0, configuration.length);
    ReplicaFlagsDecoder flags = statusReport.flags();
    return new ReplicaReport(
        peer.name,
        statusReport.incarnation(),
        decodeEpoch(statusReport.epoch()),
        statusReport.logId(),
        statusReport.term(),
        new LogVersion(statusReport.lastTerm(), statusReport.endPosition()),
        ConfigurationCodec.decodeConfiguration(configuration),
        flags.loggedConfiguration(),
        List.of(statusReport.initialVoters().split(" ", -1)),
        new Fence(statusReport.fenceEpochId(), statusReport.fenceNumber()),
        statusReport.observedPosition(),
        flags.intact(),
        flags.leader(),
        flags.voter(),
        flags.stalled(),
        flags.lostCommit(),
        new StorageHealth(
            flags.historyComplete(),
            flags.spaceLow(),
            statusReport.damagedSegment(),
            decodeRetention(statusReport.retention())));
  }

  private RetentionReport decodeRetention(RetentionNumbersDecoder numbers) {
    return new RetentionReport(
        numbers.expiredNumber(),
        numbers.exportedNumber(),
        numbers.releasedNumber(),
        numbers.oldestNumber(),
        numbers.firstCompleteNumber(),
        numbers.firstIntactNumber(),
        numbers.firstDamagedNumber(),
        numbers.unavailableNumber(),
        header.blockLength() > StatusReportDecoder.expiredAgeNsEncodingOffset()
            ? statusReport.expiredAgeNs()
            : 0);
  }

  private static Snapshot decodeSnapshot(byte[] content) {
    Snapshot snapshot = Snapshot.decode(content);
    if (snapshot == null) {
      throw new FormatException("a received snapshot fails its checksum");
    }
    return snapshot;
  }

  private static ForwardOffer decodeOffer(OfferedLogDecoder offer) {
    return new ForwardOffer(
        offer.epochId(),
        new LogVersion(offer.sourceLastTerm(), offer.sourceEndPosition()),
        new LogVersion(offer.targetLastTerm(), offer.targetEndPosition()));
  }

  private static Epoch decodeEpoch(EpochStateDecoder epoch) {
    return new Epoch(epoch.id(), epoch.inheritedTerm(), epoch.isCommitted() != 0);
  }

  private final class PeerHandler implements ConnectionHandler {
    private final Peer peer;
    private final boolean isOutbound;

    PeerHandler(Peer peer, boolean isOutbound) {
      this.peer = peer;
      this.isOutbound = isOutbound;
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (peer.isRemoved) {
        return;
      }
      if (isOutbound) {
        dispatchReply(peer, buffer, offset, length);
      } else {
        dispatchRequest(peer, connection, buffer, offset, length);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (isOutbound) {
        LOGGER.info("The connection to {} closed: {}", peer.name, reason);
        peer.report = null;
        context.gate().removeReport(peer.name);
        receiver.getLeader().onDisconnected(peer);
      } else {
        if (connection.equals(peer.inbound)) {
          peer.inbound = null;
        }
        receiver.getFollower().onDisconnected(connection, reason);
      }
    }
  }
}
