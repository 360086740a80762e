package org.bilbrook.log.consensus;

import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.protocol.sbe.log.AppendEncoder;
import org.bilbrook.protocol.sbe.log.AppendReplyEncoder;
import org.bilbrook.protocol.sbe.log.InstallSnapshotEncoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.log.ProbeEncoder;
import org.bilbrook.protocol.sbe.log.ProbeReplyEncoder;
import org.bilbrook.protocol.sbe.log.ProbeResult;
import org.bilbrook.protocol.sbe.log.StatusReportEncoder;
import org.bilbrook.protocol.sbe.log.StatusRequestEncoder;
import org.bilbrook.protocol.sbe.log.TimeoutNowEncoder;
import org.bilbrook.protocol.sbe.log.VoteKind;
import org.bilbrook.protocol.sbe.log.VoteReplyEncoder;
import org.bilbrook.protocol.sbe.log.VoteRequestEncoder;
import org.bilbrook.protocol.sbe.log.VoteResult;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and sends consensus messages. A message for a null connection is dropped. A message that
 * does not fit the send queue closes the connection, so that the stream never has a hole.
 */
final class MessageWriter {
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final StatusRequestEncoder statusRequest = new StatusRequestEncoder();
  private final StatusReportEncoder statusReport = new StatusReportEncoder();
  private final VoteRequestEncoder voteRequest = new VoteRequestEncoder();
  private final VoteReplyEncoder voteReply = new VoteReplyEncoder();
  private final ProbeEncoder probe = new ProbeEncoder();
  private final ProbeReplyEncoder probeReply = new ProbeReplyEncoder();
  private final AppendEncoder append = new AppendEncoder();
  private final AppendReplyEncoder appendReply = new AppendReplyEncoder();
  private final InstallSnapshotEncoder installSnapshot = new InstallSnapshotEncoder();
  private final TimeoutNowEncoder timeoutNow = new TimeoutNowEncoder();

  void sendStatusRequest(@Nullable Connection connection, long round) {
    sendMessage(connection, statusRequest.wrapAndApplyHeader(buffer, 0, header).round(round));
  }

  void sendStatusReport(Connection connection, long round, ReplicaReport report) {
    statusReport
        .wrapAndApplyHeader(buffer, 0, header)
        .round(round)
        .incarnation(report.incarnation())
        .term(report.term())
        .lastTerm(report.version().lastTerm())
        .endPosition(report.version().endPosition())
        .observedPosition(report.observedPosition())
        .damagedSegment(report.storage().damagedSegmentNumber())
        .flags()
        .clear()
        .intact(report.isIntact())
        .leader(report.isLeader())
        .voter(report.isVoter())
        .historyComplete(report.storage().isHistoryComplete())
        .spaceLow(report.storage().isSpaceLow());
    sendMessage(connection, statusReport);
  }

  void sendVoteRequest(
      @Nullable Connection connection, VoteKind kind, long term, LogVersion version) {
    voteRequest
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .lastTerm(version.lastTerm())
        .endPosition(version.endPosition())
        .kind(kind);
    sendMessage(connection, voteRequest);
  }

  void sendVoteReply(
      @Nullable Connection connection,
      VoteKind kind,
      long term,
      long requestTerm,
      boolean isGranted) {
    voteReply
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .requestTerm(requestTerm)
        .kind(kind)
        .result(isGranted ? VoteResult.GRANTED : VoteResult.REJECTED);
    sendMessage(connection, voteReply);
  }

  void sendProbe(
      Connection connection, long term, LogTail tail, long incarnation, long admissionPosition) {
    List<LogVersion> termEnds = tail.listTermEnds();
    ProbeEncoder.TermEndsEncoder group =
        probe
            .wrapAndApplyHeader(buffer, 0, header)
            .term(term)
            .logId(tail.getLogId())
            .firstBoundary(tail.getFirstBoundary())
            .admittedIncarnation(incarnation)
            .admissionPosition(admissionPosition)
            .termEndsCount(termEnds.size());
    for (LogVersion termEnd : termEnds) {
      group.next().term(termEnd.lastTerm()).endPosition(termEnd.endPosition());
    }
    sendMessage(connection, probe);
  }

  void sendProbeReply(
      Connection connection, long term, ProbeResult result, long incarnation, long endPosition) {
    probeReply
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .incarnation(incarnation)
        .endPosition(endPosition)
        .result(result);
    sendMessage(connection, probeReply);
  }

  void sendAppend(
      Connection connection,
      long term,
      long commitPosition,
      DirectBuffer records,
      int offset,
      int length) {
    append.wrapAndApplyHeader(buffer, 0, header).term(term).commitPosition(commitPosition);
    flushOrClose(connection, connection.send(buffer, 0, append.limit(), records, offset, length));
  }

  void sendAppendReply(Connection connection, long term, long durablePosition, long limit) {
    appendReply
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .durablePosition(durablePosition)
        .limitPosition(limit);
    sendMessage(connection, appendReply);
  }

  void sendInstallSnapshot(Connection connection, long term, byte[] content) {
    installSnapshot.wrapAndApplyHeader(buffer, 0, header).term(term);
    sendMessage(connection, installSnapshot.putContent(content, 0, content.length));
  }

  void sendTimeoutNow(@Nullable Connection connection, long term) {
    sendMessage(connection, timeoutNow.wrapAndApplyHeader(buffer, 0, header).term(term));
  }

  private void sendMessage(@Nullable Connection connection, MessageEncoderFlyweight message) {
    if (connection != null) {
      int length = MessageHeaderEncoder.ENCODED_LENGTH + message.encodedLength();
      flushOrClose(connection, connection.send(buffer, 0, length));
    }
  }

  private static void flushOrClose(Connection connection, boolean isQueued) {
    if (isQueued) {
      connection.flush();
    } else {
      connection.close("the send queue is full");
    }
  }
}
