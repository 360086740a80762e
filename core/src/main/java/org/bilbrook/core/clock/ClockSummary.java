package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * What an ingress has learned about one gateway's clock. The leader builds models from it, and
 * another ingress resumes from it. The residual {@code stamp - correction - true time} is the sum
 * of the jitter and an independent, slowly varying error of the correction.
 *
 * @param underlyingStatus the status without the {@code max_window} checks, so that a status beyond
 *     the window does not erase a degradation flag at the next logon
 * @param jitterKnotsNs {@link #KNOT_COUNT} strictly increasing quantiles of the zero-mean jitter,
 *     at probabilities i/32; callers must not modify the array
 * @param offsetDeviationNs standard deviation of the correction's error
 * @param slewDeviationNs the part of that which is due to a movement of the clock
 * @param ordersPerSecond recent order rate, without the bursts among which the gateway pauses
 * @param backdatingExcessNs how much earlier than its probes the gateway stamps orders; 0 unless
 *     {@code underlyingStatus} is {@link ClockStatus#BACKDATING}. The correction does not include
 *     it
 * @param isPenaltyWaived whether strict_reported_bounds forbids a race penalty
 * @param path the evidence for the leader's {@link MarketFit}
 * @param history the faults from which the next session resumes
 */
@SuppressWarnings("ArrayRecordComponent") // Read in numeric loops; summaries are never compared.
public record ClockSummary(
    int gatewayId,
    ClockStatus status,
    ClockStatus underlyingStatus,
    int[] jitterKnotsNs,
    int offsetDeviationNs,
    int slewDeviationNs,
    double ordersPerSecond,
    int backdatingExcessNs,
    boolean isPenaltyWaived,
    PathEvidence path,
    ClockHistory history) {
  public static final int KNOT_COUNT = 33;
  public static final int ENCODED_LENGTH =
      28 + Integer.BYTES * KNOT_COUNT + PathEvidence.ENCODED_LENGTH + ClockHistory.ENCODED_LENGTH;
  private static final byte VERSION = 6;
  private static final double MIN_PENALTY_GROWTH_FACTOR = 1.25;
  private static final double MIN_URGENT_LEAD_NS = 50_000;

  public ClockSummary {
    if (jitterKnotsNs.length != KNOT_COUNT) {
      throw new IllegalArgumentException(
          "jitterKnotsNs has length " + jitterKnotsNs.length + ", expected " + KNOT_COUNT);
    }
  }

  /** Creates a summary whose {@code underlyingStatus} equals {@code status}, without a slew. */
  public ClockSummary(
      int gatewayId,
      ClockStatus status,
      int[] jitterKnotsNs,
      int offsetDeviationNs,
      double ordersPerSecond,
      int backdatingExcessNs,
      PathEvidence path) {
    this(
        gatewayId,
        status,
        status,
        jitterKnotsNs,
        offsetDeviationNs,
        0,
        ordersPerSecond,
        backdatingExcessNs,
        false,
        path,
        ClockHistory.createForStatus(status, backdatingExcessNs));
  }

  /** Creates the summary of a gateway of which nothing is known. */
  public static ClockSummary createCold(int gatewayId) {
    int[] knotsNs = IntStream.range(0, KNOT_COUNT).map(index -> index - KNOT_COUNT / 2).toArray();
    return new ClockSummary(gatewayId, ClockStatus.COLD, knotsNs, 0, 0, 0, PathEvidence.NONE);
  }

  /** Returns a copy that has {@code newHistory}. */
  public ClockSummary replaceHistory(ClockHistory newHistory) {
    return new ClockSummary(
        gatewayId,
        status,
        underlyingStatus,
        jitterKnotsNs,
        offsetDeviationNs,
        slewDeviationNs,
        ordersPerSecond,
        backdatingExcessNs,
        isPenaltyWaived,
        path,
        newHistory);
  }

  /** Returns whether the clock has a new flag, or needs a much larger penalty than before. */
  public boolean isUrgentAfter(ClockSummary previous) {
    return (underlyingStatus.isDegraded() && underlyingStatus != previous.underlyingStatus)
        || estimateLeadNs()
            > Math.max(MIN_URGENT_LEAD_NS, MIN_PENALTY_GROWTH_FACTOR * previous.estimateLeadNs());
  }

  /** Returns a measure of how early the gateway's times can be. */
  private double estimateLeadNs() {
    return 2.0 * slewDeviationNs + backdatingExcessNs - jitterKnotsNs[1];
  }

  /** Returns {@link #ENCODED_LENGTH} bytes. */
  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    output.put(VERSION).put((byte) status.getCode()).put((byte) underlyingStatus.getCode());
    output.putInt(gatewayId);
    output.putInt(offsetDeviationNs).putInt(slewDeviationNs);
    output.putDouble(ordersPerSecond).putInt(backdatingExcessNs);
    output.put((byte) (isPenaltyWaived ? 1 : 0));
    for (int knotNs : jitterKnotsNs) {
      output.putInt(knotNs);
    }
    path.encode(output);
    return output.put(history.encode()).array();
  }

  /** Decodes the result of {@link #encode()}; throws FormatException for other input. */
  public static ClockSummary decode(DirectBuffer buffer, int offset, int length) {
    ByteBuffer input =
        Encodings.readVersioned("clock summary", buffer, offset, length, ENCODED_LENGTH, VERSION);
    ClockStatus status = ClockStatus.fromCode(input.get());
    ClockStatus underlyingStatus = ClockStatus.fromCode(input.get());
    int gatewayId = input.getInt();
    int offsetDeviationNs = input.getInt();
    int slewDeviationNs = input.getInt();
    double ordersPerSecond = input.getDouble();
    int backdatingExcessNs = input.getInt();
    boolean isPenaltyWaived = input.get() != 0;
    int[] knotsNs = new int[KNOT_COUNT];
    for (int index = 0; index < KNOT_COUNT; index++) {
      knotsNs[index] = input.getInt();
    }
    return new ClockSummary(
        gatewayId,
        status,
        underlyingStatus,
        knotsNs,
        offsetDeviationNs,
        slewDeviationNs,
        ordersPerSecond,
        backdatingExcessNs,
        isPenaltyWaived,
        PathEvidence.decode(input),
        ClockHistory.decode(
            buffer, offset + length - ClockHistory.ENCODED_LENGTH, ClockHistory.ENCODED_LENGTH));
  }
}
