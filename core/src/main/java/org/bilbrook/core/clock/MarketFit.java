package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leader concludes from all gateways' evidence: the offset between market time and the
 * firms' consensus, and how much of each gateway's baseline is clock error. Immutable.
 */
public final class MarketFit {
  /** The state before any fit. */
  public static final MarketFit NONE = new MarketFit(MarketOffset.INITIAL, Map.of());

  private static final byte VERSION = 3;
  private static final int HEADER_LENGTH = 17;
  private static final int ESTIMATE_LENGTH = 26;

  /**
   * A clock's error at the baseline {@code baselineId}.
   *
   * @param deviationNs the deviation of what remains, if the clock is typical of the market
   * @param outlierDeviationNs the same, if it is an outlier that its path hides
   */
  record Estimate(long baselineId, long errorNs, int deviationNs, int outlierDeviationNs) {}

  private final MarketOffset marketOffset;
  private final Int2ObjectHashMap<Estimate> estimatesByGateway = new Int2ObjectHashMap<>();

  MarketFit(MarketOffset marketOffset, Map<Integer, Estimate> estimates) {
    this.marketOffset = marketOffset;
    estimatesByGateway.putAll(estimates);
  }

  /**
   * Fits the latest summary of each connected gateway. Takes milliseconds: call it off the hot
   * path.
   *
   * @param utcOffsetNs the median of the service hosts' wall clocks minus market time
   */
  public static MarketFit fitMarket(Collection<ClockSummary> summaries, long utcOffsetNs) {
    return new MarketFit(
        MarketOffset.electOffset(summaries.stream().map(ClockSummary::path).toList(), utcOffsetNs),
        ErrorFitter.estimateErrors(summaries));
  }

  public byte[] encode() {
    int length = HEADER_LENGTH + ESTIMATE_LENGTH * estimatesByGateway.size();
    ByteBuffer output = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    output.put(VERSION).putLong(marketOffset.offsetNs()).putLong(marketOffset.uncertaintyNs());
    estimatesByGateway.forEachInt(
        (gatewayId, estimate) ->
            output
                .putChar((char) gatewayId)
                .putLong(estimate.baselineId())
                .putLong(estimate.errorNs())
                .putInt(estimate.deviationNs())
                .putInt(estimate.outlierDeviationNs()));
    return output.array();
  }

  /** Decodes the result of {@link #encode()}; throws FormatException for other input. */
  public static MarketFit decode(DirectBuffer buffer, int offset, int length) {
    int count = Math.max(0, length - HEADER_LENGTH) / ESTIMATE_LENGTH;
    int expectedLength = HEADER_LENGTH + ESTIMATE_LENGTH * count;
    ByteBuffer input =
        Encodings.readVersioned("market fit", buffer, offset, length, expectedLength, VERSION);
    var fit = new MarketFit(new MarketOffset(input.getLong(), input.getLong()), Map.of());
    for (int index = 0; index < count; index++) {
      int gatewayId = input.getChar();
      fit.estimatesByGateway.put(
          gatewayId,
          new Estimate(input.getLong(), input.getLong(), input.getInt(), input.getInt()));
    }
    return fit;
  }

  /** Returns the firms' consensus minus market time. Corrected times are the former less this. */
  public long getMarketOffsetNs() {
    return marketOffset.offsetNs();
  }

  long getMarketUncertaintyNs() {
    return marketOffset.uncertaintyNs();
  }

  boolean isFitted() {
    return !equals(NONE);
  }

  @Nullable Estimate findEstimate(int gatewayId) {
    return estimatesByGateway.get(gatewayId);
  }
}
