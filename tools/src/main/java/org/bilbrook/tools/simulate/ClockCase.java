package org.bilbrook.tools.simulate;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A named kind of market that isolates one difficulty for the clock estimator. Each seed draws
 * other clocks, paths and magnitudes; see {@link MarketBuilder}. Sizes are in microseconds.
 */
public record ClockCase(String name, boolean limitsWinRatios, UnaryOperator<MarketBuilder> setUp)
    implements Market.Kind {

  public static final List<ClockCase> ALL =
      List.of(
          createCase("even", it -> it),
          createCase("even-no-report", MarketBuilder::omitReports),
          createCase("uneven-40", it -> it.spreadDelays(40)),
          createCase("uneven-40-no-report", it -> it.spreadDelays(40).omitReports()),
          createCase("uneven-200", it -> it.spreadDelays(200)),
          createCase("uneven-200-no-report", it -> it.spreadDelays(200).omitReports()),
          createCase("ptp-uneven-40", it -> it.usePtp().spreadDelays(40)),
          createCase("ptp-uneven-40-no-report", it -> it.usePtp().spreadDelays(40).omitReports()),
          createCase("hidden-skew", it -> it.skewQuarterOfPaths(25)),
          createCase("zone-skew", it -> it.skewRemoteZone(40)),
          createCase("zone-skew-reference", it -> it.skewRemoteZone(40).addReferences()),
          createCase("zone-bias", it -> it.biasZones(30)),
          createCase("zone-bias-no-report", it -> it.biasZones(30).omitReports()),
          createCase("zone-bias-reference", it -> it.biasZones(30).addReferences()),
          createCase(
              "zone-bias-no-report-reference",
              it -> it.biasZones(30).omitReports().addReferences()),
          createCase("zone-bias-skew", it -> it.biasZones(30).skewRemoteZone(40)),
          createCase(
              "zone-bias-skew-reference",
              it -> it.biasZones(30).skewRemoteZone(40).addReferences()),
          createCase("zone-uneven-reference", it -> it.spreadDelays(40).addReferences()),
          createFairCase("drift", it -> it.rampTargets(500, 6)),
          createCase("drift-uneven-200", it -> it.rampTargets(500, 6).spreadDelays(200)),
          createCase("drift-own-queue", it -> it.rampTargets(500, 6).queueTargets(2000)),
          createCase("drift-noisy-host", it -> it.rampTargets(500, 6).addUplinkNoise()),
          createFairCase("drift-logons", it -> it.rampTargets(500, 6).reconnectTargets()),
          createCase("drift-100-uneven", it -> it.rampTargets(100, 1).spreadDelays(200)),
          createCase(
              "drift-100-uneven-logons",
              it -> it.rampTargets(100, 1).spreadDelays(200).reconnectTargets()),
          createFairCase("fast-slew", it -> it.rampTargets(500, 0.012)),
          createFairCase("step", it -> it.stepTargets(500, 0)),
          createFairCase("step-logons", it -> it.stepTargets(500, 0).reconnectTargets()),
          createCase(
              "step-at-logon-distant", it -> it.stepTargetsAtLogon(500, 0.01).delayTargets(1000)),
          createFairCase("wrong-from-logon", it -> it.stepTargetsAtLogon(500, -1)),
          createCase(
              "wrong-from-logon-distant", it -> it.stepTargetsAtLogon(500, -1).delayTargets(1000)),
          createCase(
              "repaired-distant",
              it -> it.stepTargetsAtLogon(500, -1).stepTargets(0, -1).delayTargets(1000)),
          createCase("jitter-125", it -> it.rampTargetJitter(125, 0, 3)),
          createCase("jitter-125-races-2", it -> it.rampTargetJitter(125, 0, 3).setRaceSize(2)),
          createCase("jitter-125-races-16", it -> it.rampTargetJitter(125, 0, 3).setRaceSize(16)),
          createBurstCase("bursts-10-jitter-50", 10, 1, 50),
          createBurstCase("bursts-10-jitter-500", 10, 1, 500),
          createBurstCase("bursts-100-jitter-500", 100, 1, 500),
          createBurstCase("bursts-20-spaced-jitter-500", 20, 100, 500),
          createFairCase("small-worker-drift", it -> it.rampMajorityOfSmallWorker(500, 6)),
          createCase("route-change", it -> it.rerouteTargets(150, 40)),
          createCase("route-same-round-trip", it -> it.rerouteTargets(25, -25)),
          createCase("standing-queue", it -> it.rerouteTargets(300, 0)),
          createCase("worker-queue-reverses", it -> it.addReversingQueue(300)),
          createCase("noisy-host", MarketBuilder::addUplinkNoise),
          createCase("overloaded-host", MarketBuilder::addOverloadNoise),
          createCase("vms", it -> it.tunnelFlows(27, 100)),
          createCase("vms-ptp-no-report", it -> it.tunnelFlows(27, 100).usePtp().omitReports()),
          createCase("vms-low-noise", it -> it.tunnelFlows(27, 10)),
          createCase("vms-low-bias", it -> it.tunnelFlows(7, 100)),
          createCase("vms-low-noise-low-bias", it -> it.tunnelFlows(7, 10)),
          createCase("common-step", it -> it.stepMostClocks(500)),
          createCase("ingress-jump", it -> it.jumpIngress(500)),
          createCase("ingress-jump-no-report", it -> it.jumpIngress(500).omitReports()));

  /** Returns the cases whose names match {@code glob}, in which {@code *} is any text. */
  public static List<ClockCase> findCases(String glob) {
    String regex = Pattern.quote(glob).replace("*", "\\E.*\\Q");
    List<ClockCase> cases = ALL.stream().filter(each -> each.name.matches(regex)).toList();
    if (cases.isEmpty()) {
      throw new IllegalArgumentException("--case " + glob + " matches none of " + ALL);
    }
    return cases;
  }

  @Override
  public Market drawMarket(long seed) {
    return setUp.apply(new MarketBuilder(name, seed)).buildMarket();
  }

  @Override
  public String toString() {
    return name;
  }

  private static ClockCase createCase(String name, UnaryOperator<MarketBuilder> setUp) {
    return new ClockCase(name, false, setUp);
  }

  private static ClockCase createBurstCase(
      String name, int length, double spacingUs, double jitterUs) {
    return createCase(
        name,
        it ->
            it.rampTargetJitter(jitterUs, -3, 1).addTargetBursts(length, spacingUs).setRaceSize(6));
  }

  private static ClockCase createFairCase(String name, UnaryOperator<MarketBuilder> setUp) {
    return new ClockCase(name, true, setUp);
  }
}
