package org.bilbrook.server.ingress;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.OutcomeRequestDecoder;
import org.bilbrook.transport.DatagramHandler;
import org.bilbrook.transport.DatagramSender;

/**
 * Joins a session's frames from its stream and from datagrams into one sequence without gaps or
 * repeats. The stream repairs every loss. See journal/datagram-frames.md.
 */
final class FrameReceiver implements DatagramHandler {
  /** A frame below this length is mostly overhead, and counts towards the frame rate limit. */
  private static final int SHORT_FRAME_LENGTH = 4096;

  /**
   * A single loss shows as a gap at the next datagram. A shorter timeout would fire for all
   * gateways of a host at each of its stalls, and their resends would prolong the stall.
   */
  private static final int OVERDUE_TIME_IN_SLACKS = 3;

  private final Frame frame = new Frame();
  private final UnsafeBuffer datagram =
      new UnsafeBuffer(new byte[DatagramSender.MAX_DATAGRAM_LENGTH]);
  private final SessionTable sessions;
  private final FrameProcessor processor;
  private final OutcomeQueries outcomeQueries;
  private final FramePacer pacer;
  private final ReplyWriter replies;
  private final IngressMonitor monitor;
  private final long slackNs;
  private long drainTimeNs;

  FrameReceiver(
      SessionTable sessions,
      FrameProcessor processor,
      OutcomeQueries outcomeQueries,
      FramePacer pacer,
      ReplyWriter replies,
      IngressMonitor monitor,
      long slackNs) {
    this.sessions = sessions;
    this.processor = processor;
    this.outcomeQueries = outcomeQueries;
    this.pacer = pacer;
    this.replies = replies;
    this.monitor = monitor;
    this.slackNs = slackNs;
  }

  void onStreamMessage(
      GatewaySession session, DirectBuffer buffer, int offset, int length, long nowNs) {
    if (length < SHORT_FRAME_LENGTH && !admitShortFrame(session, nowNs)) {
      return;
    }
    try {
      if (!session.isEstablished) {
        throw new FormatException("a message arrived before LogonAccepted was sent");
      }
      int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
      if (templateId == OutcomeRequestDecoder.TEMPLATE_ID) {
        outcomeQueries.onRequest(session, buffer, offset, length, nowNs);
        return;
      }

      frame.decode(buffer, offset, length, session.isPublisher());
      if (session.canSkip) {
        sessions.switchStream(session, frame.firstGatewaySequence, nowNs);
      }
      session.pace.isUsingDatagrams = false;
      if (session.datagrams != null) {
        session.datagrams.resetBaseDelay(frame.probe.getMonotonicNs(), nowNs);
      }
      processor.processFrame(session, frame, nowNs);
    } catch (FormatException e) {
      sessions.disconnect(
          session, DisconnectCode.PROTOCOL_ERROR, String.valueOf(e.getMessage()), nowNs);
    }
  }

  @Override
  public void onDatagram(DirectBuffer buffer, int length, long nowNs) {
    int gatewayId = DatagramCipher.readGatewayId(buffer, length);
    GatewaySession session =
        gatewayId == DatagramCipher.INVALID ? null : sessions.findEstablished(gatewayId);
    if (session == null || session.datagrams == null || length > datagram.capacity()) {
      return;
    }
    datagram.putBytes(0, buffer, 0, length);
    int messageLength = session.datagrams.acceptDatagram(datagram, length);
    if (messageLength == DatagramCipher.INVALID || !admitShortFrame(session, nowNs)) {
      return;
    }
    if (messageLength == 0) {
      session.datagrams.isExpected = true;
      replies.sendReply(session, nowNs);
      return;
    }
    // The time since the last poll may have been spent in this worker's socket.
    long toleranceNs = slackNs / 2 + (nowNs - drainTimeNs);
    if (messageLength == DatagramCipher.SAMPLE_LENGTH) {
      long sendTimeNs = datagram.getLong(DatagramCipher.HEADER_LENGTH, LITTLE_ENDIAN);
      session.datagrams.checkDelay(sendTimeNs, nowNs, toleranceNs);
      return;
    }
    try {
      frame.decode(datagram, DatagramCipher.HEADER_LENGTH, messageLength, session.isPublisher());
      if (session.datagrams.checkDelay(frame.probe.getMonotonicNs(), nowNs, toleranceNs)) {
        requestStream(session);
      }
      // The first frame on the stream fixes where a moved session starts.
      if (session.canSkip || frame.firstGatewaySequence > session.nextGatewaySequence) {
        requestStream(session);
      } else {
        monitor.recordDatagram();
        session.pace.isUsingDatagrams = true;
        processor.processFrame(session, frame, nowNs);
      }
    } catch (FormatException e) {
      sessions.disconnect(
          session, DisconnectCode.PROTOCOL_ERROR, String.valueOf(e.getMessage()), nowNs);
    }
  }

  /** Records that every datagram that arrived before {@code timeNs} has been processed. */
  void setDrainTimeNs(long timeNs) {
    drainTimeNs = timeNs;
  }

  /** Returns whether any gateway may send its frames as datagrams. */
  boolean isAnyDatagramExpected() {
    List<GatewaySession> openSessions = sessions.getSessions();
    for (int index = 0; index < openSessions.size(); index++) {
      SessionDatagrams datagrams = openSessions.get(index).datagrams;
      if (datagrams != null && datagrams.isExpected) {
        return true;
      }
    }
    return false;
  }

  /** Asks for the stream where a datagram is overdue, before the wait for its gateway ends. */
  void repairOverdueFrames() {
    List<GatewaySession> openSessions = sessions.getSessions();
    for (int index = 0; index < openSessions.size(); index++) {
      GatewaySession session = openSessions.get(index);
      long timeoutNs =
          pacer.computeDatagramTimeoutNs(session.pace) + OVERDUE_TIME_IN_SLACKS * slackNs;
      if (drainTimeNs - session.lastFrameTimeNs > timeoutNs) {
        requestStream(session);
      }
    }
  }

  private void requestStream(GatewaySession session) {
    if (session.datagrams != null && session.datagrams.isExpected) {
      session.datagrams.isExpected = false;
      monitor.recordStreamRequest();
      replies.sendUseStream(session.connection);
    }
  }

  private boolean admitShortFrame(GatewaySession session, long nowNs) {
    if (session.limits.shortFrames.tryTakeToken(nowNs)) {
      return true;
    }
    String reason =
        "more than " + GatewayLimits.MAX_SHORT_FRAMES_PER_SECOND + " short frames a second";
    sessions.disconnect(session, DisconnectCode.THROTTLED, reason, nowNs);
    return false;
  }
}
