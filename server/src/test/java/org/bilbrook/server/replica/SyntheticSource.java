package org.bilbrook.server.replica;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.sbe.sequencer.ClockSummaryReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceHeartbeatEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeEncoder;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * One ingress worker of a synthetic market with Zipf rates, and the leader's connection to it. Each
 * slot has one fragment, with a run from each gateway whose frame is due.
 */
final class SyntheticSource extends DiscardingConnection {
  static final int SOURCE_COUNT = 5;
  static final int SLOT_NS = 500_000;

  private static final int MAX_FRAMES_PER_SECOND = 60_000;
  private static final int CONFIRMATION_DELAY_NS = 20_000_000;
  private static final int MAX_JITTER_NS = 30_000;
  private static final long SESSION_ID = 1;

  private final SplittableRandom random;
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[1 << 20]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[1 << 20]);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[64]);
  private final FragmentWriter writer = new FragmentWriter();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final ConnectionHandler handler;
  private final int sourceId;
  private final int gatewayCount;
  private final int slotsPerFrame;
  private final double busiestOrdersPerNs;
  private final long[] nextSequences;
  private @Nullable SyntheticPublisher publisher;
  private long slot;
  private long runCount;
  private boolean isReadEnabled = true;

  SyntheticSource(Sequencer sequencer, int sourceId, int gatewayCount, double ordersPerSecond) {
    this.sourceId = sourceId;
    this.gatewayCount = gatewayCount;
    random = new SplittableRandom(sourceId);
    random.nextBytes(payload.byteArray());
    slotsPerFrame =
        (int) Math.ceil(1e9 * gatewayCount / SOURCE_COUNT / MAX_FRAMES_PER_SECOND / SLOT_NS);
    double weightSum = IntStream.rangeClosed(1, gatewayCount).mapToDouble(i -> 1.0 / i).sum();
    busiestOrdersPerNs = ordersPerSecond / 1e9 / weightSum;
    nextSequences = new long[gatewayCount];
    Arrays.fill(nextSequences, 1);
    handler = sequencer.acceptSource(this);
  }

  /** Resumes this source at a sequencer that leads, and logs its gateways on. */
  void openSessions() {
    handler.onConnected(this);
    var heartbeat = new SourceHeartbeatEncoder().wrapAndApplyHeader(message, 0, header);
    deliverMessage(heartbeat.sourceId(sourceId).limit());
    deliverMessage(
        new SourceResumeEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .term(WarmUpLog.TERM)
            .incarnation(1)
            .observedHorizonNs(0)
            .lastHandoverFragmentNumber(0)
            .limit());
    for (int gatewayId = sourceId; gatewayId < gatewayCount; gatewayId += SOURCE_COUNT) {
      requestLogon(gatewayId, Flag.NO);
    }
  }

  /** Adds results to each further fragment. */
  void addPublisher(SyntheticPublisher newPublisher) {
    publisher = newPublisher;
    requestLogon(newPublisher.getGatewayId(), Flag.YES);
  }

  private void requestLogon(int gatewayId, Flag isPublisher) {
    deliverMessage(
        new LogonRequestEncoder()
            .wrapAndApplyHeader(message, 0, header)
            .gatewayId(gatewayId)
            .sessionId(SESSION_ID)
            .clientInstanceId(1)
            .attempt(1)
            .isReconnect(Flag.NO)
            .cancelsOnDisconnect(Flag.NO)
            .connectTimeNs(0)
            .isPublisher(isPublisher)
            .isConditional(Flag.NO)
            .limit());
  }

  /** Reports a clock of its own shape for each gateway, the same in every call. */
  void sendClockSummaries() {
    for (int gatewayId = sourceId; gatewayId < gatewayCount; gatewayId += SOURCE_COUNT) {
      var shapeRandom = new SplittableRandom(gatewayId);
      int deviationNs = getJitterDeviationNs(gatewayId);
      double[] samplesNs = new double[32 * ClockSummary.KNOT_COUNT];
      Arrays.setAll(samplesNs, _ -> deviationNs * shapeRandom.nextGaussian());
      Arrays.sort(samplesNs);
      int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
      Arrays.setAll(knotsNs, index -> (int) samplesNs[32 * index + 16] + index);
      double ordersPerSecond = 1e9 * busiestOrdersPerNs / (gatewayId + 1);
      byte[] summary =
          new ClockSummary(
                  gatewayId,
                  ClockStatus.HEALTHY,
                  knotsNs,
                  500,
                  ordersPerSecond,
                  0,
                  PathEvidence.NONE)
              .encode();
      deliverMessage(
          new ClockSummaryReportEncoder()
              .wrapAndApplyHeader(message, 0, header)
              .gatewayId(gatewayId)
              .putSummary(summary, 0, summary.length)
              .limit());
    }
  }

  /** Returns the market time at which the last fragment was complete. */
  long getTimeNs() {
    return (slot + slotsPerFrame + 1) * SLOT_NS;
  }

  long getRunCount() {
    return runCount;
  }

  boolean isReadEnabled() {
    return isReadEnabled;
  }

  /** Encodes the next fragment for {@link #deliverMessage}, and returns its length. */
  int writeFragment() {
    slot++;
    writer.startFragment(message, 0);
    int stride = SOURCE_COUNT * slotsPerFrame;
    int firstId = sourceId + SOURCE_COUNT * (int) (slot % slotsPerFrame);
    for (int gatewayId = firstId; gatewayId < gatewayCount; gatewayId += stride) {
      writeRun(gatewayId);
    }
    if (publisher != null) {
      publisher.writeRun(writer, SESSION_ID);
    }
    return writer.finishFragment(slot, (slot + 1) * SLOT_NS);
  }

  void deliverMessage(int length) {
    handler.onMessage(this, message, 0, length, getTimeNs());
  }

  private static int getJitterDeviationNs(int gatewayId) {
    return 1000 + 500 * (gatewayId % 7);
  }

  private void writeRun(int gatewayId) {
    double intervalNs = (gatewayId + 1) / busiestOrdersPerNs;
    int length = 0;
    int count = 0;
    for (double timeNs = intervalNs * random.nextExponential();
        timeNs < slotsPerFrame * SLOT_NS;
        timeNs += intervalNs * random.nextExponential(), count++) {
      double jitterNs = MAX_JITTER_NS + getJitterDeviationNs(gatewayId) * random.nextGaussian();
      length +=
          OrderRecord.writeRecord(
              records, length, (int) (timeNs + jitterNs), payload, 0, random.nextInt(24, 41));
    }
    if (count > 0) {
      long sequence = nextSequences[gatewayId];
      long unconfirmedCount = (long) (random.nextDouble() + CONFIRMATION_DELAY_NS / intervalNs);
      writer
          .startRun(gatewayId, SESSION_ID, sequence, Math.max(0, sequence - 1 - unconfirmedCount))
          .addOrders(
              count, slot * SLOT_NS, random.nextInt(200), 20_000, SLOT_NS, records, 0, length);
      nextSequences[gatewayId] += count;
      runCount++;
    }
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    isReadEnabled = isEnabled;
  }

  @Override
  public String getPeerName() {
    return "ingress-" + sourceId;
  }

  @Override
  public void close(String reason) {
    throw new IllegalStateException("the leader closed source " + sourceId + ": " + reason);
  }

  @Override
  public void closeAfterFlush(String reason) {
    close(reason);
  }
}
