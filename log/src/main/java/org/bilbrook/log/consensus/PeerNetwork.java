package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogMessages;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.AppendDecoder;
import org.bilbrook.protocol.sbe.log.AppendReplyDecoder;
import org.bilbrook.protocol.sbe.log.InstallSnapshotDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.ProbeDecoder;
import org.bilbrook.protocol.sbe.log.ProbeReplyDecoder;
import org.bilbrook.protocol.sbe.log.ReplicaFlagsDecoder;
import org.bilbrook.protocol.sbe.log.StatusReportDecoder;
import org.bilbrook.protocol.sbe.log.StatusRequestDecoder;
import org.bilbrook.protocol.sbe.log.TimeoutNowDecoder;
import org.bilbrook.protocol.sbe.log.VoteReplyDecoder;
import org.bilbrook.protocol.sbe.log.VoteRequestDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection to and one from each peer, and decodes their messages. */
final class PeerNetwork {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

  /** Bounds a snapshot, the largest message. */
  private static final int MAX_MESSAGE_LENGTH = 256 << 20;

  private static final int IDLE_TIMEOUT_FACTOR = 10;

  /** Receives the decoded events. */
  interface Receiver {
    Election getElection();

    Leader getLeader();

    Follower getFollower();

    void onStatusRequest(Connection connection, long round);

    void onStatusReport(Peer peer, long round, ReplicaReport report);
  }

  private final Receiver receiver;
  private final List<Peer> peers;
  private final ReconnectingLink[] links;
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
  private final TimeoutNowDecoder timeoutNow = new TimeoutNowDecoder();
  private @Nullable IllegalStateException failure;

  PeerNetwork(
      Network network,
      LogMembership membership,
      List<Peer> peers,
      long electionTimeoutNs,
      Receiver receiver) {
    this.receiver = receiver;
    this.peers = peers;
    links = new ReconnectingLink[peers.size()];
    for (Peer peer : peers) {
      var link =
          new ReconnectingLink(
              network,
              membership.getPeers().get(peer.index).logAddress(),
              membership.clientSecurity().apply(peer.name),
              new PeerHandler(peer, true));
      link.setIdleTimeoutNs(IDLE_TIMEOUT_FACTOR * electionTimeoutNs);
      link.setConnectTimeoutNs(IDLE_TIMEOUT_FACTOR * electionTimeoutNs);
      links[peer.index] = link;
    }
    network.listen(
        membership.getLocalMember().logAddress(), membership.serverSecurity(), this::acceptPeer);
  }

  int doWork() {
    if (failure != null) {
      throw failure;
    }
    int workCount = 0;
    for (ReconnectingLink link : links) {
      workCount += link.doWork();
    }
    return workCount;
  }

  private ConnectionHandler acceptPeer(Connection connection) {
    for (Peer peer : peers) {
      if (peer.name.equals(connection.getPeerName())) {
        return new PeerHandler(peer, false);
      }
    }
    connection.close("'" + connection.getPeerName() + "' is not a replica");
    return (source, buffer, offset, length, receiveTimeNs) -> {};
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
              connection, statusRequest.wrapAndApplyHeader(buffer, offset, header).round());
      case VoteRequestDecoder.TEMPLATE_ID -> {
        voteRequest.wrapAndApplyHeader(buffer, offset, header);
        var version = new LogVersion(voteRequest.lastTerm(), voteRequest.endPosition());
        receiver.getElection().onVoteRequest(peer, voteRequest.kind(), voteRequest.term(), version);
      }
      case ProbeDecoder.TEMPLATE_ID -> {
        probe.wrapAndApplyHeader(buffer, offset, header);
        var termEnds = new ArrayList<LogVersion>();
        for (ProbeDecoder.TermEndsDecoder termEnd : probe.termEnds()) {
          termEnds.add(new LogVersion(termEnd.term(), termEnd.endPosition()));
        }
        receiver.getFollower().onProbe(peer, connection, probe, termEnds);
      }
      case InstallSnapshotDecoder.TEMPLATE_ID -> {
        installSnapshot.wrapAndApplyHeader(buffer, offset, header);
        byte[] content = new byte[Math.min(installSnapshot.contentLength(), length)];
        installSnapshot.getContent(content, 0, content.length);
        receiver.getFollower().onInstallSnapshot(connection, installSnapshot.term(), content);
      }
      case TimeoutNowDecoder.TEMPLATE_ID ->
          receiver
              .getElection()
              .onTimeoutNow(timeoutNow.wrapAndApplyHeader(buffer, offset, header).term());
      default -> throw new FormatException("template " + header.templateId() + " is no request");
    }
  }

  private void dispatchReply(Peer peer, DirectBuffer buffer, int offset, int length) {
    switch (LogMessages.decodeTemplateId(header, buffer, offset, length)) {
      case AppendReplyDecoder.TEMPLATE_ID ->
          receiver
              .getLeader()
              .onAppendReply(peer, appendReply.wrapAndApplyHeader(buffer, offset, header));
      case StatusReportDecoder.TEMPLATE_ID -> {
        statusReport.wrapAndApplyHeader(buffer, offset, header);
        receiver.onStatusReport(peer, statusReport.round(), decodeReport());
      }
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

  private ReplicaReport decodeReport() {
    ReplicaFlagsDecoder flags = statusReport.flags();
    return new ReplicaReport(
        statusReport.incarnation(),
        statusReport.term(),
        new LogVersion(statusReport.lastTerm(), statusReport.endPosition()),
        statusReport.observedPosition(),
        flags.intact(),
        flags.leader(),
        flags.voter(),
        new StorageHealth(
            flags.historyComplete(), flags.spaceLow(), statusReport.damagedSegment()));
  }

  private final class PeerHandler implements ConnectionHandler {
    private final Peer peer;
    private final boolean isOutbound;

    PeerHandler(Peer peer, boolean isOutbound) {
      this.peer = peer;
      this.isOutbound = isOutbound;
    }

    @Override
    public void onConnected(Connection connection) {
      connection.setMaxMessageLength(MAX_MESSAGE_LENGTH);
      connection.setMaxQueuedBytes(MAX_MESSAGE_LENGTH);
      if (isOutbound) {
        peer.outbound = connection;
      } else {
        if (peer.inbound != null) {
          peer.inbound.close("replaced by a newer connection");
        }
        peer.inbound = connection;
      }
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      try {
        if (isOutbound) {
          dispatchReply(peer, buffer, offset, length);
        } else {
          dispatchRequest(peer, connection, buffer, offset, length);
        }
      } catch (IllegalStateException e) {
        // A broken invariant must end the replica, not just this connection.
        failure = e;
        connection.close("the replica has failed");
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (isOutbound) {
        LOGGER.info("The connection to {} closed: {}", peer.name, reason);
        peer.outbound = null;
        peer.report = null;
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
