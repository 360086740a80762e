package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.ClockSummaryReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.ConfirmationsEncoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LimitedGatewaysDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestEncoder;
import org.bilbrook.protocol.sbe.sequencer.MarketFitUpdateDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomesDecoder;
import org.bilbrook.protocol.sbe.sequencer.SessionClosedDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceAcceptedDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceHeartbeatEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceStatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/** The source side of the sequencer protocol, driven step by step by a test. */
final class ScriptedSource implements ConnectionHandler {
  record OrderId(int gatewayId, long gatewaySequence) {}

  /** An acknowledgement, or a refusal with {@code sequence} 0. */
  record Outcome(long sequence, int declaredBoundNs, RefusalReason refusalReason) {}

  record RateLimit(long maxOrdersPerSecond, int firmGatewayCount) {}

  final Map<OrderId, Outcome> outcomes = new HashMap<>();
  final Map<OrderId, RateLimit> rateLimitsByRefusal = new HashMap<>();
  final Map<Long, Long> nextSequencesBySession = new HashMap<>();
  final Map<Long, CloseReason> closeReasonsBySession = new HashMap<>();
  final TreeMap<Long, byte[]> retainedFragments = new TreeMap<>();
  boolean isPublisher = true;
  boolean cancelsOnDisconnect;
  boolean hasReceivedFit;
  long correctionNs = 7;
  int maxLatenessNs = 500_000;
  long lastHandoverFragmentNumber;
  private final Map<Integer, Long> sessionIds = new HashMap<>();
  private final Map<Integer, Long> nextSequences = new HashMap<>();
  private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer fragmentBuffer = new ExpandableArrayBuffer();
  private final FragmentWriter fragment = new FragmentWriter().startFragment(fragmentBuffer, 0);
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final Network network;
  private final int sourceId;
  private Connection connection;
  private long fragmentNumber;
  BitSet limitedGatewayIds = new BitSet();
  private long confirmedSequence;
  private boolean isAccepted;

  ScriptedSource(Network network, int sourceId) {
    this.network = network;
    this.sourceId = sourceId;
  }

  void resume(InetSocketAddress address, long term) {
    isAccepted = false;
    connection = network.connect(address, Security.PLAIN, this);
    var heartbeat = new SourceHeartbeatEncoder().wrapAndApplyHeader(message, 0, header);
    connection.send(
        message,
        0,
        heartbeat.sourceId(sourceId).observedCommitIndex(0).isDraining(Flag.NO).limit());
    var resume = new SourceResumeEncoder().wrapAndApplyHeader(message, 0, header);
    resume
        .term(term)
        .incarnation(1)
        .observedHorizonNs(0)
        .lastHandoverFragmentNumber(lastHandoverFragmentNumber);
    connection.send(message, 0, resume.limit());
  }

  /** Reports a commit that the ingress stored before its start; epoch 0 reports none. */
  void reportObservedCommit(long epoch, long index) {
    var heartbeat =
        new SourceHeartbeatEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .sourceId(sourceId)
            .isDraining(Flag.NO)
            .epoch(epoch)
            .observedCommitIndex(index);
    connection.send(message, 0, heartbeat.limit());
  }

  boolean isAccepted() {
    return isAccepted;
  }

  void requestLogon(int gatewayId, long sessionId, long instanceId, long attempt) {
    var request =
        new LogonRequestEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(gatewayId)
            .sessionId(sessionId)
            .clientInstanceId(instanceId)
            .attempt(attempt)
            .renewalDigest(0)
            .isPublisher(isPublisher ? Flag.YES : Flag.NO)
            .cancelsOnDisconnect(cancelsOnDisconnect ? Flag.YES : Flag.NO)
            .isConditional(Flag.NO)
            .connectTimeNs(0)
            .isReconnect(attempt > 1 ? Flag.YES : Flag.NO);
    connection.send(message, 0, request.limit());
  }

  void reportClockSummary(ClockSummary summary) {
    byte[] encoded = summary.encode();
    var report =
        new ClockSummaryReportEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(summary.gatewayId())
            .putSummary(encoded, 0, encoded.length);
    connection.send(message, 0, report.limit());
  }

  void reportConfirmation(int gatewayId, long instanceId, long gatewaySequence) {
    var report = new ConfirmationsEncoder().wrapAndApplyHeader(message, 0, header);
    report
        .gatewaysCount(1)
        .next()
        .gatewayId(gatewayId)
        .confirmedGatewaySequence(gatewaySequence)
        .clientInstanceId(instanceId);
    connection.send(message, 0, report.limit());
  }

  void confirmOutcomes(long gatewaySequence) {
    confirmedSequence = gatewaySequence;
  }

  /** Adds orders with one time. Each payload starts with the order's gateway sequence number. */
  OrderId addOrders(int gatewayId, long timeNs, int boundNs, int count, int payloadLength) {
    var records = new ExpandableArrayBuffer();
    OrderId first = startRun(gatewayId, count);
    int length = writeRecords(records, first, count, payloadLength);
    fragment.addOrders(
        count, timeNs + correctionNs, correctionNs, boundNs, maxLatenessNs, records, 0, length);
    return first;
  }

  OrderId addOrder(int gatewayId, long timeNs) {
    return addOrders(gatewayId, timeNs, 1000, 1, Long.BYTES);
  }

