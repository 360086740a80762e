package org.bilbrook.tools.acceptance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.client.Credentials;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.tools.scenario.JitterShape;
import org.bilbrook.tools.scenario.LoadProfile;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.ClockGroup;
import org.bilbrook.tools.scenario.Scenario.Range;
import org.bilbrook.tools.scenario.Scenario.Surge;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.tools.scenario.Workload;

/** Draws the load and the clocks of a recording. */
final class RandomWorkload {
  private static final long SECOND_NS = 1_000_000_000;
  private static final double RESULTS_PER_SECOND = 1000;
  private static final double LONG_PAYLOAD_SHARE = 1.0 / 256;
  private static final long RATE_EXCHANGE_INTERVAL_NS = SECOND_NS / 2;
  private static final double UNREPORTED_BOUND_SHARE = 0.1;
  private static final double MAX_JITTER_NS = 4_000;
  private static final double DEGRADED_JITTER_NS = 290_000;
  private static final long RAMP_DURATION_NS = 5 * SECOND_NS;
  private static final long DEGRADED_DURATION_NS = 20 * SECOND_NS;
  private static final double TAI_OFFSET_NS = 37e9;

  private final RecordOptions options;
  private final Firms firms;
  private final long durationNs;
  private final SplittableRandom random;

  RandomWorkload(RecordOptions options, Firms firms) {
    this.options = options;
    this.firms = firms;
    durationNs = options.duration().toNanos();
    random = new SplittableRandom(options.seed());
  }

