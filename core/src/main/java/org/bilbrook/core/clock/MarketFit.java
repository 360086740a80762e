package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leader concludes from all gateways' evidence: the offset between market time and the
 * firms' consensus, and how much of each gateway's baseline is clock error. Immutable.
 */
public final class MarketFit {
  /** The state before any fit. */
  public static final MarketFit NONE = new MarketFit(MarketOffset.INITIAL, 0, 0, false, Map.of());

  /**
   * A reference gateway with a wider report is no better than the firms' clocks, and is ignored.
   */
  public static final int MAX_REFERENCE_BOUND_NS = 50_000;

  private static final byte VERSION = 5;
  private static final int HEADER_LENGTH = 34;
  private static final int ESTIMATE_LENGTH = 22;

  /** No gateway has this id. Its estimate carries the {@link TailShift}, which 0.4.0 ignores. */
  private static final int TAIL_SHIFT_ID = 0xffff;

  /**
   * A clock's error at the baseline {@code baselineId}.
   *
   * @param deviationNs the deviation of what remains, if the clock is typical of the market
   */
  record Estimate(long baselineId, long errorNs, int deviationNs) {}

  private final MarketOffset marketOffset;
  private final long utcOffsetNs;
  private final long commonShiftNs;
  private final boolean isFitted;
  private final Int2ObjectHashMap<Estimate> estimatesByGateway = new Int2ObjectHashMap<>();

  private MarketFit(
      MarketOffset marketOffset,
      long utcOffsetNs,
      long commonShiftNs,
      boolean isFitted,
      Map<Integer, Estimate> estimates) {
    this.utcOffsetNs = utcOffsetNs;
    this.commonShiftNs = commonShiftNs;
    this.isFitted = isFitted;
    this.marketOffset = marketOffset;
    estimatesByGateway.putAll(estimates);
  }

  /**
   * Fits the latest summary of each connected gateway. Takes milliseconds: call it off the hot
   * path.
   *
   * @param utcOffsetNs the median of the service hosts' wall clocks minus market time
   * @param referenceIds the gateways that the operator has designated as time references
   */
  public static MarketFit fitMarket(
      Collection<ClockSummary> summaries, long utcOffsetNs, Set<Integer> referenceIds) {
    MarketOffset offset = MarketOffset.electOffset(summaries, utcOffsetNs);
    long commonShiftNs = offset.findCommonShiftNs(summaries);
    Map<Integer, Estimate> estimates =
        new HashMap<>(ErrorFitter.estimateErrors(summaries, referenceIds, offset, commonShiftNs));
    long tailShiftNs = TailShift.computeShiftNs(summaries);
    if (tailShiftNs > 0) {
      estimates.put(TAIL_SHIFT_ID, new Estimate(PathEvidence.NO_BASELINE, tailShiftNs, 0));
    }
    return new MarketFit(offset, utcOffsetNs, commonShiftNs, true, estimates);
  }

  /** Fits a market without reference gateways. */
  public static MarketFit fitMarket(Collection<ClockSummary> summaries, long utcOffsetNs) {
    return fitMarket(summaries, utcOffsetNs, Set.of());
  }

  public byte[] encode() {
    int length = HEADER_LENGTH + ESTIMATE_LENGTH * estimatesByGateway.size();
    ByteBuffer output = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    output.put(VERSION).putLong(marketOffset.offsetNs()).putLong(marketOffset.uncertaintyNs());
    output
        .put((byte) (marketOffset.isProven() ? 1 : 0))
        .putLong(utcOffsetNs)
        .putLong(commonShiftNs);
    estimatesByGateway.forEachInt(
        (gatewayId, estimate) ->
            output
                .putChar((char) gatewayId)
                .putLong(estimate.baselineId())
                .putLong(estimate.errorNs())
                .putInt(estimate.deviationNs()));
    return output.array();
  }

  /** Decodes the result of {@link #encode()}; throws FormatException for other input. */
  public static MarketFit decode(DirectBuffer buffer, int offset, int length) {
    int count = Math.max(0, length - HEADER_LENGTH) / ESTIMATE_LENGTH;
    int expectedLength = HEADER_LENGTH + ESTIMATE_LENGTH * count;
    ByteBuffer input =
        Encodings.readVersioned("market fit", buffer, offset, length, expectedLength, VERSION);
    var fit =
        new MarketFit(
            new MarketOffset(input.getLong(), input.getLong(), input.get() != 0),
            input.getLong(),
            input.getLong(),
            true,
            Map.of());
    for (int index = 0; index < count; index++) {
      int gatewayId = input.getChar();
      fit.estimatesByGateway.put(
          gatewayId, new Estimate(input.getLong(), input.getLong(), input.getInt()));
    }
    return fit;
  }

  /** Returns the firms' consensus minus market time. Corrected times are the former less this. */
  public long getMarketOffsetNs() {
    return marketOffset.offsetNs();
  }

  /** Returns the shift of most firms' clocks that the market offset has followed, or 0. */
  long getCommonShiftNs() {
    return commonShiftNs;
  }

  /** Returns the market's {@link TailShift}. */
  long getTailShiftNs() {
    Estimate estimate = findEstimate(TAIL_SHIFT_ID);
    return estimate == null ? 0 : estimate.errorNs();
  }

  long getMarketUncertaintyNs() {
    return marketOffset.uncertaintyNs();
  }

  long getBoundMarginNs() {
    return marketOffset.getBoundMarginNs();
  }

  boolean isFitted() {
    return isFitted;
  }

  long getUtcOffsetNs() {
    return utcOffsetNs;
  }

  /** Returns the state without a fit, at this market offset plus {@code offsetChangeNs}. */
  MarketFit createUnfitted(long offsetChangeNs) {
    var offset =
        new MarketOffset(
            getMarketOffsetNs() + offsetChangeNs, MarketOffset.INITIAL.uncertaintyNs(), false);
    return new MarketFit(offset, 0, commonShiftNs, false, Map.of());
  }

  @Nullable Estimate findEstimate(int gatewayId) {
    return estimatesByGateway.get(gatewayId);
  }
}
