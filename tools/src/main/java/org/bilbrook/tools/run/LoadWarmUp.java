package org.bilbrook.tools.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Load;

/**
 * Gets the load generator, the client library and the checker compiled before a run, by running a
 * small version of its scenario against a separate, temporary cluster. The measured cluster stays
 * cold and sees no order outside the scenario. See journal/load-threads.md.
 */
final class LoadWarmUp {
  /** With fewer cores, compiling a second cluster takes longer than the whole run. */
  private static final int MIN_CORE_COUNT = 16;

  private static final long SECOND_NS = 1_000_000_000;
  private static final int CLIENT_COUNT = 30;
  private static final double FEED_BYTES_PER_SECOND = 4e6;
  private static final ThreadLayout LAYOUT = new ThreadLayout(1, 2, 2, 1);

  private LoadWarmUp() {}

  /** Returns whether a run with {@code layout} is heavy enough to fall behind while it is cold. */
  static boolean isNeeded(ThreadLayout layout, int coreCount) {
    return coreCount >= MIN_CORE_COUNT
        && layout.gatewayThreadCount() + layout.participantThreadCount() > 6;
  }

  /** Runs the warm-up for {@code scenario}; its result counts if it shows a safety violation. */
  static RunResult runWarmUp(Scenario scenario) throws IOException, InterruptedException {
    var options = new RunOptions(null, null, _ -> LAYOUT, Map.of(), false, false);
    RunResult result =
        new LocalRun(reduceScenario(scenario), options, new PrintWriter(Writer.nullWriter())).run();
    // Otherwise the first collection of the run would have the warm-up's garbage to free.
    System.gc();
    return result;
  }

  /** Otherwise the first event deoptimizes the load threads, which may never catch up again. */
  private static Scenario.ClockEvent reduceClockEvent(Scenario.ClockEvent event) {
    return new Scenario.ClockEvent(
        event.kind(),
        0,
        Math.min(event.rampNs(), SECOND_NS),
        event.targetNs(),
        event.declared(),
        event.gatewayRanks().stream().map(rank -> rank % CLIENT_COUNT).distinct().toList(),
        Math.min(event.gatewayCount(), 1));
  }

  /** The faults make the compiled code include reconnection and replay. */
  private static Scenario reduceScenario(Scenario scenario) {
    Load load = scenario.load();
    double recordLength = load.payloadBytes().getMean() + BatchView.RECORD_LENGTH;
    return new Scenario(
        "load-warm-up",
        scenario.seed(),
        SECOND_NS,
        2 * SECOND_NS,
        new Load(
            FEED_BYTES_PER_SECOND / recordLength,
            CLIENT_COUNT,
            1,
            load.payloadBytes(),
            load.basketOrders(),
            List.of(),
            new Scenario.Races(1_000, 4, load.races().spreadNs(), CLIENT_COUNT)),
        scenario.clockGroups(),
        scenario.clockEvents().stream().map(LoadWarmUp::reduceClockEvent).toList(),
        new Scenario.Participants(CLIENT_COUNT, scenario.participants().useClockGroups()),
        List.of(
            new Fault(Fault.Kind.DISCONNECT, Fault.Target.GATEWAY, 0, SECOND_NS / 10, 2),
            new Fault(Fault.Kind.DISCONNECT, Fault.Target.PARTICIPANT, 0, SECOND_NS / 10, 2)));
  }
}
