package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late marks while a relay's clock is behind the leader's. Either of the two can be wrong. */
class SlowRelayClockTest {
  private static final long PATH_DELAY_NS = 50_000;

  @TempDir Path directory;
  private final Map<String, SwitchableMarketClock> clocksByRelay = new HashMap<>();
  private SimulatedTree tree;
  private SwitchableMarketClock slowClock;

  @BeforeEach
  void startTree() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.simulation.setDelay(PATH_DELAY_NS, 0);
    long offsetNs = tree.getMarketTimeNs() - tree.simulation.getTimeNs();
    for (String name : new String[] {"relay-1", "relay-2"}) {
      clocksByRelay.put(name, new SwitchableMarketClock(tree.simulation.getClock(), offsetNs));
      tree.clocksByNode.put(name, clocksByRelay.get(name));
      tree.killNode(name);
      tree.startRelay(name);
    }
    slowClock = clocksByRelay.get("relay-1");
    tree.addLiveParticipants(2);
    tree.runBatches(300);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 20, 800})
  void marksDeliveriesOfOldAndNewSessions(long suspensionMs) {
    suspendWithoutProbes(suspensionMs);
    tree.runBatches(100);
    tree.addLiveParticipants(4);
    tree.runBatches(400);

    tree.assertPromisesHold();
  }

  @Test
  void marksLastUntilProbeVerifiesClock() {
    suspendWithoutProbes(20);
    tree.runBatches(10);
    delayKeys(20 * MILLISECOND_NS);
    tree.runBatches(600);
    tree.assertPromisesHold();

    delayKeys(0);
    slowClock.setUndetectedJump(0);
    slowClock.setVerifiedTimeNs(Long.MAX_VALUE);
    tree.runBatches(3000);

    assertEquals(0, countLateMarks(200));
  }

  /** The relay's clock and the keys' times agree, as they do without either fault. */
  @Test
  @ExpectedFailure("journal/bugs/paused-relay-hides-lateness.md")
  void marksDeliveriesWhoseKeysAreDelayedByAsMuchAsClockIsBehind() {
    delayKeys(20 * MILLISECOND_NS);
    suspendWithoutProbes(20);
    tree.runBatches(600);

    tree.assertPromisesHold();
  }

  @ParameterizedTest
  @ValueSource(longs = {500_000, 1_500_000})
  void leaderThatIsAheadWithinItsBoundCausesNoMark(long errorNs) {
    tree.marketClock.setError(errorNs);

    assertEquals(0, countLateMarks(400));
  }

  @ParameterizedTest
  @ValueSource(longs = {500_000, 1_500_000, 50_000_000})
  void jumpOfLeaderReleasesNothingEarlyAndCausesMarksOnlyUntilNextProbe(long jumpNs) {
    var raw = new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw"));
    raw.openFeed(tree.cluster.getNode("relay-1").ports().getFirmPort(0));
    tree.runBatches(100);
    long firstBatchNumber = tree.log.getLastBatchNumber() + 1;
    long jumpTimeNs = tree.getMarketTimeNs();
    clocksByRelay.values().forEach(clock -> clock.setVerifiedTimeNs(jumpTimeNs));
    tree.marketClock.setVerifiedTimeNs(jumpTimeNs);
    tree.marketClock.setUndetectedJump(jumpNs);
    tree.runBatches(10);
    Map<Long, Long> keyTimesNs = new HashMap<>(raw.keyTimesNs);

    // A probe returns on each link: the leader's bound covers its jump, and the relays are right.
    tree.marketClock.setUndetectedJump(0);
    tree.marketClock.setError(jumpNs);
    clocksByRelay.values().forEach(clock -> clock.setVerifiedTimeNs(clock.getTimeNs()));
    tree.runBatches(1);

    assertEquals(0, countLateMarks(400));
    keyTimesNs.forEach(
        (batchNumber, timeNs) -> {
          long releaseTimeNs =
              tree.participants.getFirst().getDelivery(batchNumber).releaseTimeNs();
          long leadNs = releaseTimeNs - (timeNs - jumpNs);
          assertTrue(
              batchNumber < firstBatchNumber || leadNs <= tree.settings.spreadTargetNs() / 4,
              "leadNs " + leadNs);
        });
  }

  /** Sets the clock of relay-1 back, as a suspension of its host does, and ends its probes. */
  private void suspendWithoutProbes(long durationMs) {
    slowClock.setVerifiedTimeNs(slowClock.getTimeNs());
    tree.setPaused("relay-1", true);
    tree.runBatches((int) durationMs);
    slowClock.setUndetectedJump(-durationMs * MILLISECOND_NS);
    tree.setPaused("relay-1", false);
  }

  private void delayKeys(long delayNs) {
    tree.simulation.setDelay("replica-1", "relay-1", PATH_DELAY_NS + delayNs, 0);
  }

  /** Runs {@code batchCount} batches, and returns how many keys the relays mark late meanwhile. */
  private long countLateMarks(int batchCount) {
    long initialCount = getLateMarkCount();
    tree.runBatches(batchCount);
    return getLateMarkCount() - initialCount;
  }

  private long getLateMarkCount() {
    return tree.firstWorkerByRelay.values().stream()
        .mapToLong(worker -> worker.getContext().lateDeliveryCount.get())
        .sum();
  }
}
