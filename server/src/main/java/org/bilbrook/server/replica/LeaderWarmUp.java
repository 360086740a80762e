package org.bilbrook.server.replica;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.protocol.sbe.sequencer.ClockSummaryReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceHeartbeatEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeEncoder;
import org.bilbrook.server.node.release.ImmediateDistributor;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/**
 * Runs a leading {@link Sequencer} on synthetic orders, without a disk or a network, and discards
 * the result. A follower never runs that code, and would otherwise load and compile it when it
 * takes over under full load. See journal/warm-up.md.
 */
final class LeaderWarmUp {
  private static final int ROUND_COUNT = 5;
  private static final int SLOTS_PER_ROUND = 300;
  private static final int GATEWAY_COUNT = 64;
  private static final int MAX_RUN_ORDER_COUNT = 12;
  private static final int MAX_PAYLOAD_LENGTH = 64;
  private static final int MEAN_KNOT_DISTANCE_NS = 2000;
  private static final int SLOT_NS = 500_000;

  /** Even rounds start with a handover of this many slots, and odd ones with a new session. */
  private static final int HANDOVER_SLOT_COUNT = 60;

  /**
   * No duty cycle runs in a round's slots from this one on, which leaves two batches of backlog.
   */
  private static final int FIRST_BACKLOG_SLOT = 240;

  private static final int PUBLISHER_ID = GATEWAY_COUNT - 1;
  private static final ResultLabel RESULT_LABEL = ResultLabel.forTopic("warm-up");

  private final SplittableRandom random = new SplittableRandom(1);
  private final CachedNanoClock clock = new CachedNanoClock();
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[MAX_PAYLOAD_LENGTH]);
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[128 * 1024]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[2048]);
  private final UnsafeBuffer resultBody = new UnsafeBuffer(new byte[ResultBody.MAX_LENGTH]);
  private final FragmentWriter writer = new FragmentWriter();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final Connection connection = new DiscardingConnection();
  private final Sequencer sequencer =
      new Sequencer(
          new Sequencer.Services(
              SequencerSettings.DEFAULTS,
              new WarmUpLog(),
              new ImmediateDistributor(),
              new HostMarketClock(clock, 0),
              clock,
              Runnable::run,
              random));
  private final ConnectionHandler handler = sequencer.acceptSource(connection);
  private final long[] nextSequences = new long[GATEWAY_COUNT];
  private long fragmentNumber;
  private long sessionId;

  private LeaderWarmUp() {
    Arrays.fill(nextSequences, 1);
  }

  /** Returns the number of orders that it sequenced. */
  static long runWarmUp() {
    var warmUp = new LeaderWarmUp();
    warmUp.connectSource();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      warmUp.runRound(round);
    }
    return warmUp.sequencer.getCounters().committedSequence.get();
  }

  private void connectSource() {
    handler.onConnected(connection);
    sequencer.doWork();
    sendMessage(
        new SourceHeartbeatEncoder().wrapAndApplyHeader(message, 0, header).sourceId(0).limit());
    sendMessage(
        new SourceResumeEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .term(WarmUpLog.TERM)
            .incarnation(1)
            .observedHorizonNs(0)
            .lastHandoverFragmentNumber(0)
            .limit());
  }

  private void runRound(int round) {
    sessionId = (round + 1L) / 2;
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      sendClockSummary(gatewayId);
      requestLogon(gatewayId, round);
    }
    for (int slot = 0; slot < SLOTS_PER_ROUND; slot++) {
      clock.advance(SLOT_NS);
      sendFragment(slot);
      if (slot < FIRST_BACKLOG_SLOT) {
        sequencer.doWork();
      }
    }
    while (sequencer.doWork() > 0) {
      clock.advance(SLOT_NS);
    }
  }

  /** Sends a clock of a random shape, so that the neighbour pass exchanges orders. */
  private void sendClockSummary(int gatewayId) {
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    knotsNs[0] = -MEAN_KNOT_DISTANCE_NS * (knotsNs.length / 2);
    for (int index = 1; index < knotsNs.length; index++) {
      knotsNs[index] = knotsNs[index - 1] + random.nextInt(1, 2 * MEAN_KNOT_DISTANCE_NS);
    }
    byte[] summary =
        new ClockSummary(gatewayId, ClockStatus.HEALTHY, knotsNs, 0, 0, 0, PathEvidence.NONE)
            .encode();
    sendMessage(
        new ClockSummaryReportEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(gatewayId)
            .putSummary(summary, 0, summary.length)
            .limit());
  }

  private void requestLogon(int gatewayId, int attempt) {
    sendMessage(
        new LogonRequestEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(gatewayId)
            .sessionId(sessionId)
            .clientInstanceId(1)
            .attempt(attempt)
            .isReconnect(attempt > 1 ? Flag.YES : Flag.NO)
            .cancelsOnDisconnect(Flag.NO)
            .connectTimeNs(0)
            .isPublisher(gatewayId == PUBLISHER_ID ? Flag.YES : Flag.NO)
            .isConditional(Flag.NO)
            .limit());
  }

  private void sendFragment(int slot) {
    writer.startFragment(message, 0);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      long sequence = nextSequences[gatewayId];
      writer.startRun(gatewayId, sessionId, sequence, sequence - 50);
      if (slot == 0) {
        writer.addSwitch(clock.nanoTime());
      } else if (slot == HANDOVER_SLOT_COUNT) {
        writer.addHandoverEnd();
      } else {
        nextSequences[gatewayId] += gatewayId == PUBLISHER_ID ? completeResults() : completeRun();
      }
    }
    sendMessage(writer.finishFragment(++fragmentNumber, clock.nanoTime()));
  }

  /** Returns the number of orders in the run. */
  private int completeRun() {
    int count = 1 + random.nextInt(MAX_RUN_ORDER_COUNT);
    if (random.nextInt(100) == 0) {
      writer.addRefusals(count, RefusalReason.WINDOW_CLOSED);
      return count;
    }
    int length = 0;
    for (int i = 0; i < count; i++) {
      int payloadLength = random.nextInt(MAX_PAYLOAD_LENGTH);
      length +=
          OrderRecord.writeRecord(
              records, length, random.nextInt(2 * SLOT_NS), payload, 0, payloadLength);
    }
    long baseTimeNs = clock.nanoTime() - SLOT_NS;
    writer.addOrders(count, baseTimeNs, 0, random.nextInt(SLOT_NS), SLOT_NS, records, 0, length);
    return count;
  }

  /** Returns the number of results in the run. */
  private int completeResults() {
    int count = 1 + random.nextInt(MAX_RUN_ORDER_COUNT);
    int length = 0;
    for (int i = 0; i < count; i++) {
      int bodyLength =
          RESULT_LABEL.writeBody(resultBody, payload, 0, random.nextInt(MAX_PAYLOAD_LENGTH));
      length +=
          OrderRecord.writeRecord(
              records, length, 0, RESULT_LABEL.getFlags(), resultBody, 0, bodyLength);
    }
    writer.addResults(count, records, 0, length);
    return count;
  }

  private void sendMessage(int length) {
    handler.onMessage(connection, message, 0, length, clock.nanoTime());
  }
}
