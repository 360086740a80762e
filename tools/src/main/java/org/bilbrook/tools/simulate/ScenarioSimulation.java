package org.bilbrook.tools.simulate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/**
 * Runs a scenario on one thread, in windows of true time. It has no sockets, closing windows or
 * faults other than delays, so it shows what the ordering can reach when only clocks and paths are
 * imperfect. Every figure except the timings depends on the scenario alone.
 */
public final class ScenarioSimulation {
  public static final String SERVICE_RULE = "bilbrook";
  public static final String RAW_RULE = "raw stamps";
  public static final String REFERENCE_RULE = "reference (true offsets)";

  /** Long against any clock error, because orders of different windows are never compared. */
  private static final long WINDOW_NS = 50_000_000;

  private static final int BLOCK_ORDER_COUNT = 600;

  /** The 0.75 cut computes a probability for every order, so it is scored on fewer windows. */
  private static final int CUT_RULE_STRIDE = 10;

  private static final int MIN_INGRESS_COUNT = 2;
  private static final int GATEWAYS_PER_INGRESS = 120;

  private final Market market;
  private final Scenario scenario;
  private final List<VirtualIngress> ingresses = new ArrayList<>();
  private final Workload workload;
  private final List<VirtualGateway> gateways;
  private final ClockLearner learner;
  private final List<ClockLearner> learners = new ArrayList<>();
  private final GatewayHealth health;
  private final List<RuleScorer> scorers = new ArrayList<>();
  private final ModelScorer modelScorer;
  private final OrderWindow window = new OrderWindow();
  private final KeySorter trueTimeSorter = new KeySorter();

  private ScenarioSimulation(Market market) {
    this.market = market;
    scenario = market.scenario();
    workload = new Workload(scenario);
    int gatewayCount = scenario.load().gatewayCount();
    int ingressCount = Math.max(MIN_INGRESS_COUNT, gatewayCount / GATEWAYS_PER_INGRESS);
    FaultPlan faults = drawFaults(market, workload, ingressCount);
    for (int index = 0; index < ingressCount; index++) {
      ingresses.add(
          new VirtualIngress(workload, index, faults, index == 0 ? market.ingressJumpNs() : 0));
    }
    gateways =
        IntStream.range(0, gatewayCount)
            .mapToObj(id -> new VirtualGateway(market, workload, id, ingresses, faults))
            .toList();
    learner = new ClockLearner(market, workload, ingresses, ClockSettings.DEFAULTS);
    learners.add(learner);
    health = new GatewayHealth(gateways.stream().map(VirtualGateway::getClock).toList());
    ServiceRule service = new ServiceRule(learner, workload.createRandom("tie seeds", 0));
    scorers.add(new RuleScorer(SERVICE_RULE, service, 1, health));
    modelScorer = new ModelScorer(learner, service, health, workload.createRandom("pairs", 0));
  }

  /** Simulates the warm-up and the whole duration of {@code market}. */
  public static SimulationReport runScenario(Market market) {
    ScenarioSimulation simulation = new ScenarioSimulation(market);
    simulation.addStampRules();
    simulation.addBaselines();
    return simulation.runWindows();
  }

  /** Like {@link #runScenario}, but scores only the service, raw stamps and the reference. */
  public static SimulationReport runWithoutBaselines(Market market) {
    ScenarioSimulation simulation = new ScenarioSimulation(market);
    simulation.addStampRules();
    return simulation.runWindows();
  }

  private static FaultPlan drawFaults(Market market, Workload workload, int ingressCount) {
    int gatewayCount = workload.getScenario().load().gatewayCount();
    List<String> ingressNames =
        IntStream.range(0, gatewayCount)
            .mapToObj(id -> VirtualIngress.getName(market.getIngressIndex(id, ingressCount)))
            .toList();
    List<String> relayNames =
        IntStream.range(0, workload.getScenario().participants().count())
            .mapToObj(index -> "relay-" + (index + 1))
            .toList();
    return FaultPlan.drawPlan(workload, ingressNames, relayNames);
  }

