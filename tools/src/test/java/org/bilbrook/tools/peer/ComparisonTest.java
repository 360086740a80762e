package org.bilbrook.tools.peer;

import static org.bilbrook.tools.peer.TrialResult.Outcome.COMPLETE;
import static org.bilbrook.tools.peer.TrialResult.Outcome.INCOMPLETE;
import static org.bilbrook.tools.peer.TrialResult.Outcome.PROMISE_BROKEN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.scenario.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonTest {
  private static final SystemRunner SERVICE = createRunner(2000, 9e6);
  private static final SystemRunner PEER = createRunner(8000, 3e6);

  @Test
  void givesRatiosOfMediansAtRatesWithinRefusalLimit() throws Exception {
    Comparison.Result result =
        compareSystems(
            replaceFirstRun(SERVICE, new TrialResult(1, 1, 9e5, 9e5, 0, COMPLETE)), PEER);

    assertEquals(0.25, result.p99Ratio());
    assertEquals(3, result.throughputRatio(), 0.36);
    assertEquals(0, result.computeExitStatus());
  }

  @ParameterizedTest
  @CsvSource({"0, INCOMPLETE", "0, ERROR", "1.1e-4, COMPLETE"})
  void givesNoRatioAfterOneFailedRun(double refusedShare, TrialResult.Outcome outcome)
      throws Exception {
    var failedRun = new TrialResult(1, 1, 1, 1, refusedShare, outcome);

    Comparison.Result result = compareSystems(SERVICE, replaceFirstRun(PEER, failedRun));

    assertNull(result.p99Ratio());
    assertEquals(0.25, result.bareP99Ratio());
    assertEquals(2, result.computeExitStatus());
    assertNull(compareSystems(replaceFirstRun(SERVICE, failedRun), PEER).p99Ratio());
  }

  @Test
  void givesNoRatioAfterStallOfPeer() throws Exception {
    var stalledRun = new TrialResult(1, 2100, 859_000, 999_000, 0, COMPLETE);

    Comparison.Result result = compareSystems(SERVICE, replaceFirstRun(PEER, stalledRun));

    assertNull(result.p99Ratio());
    assertEquals(2, result.computeExitStatus());
  }

  @Test
  void countsMessageHeadersInPeerLog() {
    var workload = new Workload(ScenarioParser.readScenario(Path.of("../scenarios/peak.toml")));

    // The orders alone take 3 GB, and the deletion of old segments starts at 4 GiB.
    assertTrue(AeronTuning.estimateLogBytes(workload) > 4L << 30);
  }

  @Test
  void doesNotTakeErrorInSearchForCapacity() throws Exception {
    SystemRunner failingPeer =
        (load, isBare) -> {
          if (load.ordersPerSecond() > 2.5e6) {
            throw new IOException("the peer's client exited with status 1");
          }
          return PEER.runTrial(load, isBare);
        };

    Comparison.Result result = compareSystems(SERVICE, failingPeer);

    assertNull(result.throughputRatio());
    assertEquals(0.25, result.p99Ratio());
    assertEquals(2, result.computeExitStatus());
  }

  @Test
  void reportsBrokenPromiseBeforeFailedRun() throws Exception {
    SystemRunner service = replaceFirstRun(SERVICE, new TrialResult(1, 1, 1, 1, 0, PROMISE_BROKEN));

    assertEquals(1, compareSystems(service, PEER).computeExitStatus());
  }

  @Test
  void timesOrderToItsLastReceiver() {
    var clock = new CachedNanoClock();
    var recorder = new LatencyRecorder(2, clock);
    recorder.startWarmUp(0);
    var message = new UnsafeBuffer(new byte[2 * LatencyRecorder.ORDER_HEADER_LENGTH]);
    LatencyRecorder.writeOrderHeader(message, 0, -1, 0, 0);
    LatencyRecorder.writeOrderHeader(message, LatencyRecorder.ORDER_HEADER_LENGTH, 100, 0, 0);
    recorder.addMessage(message, 0, message.capacity());

    clock.update(600);
    recorder.completeNextMessage(1);
    assertEquals(0, recorder.recordNextMessage());
    clock.update(1100);
    recorder.completeNextMessage(0);
    assertEquals(1, recorder.recordNextMessage());

    assertEquals(new TrialResult(1, 1, 1, 1, 0, COMPLETE), recorder.createResult(1, 1));
    assertEquals(INCOMPLETE, recorder.createResult(1, 2).outcome());
  }

  /**
   * Returns a system that refuses exactly 0.01% up to {@code capacity}, and slightly more above.
   */
  private static SystemRunner createRunner(double p99Us, double capacity) {
    return (load, _) -> {
      double refusedShare = load.ordersPerSecond() <= capacity ? 1e-4 : 1.1e-4;
      return new TrialResult(load.ordersPerSecond(), 1, p99Us, p99Us, refusedShare, COMPLETE);
    };
  }

  private static SystemRunner replaceFirstRun(SystemRunner runner, TrialResult firstResult) {
    var isFirstRun = new AtomicBoolean(true);
    return (load, isBare) ->
        isFirstRun.getAndSet(false) ? firstResult : runner.runTrial(load, isBare);
  }

  private static Comparison.Result compareSystems(SystemRunner service, SystemRunner peer)
      throws InterruptedException {
    return new Comparison(
            ScenarioParser.readScenario(Path.of("../scenarios/peak.toml")),
            service,
            peer,
            3,
            TimeUnit.SECONDS.toNanos(30),
            new PrintWriter(Writer.nullWriter()))
        .compareSystems(EnumSet.allOf(Comparison.Ratio.class));
  }
}