  OrderId addResult(int gatewayId) {
    var records = new ExpandableArrayBuffer();
    OrderId id = startRun(gatewayId, 1);
    fragment.addResults(1, records, 0, writeRecords(records, id, 1, Long.BYTES));
    return id;
  }

  OrderId addRefusal(int gatewayId, RefusalReason reason) {
    OrderId id = startRun(gatewayId, 1);
    fragment.addRefusals(1, reason);
    return id;
  }

  OrderId addRateLimitRefusal(int gatewayId, RateLimit limit) {
    OrderId id = startRun(gatewayId, 1);
    fragment.addRateLimitRefusals(1, limit.maxOrdersPerSecond(), limit.firmGatewayCount());
    return id;
  }

  void skipSequence(int gatewayId) {
    nextSequences.merge(gatewayId, 1L, Long::sum);
  }

  void closeThrough(long timeNs) {
    byte[] bytes = new byte[fragment.finishFragment(++fragmentNumber, timeNs)];
    fragmentBuffer.getBytes(0, bytes);
    retainedFragments.put(fragmentNumber, bytes);
    fragment.startFragment(fragmentBuffer, 0);
    if (isAccepted) {
      connection.send(new UnsafeBuffer(bytes), 0, bytes.length);
    }
  }

  @Override
  public void onMessage(
      Connection sender, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    var decoder = new MessageHeaderDecoder().wrap(buffer, offset);
    switch (decoder.templateId()) {
      case SourceAcceptedDecoder.TEMPLATE_ID -> {
        isAccepted |= sender.equals(connection);
        retainedFragments
            .values()
            .forEach(bytes -> sender.send(new UnsafeBuffer(bytes), 0, bytes.length));
      }
      case LogonAcceptedDecoder.TEMPLATE_ID -> {
        var accepted = new LogonAcceptedDecoder().wrapAndApplyHeader(buffer, offset, decoder);
        sessionIds.put(accepted.gatewayId(), accepted.sessionId());
        nextSequences.put(accepted.gatewayId(), accepted.nextGatewaySequence());
        nextSequencesBySession.put(accepted.sessionId(), accepted.nextGatewaySequence());
      }
      case SessionClosedDecoder.TEMPLATE_ID -> {
        var closed = new SessionClosedDecoder().wrapAndApplyHeader(buffer, offset, decoder);
        closeReasonsBySession.put(closed.sessionId(), closed.reason());
      }
      case OutcomesDecoder.TEMPLATE_ID -> {
        var received = new OutcomesDecoder().wrapAndApplyHeader(buffer, offset, decoder);
        retainedFragments.headMap(received.resolvedFragmentNumber(), true).clear();
        recordOutcomes(buffer, received.limit(), offset + length);
      }
      case LimitedGatewaysDecoder.TEMPLATE_ID -> {
        var limited = new LimitedGatewaysDecoder().wrapAndApplyHeader(buffer, offset, decoder);
        byte[] gatewayIds = new byte[limited.gatewayIdsLength()];
        limited.getGatewayIds(gatewayIds, 0, gatewayIds.length);
        limitedGatewayIds = BitSet.valueOf(gatewayIds);
      }
      case SourceStatusDecoder.TEMPLATE_ID -> {
        var status = new SourceStatusDecoder().wrapAndApplyHeader(buffer, offset, decoder);
        var report =
            new SourceReportEncoder().wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, header);
        report.echoNs(status.leaderTimeNs()).acceptsLogons(Flag.YES);
        sender.send(report.buffer(), 0, report.limit());
      }
      case MarketFitUpdateDecoder.TEMPLATE_ID -> hasReceivedFit = true;
      default -> {}
    }
  }

  private void recordOutcomes(DirectBuffer buffer, int firstOffset, int limit) {
    var block = new OutcomeBlock();
    for (int offset = firstOffset; offset < limit; offset += block.getLength()) {
      block.wrap(buffer, offset);
      for (int i = 0; i < block.getCount(); i++) {
        Outcome outcome =
            block.isRefusal()
                ? new Outcome(0, 0, block.getRefusalReason())
                : new Outcome(block.getSequence(i), block.getDeclaredBoundNs(), null);
        var id = new OrderId(block.getGatewayId(), block.getFirstGatewaySequence() + i);
        assertEquals(outcome, outcomes.computeIfAbsent(id, _ -> outcome), "outcome of " + id);
        if (block.isRefusal()) {
          rateLimitsByRefusal.put(
              id, new RateLimit(block.getMaxOrdersPerSecond(), block.getFirmGatewayCount()));
        }
      }
    }
  }

  private OrderId startRun(int gatewayId, int count) {
    long sequence = nextSequences.merge(gatewayId, (long) count, Long::sum) - count;
    fragment.startRun(gatewayId, sessionIds.get(gatewayId), sequence, confirmedSequence);
    return new OrderId(gatewayId, sequence);
  }

  private static int writeRecords(
      ExpandableArrayBuffer records, OrderId first, int count, int payloadLength) {
    var payload = new UnsafeBuffer(new byte[payloadLength]);
    int length = 0;
    for (int i = 0; i < count; i++) {
      length += OrderRecord.writeRecord(records, length, 0, payload, 0, payloadLength);
      // Not stored in payload: once JDK 25.0.3 compiles this loop, the copy can miss that store.
      records.putLong(length - payloadLength, first.gatewaySequence() + i);
    }
    return length;
  }
}
