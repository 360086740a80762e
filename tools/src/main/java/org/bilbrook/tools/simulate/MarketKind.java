package org.bilbrook.tools.simulate;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.bilbrook.tools.scenario.ScenarioParser;

/**
 * A kind of market, from which each seed draws other clocks and paths.
 *
 * @param delaySpanUs width of the range from which each direction's delay is drawn
 * @param skewUs further delay of a quarter of the gateways: uplink if negative, downlink if
 *     positive
 * @param isSkewHidden whether those gateways' other direction is shorter by as much, so that round
 *     trips are equal. Such a skew cannot be told from clock error
 * @param linkSpanUs width of the range of delays between nodes; 0 for nodes that share a clock
 */
@SuppressWarnings("InlineFormatString") // The templates are longer than their methods.
public record MarketKind(
    int gatewayCount,
    Clocks clocks,
    Bounds bounds,
    int delaySpanUs,
    int skewUs,
    boolean isSkewHidden,
    int linkSpanUs)
    implements Market.Kind {

  /** The share of accurate clocks, within 5 µs, and the largest offset of the others. */
  public enum Clocks {
    ACCURATE(1, 0),
    MIXED(0.3, 35),
    WIDE(0, 50),
    OUTLIERS(0.9, 300);

    final double accurateShare;
    final int maxOffsetUs;

    Clocks(double accurateShare, int maxOffsetUs) {
      this.accurateShare = accurateShare;
      this.maxOffsetUs = maxOffsetUs;
    }
  }

  /** The ratio of a reported bound to the largest error of its clock. */
  public enum Bounds {
    TIGHT(1.3),
    LOOSE(10),
    NONE(0);

    private final double margin;

    Bounds(double margin) {
      this.margin = margin;
    }
  }

  static final int ACCURATE_OFFSET_US = 5;

  private static final double SKEWED_SHARE = 0.25;
  private static final int MIN_DELAY_US = 50;

  private static final String SCENARIO_FORMAT =
      """
      name = "sweep"
      seed = %d
      warmup_s = 6
      duration_s = 4
      [load]
      orders_per_second = 50000
      gateway_count = %d
      zipf_exponent = 1.0
      payload_bytes = [24, 40]
      [load.races]
      per_second = 2000
      gateway_count = 4
      true_spread_us = 15
      among_busiest = %d
      [participants]
      count = 1
      [service]
      separate_clocks = %b
      link_delay_us = [0, %d]
      """;

  private static final String GROUP_FORMAT =
      """
      [[clocks]]
      name = "offset-%1$d-delays-%2$d-%4$d"
      offset_us = [-%1$d, %1$d]
      uplink_delay_us = [%2$d, %3$d]
      downlink_delay_us = [%4$d, %5$d]
      delay_jitter_us = 10
      share = %6$s
      bound_margin = %7$s
      wander_time_s = 3
      """;

  private static final String ACCURATE_NOISE =
      """
      drift_ppm = [-0.5, 0.5]
      resync_interval_s = 1
      wander_us = [0.5, 1.5]
      jitter_us = [1, 2]
      """;

  private static final String OTHER_NOISE =
      """
      drift_ppm = [-1, 1]
      resync_interval_s = 4
      wander_us = [1, 3]
      jitter_shape = "laplace"
      jitter_us = [2, 4]
      """;

  /** Draws each property independently. */
  public static MarketKind drawKind(RandomGenerator random) {
    int skewUs = random.nextBoolean() ? 0 : drawElement(random, List.of(-1000, -60, 30, 200));
    return new MarketKind(
        drawElement(random, List.of(4, 10, 30, 100, 600)),
        drawElement(random, List.of(Clocks.values())),
        drawElement(random, List.of(Bounds.values())),
        drawElement(random, List.of(0, 10, 40, 100, 200, 1000)),
        skewUs,
        skewUs != 0 && random.nextInt(8) == 0,
        drawElement(random, List.of(0, 100, 1500)));
  }

  @Override
  public Market drawMarket(long seed) {
    int racerCount = Math.min(gatewayCount, 30);
    String text =
        SCENARIO_FORMAT.formatted(seed, gatewayCount, racerCount, linkSpanUs > 0, linkSpanUs);
    int evenDelayUs = MIN_DELAY_US + (isSkewHidden ? Math.abs(skewUs) / 2 : 0);
    double skewedShare = skewUs == 0 ? 0 : SKEWED_SHARE;
    text += formatGroups(1 - skewedShare, evenDelayUs, evenDelayUs);
    text +=
        formatGroups(
            skewedShare, MIN_DELAY_US + Math.max(0, -skewUs), MIN_DELAY_US + Math.max(0, skewUs));
    return new Market(ScenarioParser.parseScenario(text, toString()));
  }

  @Override
  public String toString() {
    return "%3d gateways, %-8s clocks, %-5s bounds, span %4d, skew %5d%s, links %4d"
        .formatted(
            gatewayCount, clocks, bounds, delaySpanUs, skewUs, isSkewHidden ? "*" : " ", linkSpanUs)
        .toLowerCase(Locale.ROOT);
  }

  private static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private String formatGroups(double share, int uplinkUs, int downlinkUs) {
    double accurateShare = share * clocks.accurateShare;
    return formatGroup(accurateShare, ACCURATE_OFFSET_US, ACCURATE_NOISE, uplinkUs, downlinkUs)
        + formatGroup(share - accurateShare, clocks.maxOffsetUs, OTHER_NOISE, uplinkUs, downlinkUs);
  }

  private String formatGroup(
      double share, int maxOffsetUs, String noise, int uplinkUs, int downlinkUs) {
    if (share == 0) {
      return "";
    }
    return GROUP_FORMAT.formatted(
            maxOffsetUs,
            uplinkUs,
            uplinkUs + delaySpanUs,
            downlinkUs,
            downlinkUs + delaySpanUs,
            share,
            bounds.margin)
        + noise;
  }
}
