package org.bilbrook.server.replica.session;

import java.util.Map;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LimitedGatewaysEncoder;
import org.bilbrook.protocol.sbe.sequencer.LogonAcceptedEncoder;
import org.bilbrook.protocol.sbe.sequencer.MarketFitUpdateEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomesEncoder;
import org.bilbrook.protocol.sbe.sequencer.ReplicaHeartbeatEncoder;
import org.bilbrook.protocol.sbe.sequencer.SessionClosedEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceAcceptedEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceStatusEncoder;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;

/** Encodes a replica's messages to one source. A source that stops reading is disconnected. */
public final class SourceLink {
  public static final int UNKNOWN_SOURCE_ID = -1;
  public static final long STATUS_INTERVAL_NS = 10_000_000;

  private static final int OUTCOMES_HEADER_LENGTH =
      MessageHeaderEncoder.ENCODED_LENGTH + OutcomesEncoder.BLOCK_LENGTH;
  private static final int OUTCOMES_FLUSH_LENGTH = 512 * 1024;
  private static final int MAX_QUEUED_BYTES = 64 * 1024 * 1024;

  private final Connection connection;
  private final MarketClock marketClock;
  private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer outcomes = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final OutcomesEncoder outcomesEncoder = new OutcomesEncoder();
  private final SourceStatusEncoder statusEncoder = new SourceStatusEncoder();
  private int sourceId = UNKNOWN_SOURCE_ID;
  private int outcomesLength = OUTCOMES_HEADER_LENGTH;
  private long resolvedFragmentNumber;
  private long sentFragmentNumber;
  private long commitIndex;
  private long horizonNs;
  private long commitDelayNs;
  private boolean isSpaceExhausted;
  private boolean isReadEnabled = true;
  private boolean acceptsLogons = true;
  private boolean isDraining;
  private boolean isCutOff;
  private boolean isClockDoubtful;
  private int unansweredStatusCount;
  private long roundTripNs;
  private double utilization;
  private int requiredFrameIntervalNs;

  public SourceLink(Connection connection, MarketClock marketClock) {
    this.connection = connection;
    this.marketClock = marketClock;
    connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
  }

  public Connection getConnection() {
    return connection;
  }

  public boolean isReadEnabled() {
    return isReadEnabled;
  }

  void setReadEnabled(boolean isEnabled) {
    isReadEnabled = isEnabled;
    connection.setReadEnabled(isEnabled);
  }

  public int getSourceId() {
    return sourceId;
  }

  public void setSourceId(int sourceId) {
    this.sourceId = sourceId;
  }

  boolean isDraining() {
    return isDraining;
  }

  public void setDraining(boolean isDraining) {
    this.isDraining = isDraining;
  }

  boolean isCutOff() {
    return isCutOff;
  }

  boolean acceptsLogons() {
    return acceptsLogons;
  }

  boolean isClockDoubtful() {
    return isClockDoubtful;
  }

  /** Returns the last round trip, or the age of the oldest unanswered status if that is longer. */
  long getRoundTripNs() {
    return Math.max(roundTripNs, (unansweredStatusCount - 1) * STATUS_INTERVAL_NS);
  }

  double getUtilization() {
    return utilization;
  }

  int getRequiredFrameIntervalNs() {
    return requiredFrameIntervalNs;
  }

  void sendStatus(
      long nowNs,
      long positionNs,
      int frameIntervalNs,
      long meanReadLength,
      boolean mustEvacuate,
      IntArrayList displacedGatewayIds) {
    var gateways =
        statusEncoder
            .wrapAndApplyHeader(message, 0, header)
            .leaderTimeNs(nowNs)
            .positionNs(positionNs)
            .frameIntervalNs(frameIntervalNs)
            .commitDelayNs(commitDelayNs)
            .meanReadLength(meanReadLength)
            .isSpaceExhausted(isSpaceExhausted ? Flag.YES : Flag.NO)
            .mustEvacuate(mustEvacuate ? Flag.YES : Flag.NO)
            .displacedGatewaysCount(displacedGatewayIds.size());
    for (int index = 0; index < displacedGatewayIds.size(); index++) {
      gateways.next().gatewayId(displacedGatewayIds.getInt(index));
    }
    sendMessage(message, statusEncoder.limit());
    unansweredStatusCount++;
  }

  /** Sets the next status's time from a slot's closure to its commit, without a queue. */
  public void setCommitDelayNs(long delayNs) {
    commitDelayNs = delayNs;
  }

  /** Sets whether the next status stops the source's publishers. */
  public void setSpaceExhausted(boolean isExhausted) {
    isSpaceExhausted = isExhausted;
  }