  /** Draws a rank below {@code count} with a probability of about {@code 1 / (rank + 1)}. */
  static int drawRankByRate(RandomGenerator random, int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  /** Returns the period in which the jitter of the gateway at {@code rank} is at its maximum. */
  static Optional<RunDescription.Degradation> findDegradation(
      Workload workload, int rank, long startNs) {
    return workload.createGatewayClock(rank).getEvents().stream()
        .filter(event -> event.rampNs() > 0)
        .map(event -> startNs + event.startNs() + event.rampNs())
        .map(timeNs -> new RunDescription.Degradation(timeNs, timeNs + DEGRADED_DURATION_NS, true))
        .findFirst();
  }

  Workload drawWorkload() {
    List<Credentials> gateways = firms.listGateways();
    int publisherRank = gateways.size() - 1;
    Map<Integer, Integer> serviceIds = new HashMap<>();
    Map<Integer, Double> fixedRates = new HashMap<>(Map.of(publisherRank, RESULTS_PER_SECOND));
    for (int rank = 0; rank < gateways.size(); rank++) {
      serviceIds.put(rank, gateways.get(rank).gatewayIds().getFirst());
      if (firms.getRateLimit(rank) > 0) {
        // The firm's first gateway sends three times its share of the limit, and any other half.
        fixedRates.put(rank, firms.getRateLimit(rank) * (rank == firms.traders().size() ? 3 : 0.5));
      }
    }
    List<ClockEvent> events = new ArrayList<>();
    if (options.faultKinds().contains(FaultKind.CLOCK)) {
      var withoutEvents = new Workload(createScenario(List.of()));
      for (int rank = 0; rank < publisherRank; rank++) {
        events.addAll(
            drawClockEvents(rank, withoutEvents.getClockGroup(rank).boundMargin().high() > 0));
      }
    }
    return new Workload(
        createScenario(events),
        new LoadProfile(
            serviceIds,
            fixedRates,
            drawRateExchanges(),
            Set.of(publisherRank),
            LONG_PAYLOAD_SHARE));
  }

  /** Twice a second, makes a busy gateway light and a light one busy. */
  private Map<Integer, List<Surge>> drawRateExchanges() {
    int traderCount = firms.traders().size();
    List<Integer> ranksByRate = new ArrayList<>(IntStream.range(0, traderCount).boxed().toList());
    Map<Integer, List<Surge>> surges = new HashMap<>();
    for (long timeNs = 0; timeNs < durationNs; timeNs += RATE_EXCHANGE_INTERVAL_NS) {
      int busyIndex = drawRankByRate(random, traderCount);
      int otherIndex = random.nextInt(traderCount);
      double rateRatio = (otherIndex + 1.0) / (busyIndex + 1);
      surges
          .computeIfAbsent(ranksByRate.get(busyIndex), _ -> new ArrayList<>())
          .add(new Surge(timeNs, durationNs, 1 / rateRatio));
      surges
          .computeIfAbsent(ranksByRate.get(otherIndex), _ -> new ArrayList<>())
          .add(new Surge(timeNs, durationNs, rateRatio));
      Collections.swap(ranksByRate, busyIndex, otherIndex);
    }
    return surges;
  }

  private Scenario createScenario(List<ClockEvent> events) {
    var load =
        new Scenario.Load(
            options.ordersPerSecond(),
            firms.listGateways().size(),
            1,
            new Scenario.IntRange(24, 40),
            new Scenario.IntRange(1, 1),
            List.of(),
            new Scenario.Races(0, 0, 0, 0));
    List<ClockGroup> groups = new ArrayList<>();
    for (JitterShape shape :
        List.of(JitterShape.UNIFORM, JitterShape.SKEW_EARLY, JitterShape.SKEW_LATE)) {
      groups.add(createClockGroup(shape, 1 - UNREPORTED_BOUND_SHARE, 1));
      groups.add(createClockGroup(shape, UNREPORTED_BOUND_SHARE, 0));
    }
    var participants = new Scenario.Participants(firms.participants().size(), false);
    return new Scenario(
        "acceptance", options.seed(), 0, durationNs, load, groups, events, participants, List.of());
  }

  private static ClockGroup createClockGroup(JitterShape shape, double share, double boundMargin) {
    var zero = new Range(0, 0);
    return new ClockGroup(
        shape.name(),
        share,
        /* offsetNs= */ new Range(-30_000, 30_000),
        /* driftPpm= */ new Range(-1, 1),
        /* resyncIntervalNs= */ new Range(2e9, 10e9),
        /* wanderNs= */ zero,
        /* wanderTimeNs= */ new Range(1e9, 1e9),
        shape,
        /* jitterNs= */ new Range(
            1_000, shape == JitterShape.UNIFORM ? 2 * MAX_JITTER_NS : MAX_JITTER_NS),
        new Range(boundMargin, boundMargin),
        /* uplinkDelayNs= */ zero,
        /* downlinkDelayNs= */ zero,
        /* delayJitterNs= */ zero,
        /* flowDelayNs= */ zero,
        /* slewsMonotonicClock= */ true,
        /* isReference= */ false);
  }

  /**
   * The jitter of one clock in twenty degrades and later recovers. Another one in twenty steps away
   * and back at intervals of 30 ms to 6 s, by up to 3 ms or by the offset of TAI.
   */
  private List<ClockEvent> drawClockEvents(int rank, boolean reportsBound) {
    int faultClass = random.nextInt(20);
    List<ClockEvent> events = new ArrayList<>();
    if (faultClass == 0 && reportsBound) {
      long startNs = random.nextLong(15 * SECOND_NS);
      long endNs = startNs + RAMP_DURATION_NS + DEGRADED_DURATION_NS;
      events.add(
          createEvent(
              ClockEvent.Kind.JITTER_RAMP, rank, startNs, RAMP_DURATION_NS, DEGRADED_JITTER_NS));
      events.add(createEvent(ClockEvent.Kind.JITTER_RAMP, rank, endNs, 0, MAX_JITTER_NS));
    } else if (faultClass <= (reportsBound ? 1 : 3)) {
      double stepNs = random.nextInt(4) == 0 ? TAI_OFFSET_NS : random.nextDouble(1e5, 3e6);
      stepNs *= random.nextBoolean() ? 1 : -1;
      // Without a reported bound, nothing is promised about a step that no probe shows.
      long intervalNs = SeededRandom.drawLogUniform(random, reportsBound ? 3e7 : 1e9, 6e9);
      for (long count = 1; count * intervalNs < durationNs; count++) {
        events.add(
            createEvent(
                ClockEvent.Kind.OFFSET_STEP,
                rank,
                count * intervalNs,
                0,
                count % 2 == 1 ? stepNs : 0));
      }
    }
    return events;
  }

  private static ClockEvent createEvent(
      ClockEvent.Kind kind, int rank, long startNs, long rampNs, double targetNs) {
    return new ClockEvent(kind, startNs, rampNs, targetNs, true, List.of(rank), 0);
  }
}
