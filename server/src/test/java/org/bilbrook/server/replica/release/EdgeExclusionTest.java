package org.bilbrook.server.replica.release;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.replica.health.SimulatedPlacement;
import org.junit.jupiter.api.Test;

/** Two edge relays, after the return of relay0. All participants leave an excluded relay. */
class EdgeExclusionTest {
  private static final int PARTICIPANT_COUNT = 1000;
  private static final long OVERLOAD_LAG_NS = 20_000_000;
  private static final List<String> RELAYS = List.of("relay0", "relay1");

  private final LiveTopology topology = SimulatedPlacement.createTopology(1, RELAYS.size());
  private final EdgeMeter meter =
      new EdgeMeter(ReleaseSettings.DEFAULTS.spreadTargetNs(), topology);
  private final SimulatedPlacement placement =
      new SimulatedPlacement(
          topology, () -> meter.updateReports(this.nowNs), () -> this.nowNs, false);
  private int loadedIndex = 1;
  private int lateArrivalIndex = -1;
  private int firstReportingIndex;
  private boolean isBalanced;
  private int moveCount;
  private long nowNs;

  @Test
  void movesParticipantsOnceIfLagFollowsThem() {
    runReports(50, index -> index == loadedIndex ? OVERLOAD_LAG_NS : 0);

    assertEquals(1, moveCount);
    assertEquals(List.of(), meter.listDrainedRelays());
  }

  @Test
  void excludesOtherRelayForItsOwnLaterFault() {
    runReports(5, index -> index == 1 ? OVERLOAD_LAG_NS : 0);
    runReports(15, _ -> 0);
    runReports(2, index -> index == 0 ? OVERLOAD_LAG_NS : 0);

    assertEquals(List.of("relay0"), meter.listDrainedRelays());
  }

  @Test
  void excludesRelayForLateArrivalsAlthoughEarlierDrainDidNotHelp() {
    runReports(20, index -> index == loadedIndex ? OVERLOAD_LAG_NS : 0);
    lateArrivalIndex = loadedIndex;

    runReports(2, _ -> 0);

    assertEquals(List.of(RELAYS.get(lateArrivalIndex)), meter.listDrainedRelays());
  }

  @Test
  void movesNobodyToRestartedRelayBeforeItsParticipantsHaveReturned() {
    restartFirstRelay();

    runReports(20, index -> index == loadedIndex ? OVERLOAD_LAG_NS : 0);

    assertEquals(0, moveCount);
  }

  @Test
  void excludesSlowRelayAfterReturnPeriodOfRestartedOne() {
    restartFirstRelay();

    runReports(32, index -> index == 1 ? OVERLOAD_LAG_NS : 0);

    assertEquals(List.of("relay1"), meter.listDrainedRelays());
  }

  /** Batches as short as the first few participants need would overload the other relay. */
  @Test
  void keepsBatchIntervalOfLoadedRelayWhileParticipantsReturnToOther() {
    for (int count = 1; count <= PARTICIPANT_COUNT / 2; count++) {
      int otherCount = PARTICIPANT_COUNT - count;
      reportCost("relay0", count, 8_000L * count);
      reportCost("relay1", otherCount, 10_000L * otherCount);

      assertEquals(10_000L * otherCount, meter.combineTimings().keyCostNs());
      assertEquals(10_000L * otherCount, meter.combineTimings().roundCostNs());
    }
  }

  @Test
  void ignoresCostOfRelayThatIsSlowForEachParticipant() {
    reportCost("relay0", 400, 2_000_000);
    reportCost("relay1", 600, 12_000_000);

    assertEquals(2_000_000, meter.combineTimings().keyCostNs());
  }

  private void reportCost(String relay, int participantCount, long costNs) {
    RelayReportEncoder report =
        new FeedCodec()
            .startMessage(new RelayReportEncoder())
            .isWarmingUp((short) 0)
            .timeNs(++nowNs)
            .participantCount(participantCount)
            .participantCapacity(4096);
    new TreeTiming(0, 0, 0, costNs, costNs, costNs, 0).encode(report);
    meter.recordReport(
        relay,
        "",
        new RelayReportDecoder().wrapAndApplyHeader(report.buffer(), 0, new MessageHeaderDecoder()),
        nowNs);
  }

  /** Each relay has half of the participants, until relay1 takes all while relay0 is down. */
  private void restartFirstRelay() {
    isBalanced = true;
    runReports(1, _ -> 0);
    isBalanced = false;
    firstReportingIndex = 1;
    runReports(1, _ -> 0);
    runReports(40, _ -> OVERLOAD_LAG_NS);
    firstReportingIndex = 0;
  }

  private int getParticipantCount(int index) {
    return isBalanced ? PARTICIPANT_COUNT / 2 : index == loadedIndex ? PARTICIPANT_COUNT : 0;
  }

  private void runReports(int durationS, IntToLongFunction computeSendLagNs) {
    long endNs = nowNs + durationS * 1_000_000_000L;
    for (; nowNs < endNs; nowNs += ChildRelays.HEARTBEAT_INTERVAL_NS) {
      for (int index = firstReportingIndex; index < RELAYS.size(); index++) {
        RelayReportEncoder report =
            new FeedCodec()
                .startMessage(new RelayReportEncoder())
                .isWarmingUp((short) 0)
                .timeNs(nowNs)
                .sendLagNs(computeSendLagNs.applyAsLong(index))
                .arrivalLagNs(index == lateArrivalIndex ? OVERLOAD_LAG_NS : 0)
                .participantCount(getParticipantCount(index))
                .participantCapacity(4096);
        meter.recordReport(
            RELAYS.get(index),
            "",
            new RelayReportDecoder()
                .wrapAndApplyHeader(report.buffer(), 0, new MessageHeaderDecoder()),
            nowNs);
      }
      placement.doWork();
      if (meter.listDrainedRelays().contains(RELAYS.get(loadedIndex))) {
        loadedIndex = 1 - loadedIndex;
        moveCount++;
      }
    }
  }
}
