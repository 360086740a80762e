package org.bilbrook.protocol;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.FragmentEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;

/**
 * Encodes a {@code Fragment} message of the sequencer schema, followed by its runs. A session's
 * runs must be added in gateway sequence without a gap. Reusable, and allocates nothing.
 */
public final class FragmentWriter {
  /** Length of a fragment without runs. */
  public static final int HEADER_LENGTH =
      MessageHeaderEncoder.ENCODED_LENGTH + FragmentEncoder.BLOCK_LENGTH;

  /** Length of a run without its records. */
  public static final int RUN_HEADER_LENGTH = RunHeaderEncoder.BLOCK_LENGTH;

  /** Longest fragment that the leader accepts. A slot with more content takes several. */
  public static final int MAX_FRAGMENT_LENGTH = 1024 * 1024;

  /** The {@code lastGatewayId} of a closure that waited for no gateway. */
  public static final int NO_GATEWAY_ID = -1;

  private final MessageHeaderEncoder messageHeader = new MessageHeaderEncoder();
  private final FragmentEncoder fragment = new FragmentEncoder();
  private final RunHeaderEncoder run = new RunHeaderEncoder();
  private MutableDirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int limit;
  private long closeTimeNs;
  private int lastGatewayId = NO_GATEWAY_ID;
  private boolean isLosingGateways;

  /** Starts an empty fragment at {@code offset}. */
  public FragmentWriter startFragment(MutableDirectBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
    limit = offset + HEADER_LENGTH;
    return this;
  }

  /** Selects the session of the runs that follow; call it before each run. */
  public FragmentWriter startRun(
      int gatewayId, long sessionId, long firstGatewaySequence, long confirmedGatewaySequence) {
    run.wrap(buffer, limit)
        .gatewayId(gatewayId)
        .sessionId(sessionId)
        .firstGatewaySequence(firstGatewaySequence)
        .confirmedGatewaySequence(confirmedGatewaySequence);
    return this;
  }

  /**
   * Completes the started run with {@code count} accepted orders. A record's stamp is {@code
   * baseStampNs} plus its time offset, and its time is that stamp minus {@code correctionNs}.
   *
   * @param boundNs the largest distance between any of these orders' time and its true time
   * @param maxLatenessNs the leader refuses the run if a time is further below its horizon
   */
  public void addOrders(
      int count,
      long baseStampNs,
      long correctionNs,
      int boundNs,
      int maxLatenessNs,
      DirectBuffer records,
      int recordsOffset,
      int recordsLength) {
    run.baseStampNs(baseStampNs)
        .correctionNs(correctionNs)
        .boundNs(boundNs)
        .maxLatenessNs(maxLatenessNs);
    addRecords(RunKind.ORDERS, count, records, recordsOffset, recordsLength);
  }

  /** Completes the started run with {@code count} results; their time offsets are ignored. */
  public void addResults(int count, DirectBuffer records, int recordsOffset, int recordsLength) {
    addRecords(RunKind.RESULTS, count, records, recordsOffset, recordsLength);
  }

  /** Completes the started run with {@code count} refusals. */
  public void addRefusals(int count, RefusalReason reason) {
    finishRun(RunKind.REFUSALS, reason.getCode(), count, 0);
  }

  /**
   * Completes the started run with {@code count} refusals under a firm's rate limit. The run header
   * carries {@code maxOrdersPerSecond} as baseStampNs, and {@code firmGatewayCount} as boundNs.
   */
  public void addRateLimitRefusals(int count, long maxOrdersPerSecond, int firmGatewayCount) {
    addRefusals(count, RefusalReason.RATE_LIMITED);
    run.baseStampNs(maxOrdersPerSecond).boundNs(firmGatewayCount);
  }

  /** Completes the started run as the end of its session's handover. */
  public void addHandoverEnd() {
    finishRun(RunKind.HANDOVER_END, 0, 0, 0);
  }

  /** Marks the run that {@link #addOrders} has just completed as resent in a handover. */
  public void markOrdersResent() {
    run.kind(RunKind.RESENT_ORDERS);
  }

  /**
   * Completes the started run as the report that its session has no connection any more.
   *
   * @param heldTimeNs until the source has closed this time, it may yet report that it is cut off,
   *     which makes the gateway's next logon a handover; or 0
   */
  public void addDisconnect(long heldTimeNs) {
    finishRun(RunKind.DISCONNECT, 0, 0, 0);
    run.baseStampNs(heldTimeNs);
  }

  /**
   * Completes the started run as the start of a session that continues another. The earlier orders
   * are late unless that one has them by {@code timeNs}.
   */
  public void addSwitch(long timeNs) {
    finishRun(RunKind.SWITCH, 0, 0, 0);
    run.baseStampNs(timeNs);
  }

  public boolean hasRuns() {
    return getLength() > HEADER_LENGTH;
  }

  public int getLength() {
    return limit - offset;
  }

  /** Sets the diagnostic fields of this fragment and the following ones. */
  public void setClosure(long newCloseTimeNs, int newLastGatewayId) {
    closeTimeNs = newCloseTimeNs;
    lastGatewayId = newLastGatewayId;
  }

  /** Sets {@code isLosingGateways} of this fragment and the following ones. */
  public void setLosingGateways(boolean value) {
    isLosingGateways = value;
  }

  /** Writes the fragment's header and returns the fragment's length. */
  public int finishFragment(long fragmentNumber, long closedThroughNs) {
    fragment
        .wrapAndApplyHeader(buffer, offset, messageHeader)
        .fragmentNumber(fragmentNumber)
        .closedThroughNs(closedThroughNs)
        .closeTimeNs(closeTimeNs)
        .lastGatewayId(lastGatewayId)
        .isLosingGateways(isLosingGateways ? Flag.YES : Flag.NO);
    return getLength();
  }

  private void addRecords(
      RunKind kind, int count, DirectBuffer records, int recordsOffset, int recordsLength) {
    buffer.putBytes(limit + RUN_HEADER_LENGTH, records, recordsOffset, recordsLength);
    finishRun(kind, 0, count, recordsLength);
  }

  private void finishRun(RunKind kind, int reasonCode, int count, int recordsLength) {
    if (kind != RunKind.ORDERS) {
      // Every field is written, because an expandable buffer grows only to the last written byte.
      run.baseStampNs(0).correctionNs(0).boundNs(0).maxLatenessNs(0);
    }
    run.kind(kind).refusalReason((short) reasonCode).count(count).recordsLength(recordsLength);
    limit += RUN_HEADER_LENGTH + recordsLength;
  }
}