  private void addStampRules() {
    addKeyRule(
        REFERENCE_RULE,
        (orders, index) -> orders.stampsNs.getLong(index) - orders.meanErrorsNs.getLong(index));
    addKeyRule(RAW_RULE, (orders, index) -> orders.stampsNs.getLong(index));
  }

  private void addBaselines() {
    ServiceRule service = new ServiceRule(learner, workload.createRandom("tie seeds", 1));
    ClockSettings defaults = ClockSettings.DEFAULTS;
    var strictSettings =
        new ClockSettings(defaults.maxClockDeviationNs(), defaults.maxWindowNs(), true);
    var strictLearner = new ClockLearner(market, workload, ingresses, strictSettings);
    learners.add(strictLearner);
    addRule(
        "strict_reported_bounds",
        new ServiceRule(strictLearner, workload.createRandom("tie seeds", 2)),
        1);
    addKeyRule("learned offsets only", (orders, index) -> learner.getTimeNs(index));
    addKeyRule("arrival order", (orders, index) -> orders.arrivalTimesNs.getLong(index));
    addRule(
        "sampled times",
        Baselines.createSampledRule(service, workload.createRandom("samples", 0)),
        1);
    addRule("cycles as ties", Baselines.createCycleRule(service), 1);
    addRule("0.75 cut (Tommy)", Baselines.createCutRule(service), CUT_RULE_STRIDE);
    addRule("intervals (TrueTime)", Baselines.createIntervalRule(), 1);
  }

  private void addKeyRule(String name, Baselines.KeyFunction key) {
    addRule(name, Baselines.createKeyRule(key), 1);
  }

  private void addRule(String name, OrderingRule rule, int windowStride) {
    scorers.add(new RuleScorer(name, rule, windowStride, health));
  }

  private SimulationReport runWindows() {
    long orderCount = 0;
    long startNs = -scenario.warmupNs();
    while (startNs < scenario.durationNs()) {
      long endNs = Math.min(startNs + WINDOW_NS, startNs < 0 ? 0 : scenario.durationNs());
      window.clear();
      gateways.forEach(gateway -> gateway.sendFrames(endNs, window, learners));
      health.advanceTo(endNs, learner);
      if (startNs >= 0 && window.getCount() > 0) {
        List<int[]> races = findRaces();
        int[] block = findMiddleBlock();
        scorers.forEach(scorer -> scorer.scoreWindow(window, races, block));
        modelScorer.scoreWindow(window, races, endNs - startNs);
        orderCount += window.getCount();
      }
      learners.forEach(each -> each.finishWindow(endNs));
      startNs = endNs;
    }
    return new SimulationReport(
        scenario.name(),
        orderCount,
        scorers.stream().map(RuleScorer::createResult).toList(),
        modelScorer.createResult(scorers.getFirst()));
  }

  private List<int[]> findRaces() {
    Map<Integer, IntArrayList> indicesByRace = new TreeMap<>();
    for (int index = 0; index < window.getCount(); index++) {
      int raceId = window.raceIds.getInt(index);
      if (raceId != GatewaySchedule.NO_RACE) {
        indicesByRace.computeIfAbsent(raceId, _ -> new IntArrayList()).addInt(index);
      }
    }
    return indicesByRace.values().stream()
        .filter(indices -> indices.size() == scenario.load().races().gatewayCount())
        .map(IntArrayList::toIntArray)
        .toList();
  }

  private int[] findMiddleBlock() {
    trueTimeSorter.sortIndices(window.getCount(), window.trueTimesNs::getLong);
    int count = Math.min(BLOCK_ORDER_COUNT, window.getCount());
    int first = (window.getCount() - count) / 2;
    return IntStream.range(first, first + count).map(trueTimeSorter::getIndex).toArray();
  }
}
