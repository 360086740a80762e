package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every client must trade while a majority, one ingress and one relay are healthy. */
class LastingFaultsTest {
  private static final long RECOVERY_TIMEOUT_MS = 15_000;

  private static List<ClusterTemplate> templates;

  @BeforeAll
  static void createTemplates(@TempDir Path directory) throws IOException {
    templates = ClusterTemplate.createVariants(directory);
  }

  static LongStream streamSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void tradesUnderSeveralFaults(long seed) {
    assertTradingUnderFaults(seed, LastingFaults::injectFaults);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void tradesUnderFaultsOnParticipantLinks(long seed) {
    assertTradingUnderFaults(
        seed,
        faults -> {
          faults.injectParticipantLinkFaults();
          faults.injectFaults();
        });
  }

  private static void assertTradingUnderFaults(long seed, Consumer<LastingFaults> injector) {
    long mixedSeed = new SplittableRandom(seed).nextLong();
    var run =
        new ScriptedRun(
            templates.get(Math.floorMod(seed, templates.size())), mixedSeed, RunLimits.PRODUCTION);
    var faults = new LastingFaults(run, new Random(mixedSeed));
    injector.accept(faults);
    // A fault in one direction can take effect only at a link's idle timeout of 2 s.
    run.runForMs(3000);

    assertTrue(
        run.awaitTrading(RECOVERY_TIMEOUT_MS),
        () ->
            "-Dsimulation.firstSeed=%d -Dsimulation.seedCount=1%n%s%n%s"
                .formatted(
                    seed, String.join("\n", faults.getTrace()), run.cluster.describeState()));
    // A participant can be changing its relay when the last batch is released.
    run.cluster.gateways.forEach(GatewayHost::stopSubmitting);
    run.runForMs(3000);
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 5000, 10_000})
  void participantsLeaveRelayWithDoubtfulClock(long bytesPerSecond) {
    ScriptedRun run = startRun();
    run.simulation.impairLinks("relay-1", listNames(run.cluster.replicas), 0, bytesPerSecond);
    // The relay's clock bound grows by 100 µs a second.
    run.runForMs(12_000);

    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void gatewaysLeaveIngressWithThrottledReplies() {
    ScriptedRun run = startRun();
    run.simulation.impairLinks("ingress-1", listNames(run.cluster.gateways), 0, 5000);

    assertTrue(run.awaitTrading(3000), "gateways stay on ingress-1");
  }

  @Test
  void gatewaysLeaveIngressThatReceivesNoFrames() {
    ScriptedRun run = startRun();
    run.cluster.gateways.forEach(host -> run.simulation.partitionOneWay(host.name, "ingress-1"));

    assertTrue(run.awaitTrading(3000), "gateways stay on ingress-1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4, 8, 20})
  void participantLeavesRelayWithDelayedLink(long delayMs) {
    ScriptedRun run = startRun();
    ParticipantHost participant = run.cluster.participants.getFirst();
    run.simulation.impairLinks(
        participant.getRelayName(),
        List.of(participant.name),
        delayMs * MILLISECOND_NS,
        Long.MAX_VALUE);

    assertTrue(run.awaitTrading(3000), "participant-0 stays on its relay");
  }

  @Test
  void drainsSlowRelayBesideOneThatHasRecovered() {
    ScriptedRun run = throttleRelaysInTurn();

    run.runForMs(4000);

    assertEquals(
        Set.of("relay-2"), run.findLeader().getContext().getTopology().get().findDrainedNames());
  }

  @Test
  void participantsLeaveSlowRelayForOneThatHasRecovered() {
    ScriptedRun run = throttleRelaysInTurn();

    assertTrue(run.awaitTrading(RECOVERY_TIMEOUT_MS), run.cluster::describeState);
  }

  private ScriptedRun throttleRelaysInTurn() {
    ScriptedRun run = startRun();
    List<String> participantNames = listNames(run.cluster.participants);
    run.simulation.impairLinks("relay-1", participantNames, 0, 3000);
    run.runForMs(3000);
    run.simulation.endImpairments();
    run.runForMs(1000);
    run.simulation.impairLinks("relay-2", participantNames, 0, 3000);
    return run;
  }

  private static ScriptedRun startRun() {
    return new ScriptedRun(
        templates.getFirst(), Long.getLong("simulation.firstSeed", 0), RunLimits.PRODUCTION);
  }

  private static List<String> listNames(List<? extends SimulatedHost> hosts) {
    return hosts.stream().map(host -> host.name).toList();
  }
}
