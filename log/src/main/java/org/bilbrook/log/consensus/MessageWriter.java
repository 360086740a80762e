package org.bilbrook.log.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.ConfigurationCodec;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.protocol.sbe.log.AdoptSnapshotEncoder;
import org.bilbrook.protocol.sbe.log.AppendEncoder;
import org.bilbrook.protocol.sbe.log.AppendReplyEncoder;
import org.bilbrook.protocol.sbe.log.CancelTransferEncoder;
import org.bilbrook.protocol.sbe.log.EpochStateEncoder;
import org.bilbrook.protocol.sbe.log.ForwardRequestEncoder;
import org.bilbrook.protocol.sbe.log.ForwardedRecordsEncoder;
import org.bilbrook.protocol.sbe.log.ForwardedSnapshotEncoder;
import org.bilbrook.protocol.sbe.log.InstallSnapshotEncoder;
import org.bilbrook.protocol.sbe.log.MarkerReplyEncoder;
import org.bilbrook.protocol.sbe.log.MarkerRequestEncoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.log.OfferedLogEncoder;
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
  private final AdoptSnapshotEncoder adoptSnapshot = new AdoptSnapshotEncoder();
  private final TimeoutNowEncoder timeoutNow = new TimeoutNowEncoder();
  private final CancelTransferEncoder cancelTransfer = new CancelTransferEncoder();
  private final ForwardRequestEncoder forwardRequest = new ForwardRequestEncoder();
  private final ForwardedRecordsEncoder forwardedRecords = new ForwardedRecordsEncoder();
  private final ForwardedSnapshotEncoder forwardedSnapshot = new ForwardedSnapshotEncoder();
  private final MarkerRequestEncoder markerRequest = new MarkerRequestEncoder();
  private final MarkerReplyEncoder markerReply = new MarkerReplyEncoder();

  void sendStatusRequest(@Nullable StripedSender stream, long round) {
    sendRequest(stream, statusRequest.wrapAndApplyHeader(buffer, 0, header).round(round));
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
        .logId(report.logId())
        .fenceEpochId(report.fence().epochId())
        .fenceNumber(report.fence().minimumNumber())
        .flags()
        .clear()
        .intact(report.isIntact())
        .leader(report.isLeader())
        .voter(report.isVoter())
        .stalled(report.isStalled())
        .loggedConfiguration(report.hasLoggedConfiguration())
        .lostCommit(report.hasLostCommit())
        .historyComplete(report.storage().isHistoryComplete())
        .spaceLow(report.storage().isSpaceLow());
    encodeEpoch(statusReport.epoch(), report.epoch());
    RetentionReport retention = report.storage().retention();
    statusReport
        .retention()
        .expiredNumber(retention.expiredNumber())
        .exportedNumber(retention.exportedNumber())
        .releasedNumber(retention.releasedNumber())
        .oldestNumber(retention.oldestNumber())
        .firstCompleteNumber(retention.firstCompleteNumber())
        .firstIntactNumber(retention.firstIntactNumber())
        .firstDamagedNumber(retention.firstDamagedNumber())
        .unavailableNumber(retention.unavailableNumber());
    statusReport.expiredAgeNs(retention.expiredAgeNs());
    byte[] configuration = ConfigurationCodec.encodeConfiguration(report.configuration());
    statusReport
        .putConfiguration(configuration, 0, configuration.length)
        .initialVoters(String.join(" ", report.initialVoterNames()));
    sendReply(connection, statusReport);
  }

  void sendVoteRequest(
      @Nullable StripedSender stream, VoteKind kind, long epochId, long term, LogVersion version) {
    voteRequest
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .lastTerm(version.lastTerm())
        .endPosition(version.endPosition())
        .kind(kind)
        .epochId(epochId);
    sendRequest(stream, voteRequest);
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
    sendReply(connection, voteReply);
  }

  void sendProbe(
      StripedSender stream,
      Epoch epoch,
      long term,
      LogTail tail,
      long incarnation,
      long admissionPosition) {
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
    encodeEpoch(probe.epoch(), epoch);
    sendRequest(stream, probe);
  }

  void sendProbeReply(
      Connection connection, long term, ProbeResult result, long incarnation, long endPosition) {
    probeReply
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .incarnation(incarnation)
        .endPosition(endPosition)
        .result(result);
    sendReply(connection, probeReply);
  }

  void sendAppend(StripedSender stream, long term, long commitPosition, RecordRange records) {
    append.wrapAndApplyHeader(buffer, 0, header).term(term).commitPosition(commitPosition);
    sendRecords(stream, append, records);
  }

  void sendAppendReply(
      Connection connection, long term, long durablePosition, long limit, long snapshotNumber) {
    appendReply
        .wrapAndApplyHeader(buffer, 0, header)
        .term(term)
        .durablePosition(durablePosition)
        .limitPosition(limit)
        .snapshotNumber(snapshotNumber);
    sendReply(connection, appendReply);
  }

  void sendInstallSnapshot(StripedSender stream, long term, byte[] content) {
    installSnapshot.wrapAndApplyHeader(buffer, 0, header).term(term);
    sendWithContent(stream, installSnapshot, content);
  }

  void sendAdoptSnapshot(StripedSender stream, long term, long commitPosition, byte[] content) {
    adoptSnapshot.wrapAndApplyHeader(buffer, 0, header).term(term).commitPosition(commitPosition);
    sendWithContent(stream, adoptSnapshot, content);
  }

  void sendTimeoutNow(@Nullable StripedSender stream, long term) {
    sendRequest(stream, timeoutNow.wrapAndApplyHeader(buffer, 0, header).term(term));
  }

  void sendCancelTransfer(@Nullable StripedSender stream, long term) {
    sendRequest(stream, cancelTransfer.wrapAndApplyHeader(buffer, 0, header).term(term));
  }

  void sendForwardRequest(@Nullable StripedSender stream, long epochId, LogTail tail) {
    List<LogVersion> termEnds = tail.listTermEnds();
    ForwardRequestEncoder.TermEndsEncoder group =
        forwardRequest
            .wrapAndApplyHeader(buffer, 0, header)
            .epochId(epochId)
            .limitPosition(tail.getLimit())
            .termEndsCount(termEnds.size());
    for (LogVersion termEnd : termEnds) {
      group.next().term(termEnd.lastTerm()).endPosition(termEnd.endPosition());
    }
    sendRequest(stream, forwardRequest);
  }

  void sendForwardedRecords(
      StripedSender stream,
      ForwardOffer offer,
      long boundary,
      long commitPosition,
      RecordRange records) {
    forwardedRecords
        .wrapAndApplyHeader(buffer, 0, header)
        .boundary(boundary)
        .commitPosition(commitPosition);
    encodeOffer(forwardedRecords.offer(), offer);
    sendRecords(stream, forwardedRecords, records);
  }

  void sendForwardedSnapshot(StripedSender stream, ForwardOffer offer, byte[] content) {
    encodeOffer(forwardedSnapshot.wrapAndApplyHeader(buffer, 0, header).offer(), offer);
    sendWithContent(stream, forwardedSnapshot, content);
  }

  void sendMarkerRequest(@Nullable StripedSender stream, long requestId) {
    sendRequest(stream, markerRequest.wrapAndApplyHeader(buffer, 0, header).requestId(requestId));
  }

  void sendMarkerReply(Connection connection, long requestId, long term, long position) {
    markerReply
        .wrapAndApplyHeader(buffer, 0, header)
        .requestId(requestId)
        .term(term)
        .position(position);
    sendReply(connection, markerReply);
  }

  private void sendRecords(
      StripedSender stream, MessageEncoderFlyweight message, RecordRange records) {
    stream.sendMessage(
        buffer, message.limit(), records.getBuffer(), records.getOffset(), records.getLength());
  }

  private void sendRequest(@Nullable StripedSender stream, MessageEncoderFlyweight message) {
    if (stream != null) {
      stream.sendMessage(buffer, 0, buffer, 0, message.limit());
    }
  }

  /** Sends {@code content} as the last field of {@code message}, without growing the buffer. */
  private void sendWithContent(
      StripedSender stream, MessageEncoderFlyweight message, byte[] content) {
    buffer.putInt(message.limit(), content.length, LITTLE_ENDIAN);
    stream.sendMessage(
        buffer, message.limit() + Integer.BYTES, new UnsafeBuffer(content), 0, content.length);
  }

  private void sendReply(@Nullable Connection connection, MessageEncoderFlyweight message) {
    if (connection == null) {
      return;
    }
    if (connection.send(buffer, 0, message.limit())) {
      connection.flush();
    } else {
      connection.close("the send queue is full");
    }
  }

  private static void encodeOffer(OfferedLogEncoder encoder, ForwardOffer offer) {
    encoder
        .epochId(offer.epochId())
        .sourceLastTerm(offer.sourceVersion().lastTerm())
        .sourceEndPosition(offer.sourceVersion().endPosition())
        .targetLastTerm(offer.targetVersion().lastTerm())
        .targetEndPosition(offer.targetVersion().endPosition());
  }

  private static void encodeEpoch(EpochStateEncoder encoder, Epoch epoch) {
    encoder
        .id(epoch.id())
        .inheritedTerm(epoch.inheritedTerm())
        .isCommitted((short) (epoch.isCommitted() ? 1 : 0));
  }
}