  public void onReport(SourceReportDecoder report, long nowNs) {
    unansweredStatusCount--;
    acceptsLogons = report.acceptsLogons() == Flag.YES;
    isCutOff = report.isCutOff() == Flag.YES;
    utilization = report.utilization();
    requiredFrameIntervalNs = report.requiredFrameIntervalNs();
    roundTripNs = nowNs - report.echoNs();
    isClockDoubtful = report.isClockDoubtful() == Flag.YES;
  }

  public void sendHeartbeat(long leaderTerm, long epoch) {
    var encoder = new ReplicaHeartbeatEncoder().wrapAndApplyHeader(message, 0, header);
    sendMessage(message, encoder.leaderTerm(leaderTerm).epoch(epoch).limit());
  }

  void sendSourceAccepted(long term, Map<Long, Integer> gatewayIdsBySession) {
    var encoder = new SourceAcceptedEncoder().wrapAndApplyHeader(message, 0, header).term(term);
    var group = encoder.sessionsCount(gatewayIdsBySession.size());
    gatewayIdsBySession.forEach(
        (sessionId, gatewayId) -> group.next().gatewayId(gatewayId).sessionId(sessionId));
    sendMessage(message, encoder.limit());
    resolvedFragmentNumber = 0;
    sentFragmentNumber = 0;
    unansweredStatusCount = 0;
  }

  void sendLogonAccepted(
      int gatewayId,
      long sessionId,
      long nextGatewaySequence,
      long firstUnconfirmedSequence,
      long closedThroughNs,
      long backlogStartNs,
      long holdNs,
      boolean canSkip,
      OrderAllowance allowance,
      byte[] summary) {
    flushOutcomes();
    var encoder =
        new LogonAcceptedEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(gatewayId)
            .sessionId(sessionId)
            .nextGatewaySequence(nextGatewaySequence)
            .firstUnconfirmedGatewaySequence(firstUnconfirmedSequence)
            .closedThroughNs(closedThroughNs)
            .holdNs(holdNs)
            .backlogStartNs(backlogStartNs)
            .canSkip(canSkip ? Flag.YES : Flag.NO)
            .allowanceSequenceLimit(allowance.sequenceLimit())
            .allowanceTimeNs(allowance.timeNs())
            .putSummary(summary, 0, summary.length);
    sendMessage(message, encoder.limit());
  }

  void sendSessionClosed(int gatewayId, long sessionId, CloseReason reason) {
    var encoder = new SessionClosedEncoder().wrapAndApplyHeader(message, 0, header);
    sendMessage(message, encoder.gatewayId(gatewayId).sessionId(sessionId).reason(reason).limit());
  }

  void sendLimitedGateways(byte[] gatewayIds) {
    var encoder = new LimitedGatewaysEncoder().wrapAndApplyHeader(message, 0, header);
    sendMessage(message, encoder.putGatewayIds(gatewayIds, 0, gatewayIds.length).limit());
  }

  public void sendFit(byte[] fit, OptionalLong marketSlewNs) {
    var encoder = new MarketFitUpdateEncoder().wrapAndApplyHeader(message, 0, header);
    encoder.marketSlewNs(marketSlewNs.orElse(MarketFitUpdateEncoder.marketSlewNsNullValue()));
    sendMessage(message, encoder.putFit(fit, 0, fit.length).limit());
  }

  /** Sets the progress that the next outcomes message reports. */
  public void setProgress(long resolvedFragmentNumber, long commitIndex, long horizonNs) {
    this.horizonNs = horizonNs;
    this.resolvedFragmentNumber = resolvedFragmentNumber;
    this.commitIndex = commitIndex;
  }

  void addOutcomeBlock(byte[] blocks, int offset, int length) {
    outcomes.checkLimit(outcomesLength + length);
    System.arraycopy(blocks, offset, outcomes.byteArray(), outcomesLength, length);
    outcomesLength += length;
    if (outcomesLength >= OUTCOMES_FLUSH_LENGTH) {
      flushOutcomes();
    }
  }

  void flushOutcomes() {
    if (outcomesLength > OUTCOMES_HEADER_LENGTH || resolvedFragmentNumber > sentFragmentNumber) {
      outcomesEncoder
          .wrapAndApplyHeader(outcomes, 0, header)
          .resolvedFragmentNumber(resolvedFragmentNumber)
          .commitIndex(commitIndex)
          // Without the bound, which can have widened since these outcomes were released.
          .sendTimeNs(marketClock.getTimeNs())
          .horizonNs(horizonNs);
      sendMessage(outcomes, outcomesLength);
      outcomesLength = OUTCOMES_HEADER_LENGTH;
      sentFragmentNumber = resolvedFragmentNumber;
    }
  }

  private void sendMessage(DirectBuffer buffer, int length) {
    if (!connection.send(buffer, 0, length) && !connection.isClosed()) {
      connection.close("the send queue to source " + sourceId + " is full");
    }
  }
}
