package org.bilbrook.server.replica.release;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two edge relays, after the return of relay-1. All participants leave an excluded relay. */
class EdgeExclusionTest {
  private static final int PARTICIPANT_COUNT = 1000;
  private static final long OVERLOAD_LAG_NS = 20_000_000;
  private static final List<String> RELAYS = List.of("relay-1", "relay-2");

  private EdgeMonitor monitor;
  private int loadedIndex = 1;
  private int lateArrivalIndex = -1;
  private int firstReportingIndex;
  private boolean isBalanced;
  private int moveCount;
  private long nowNs;

  @BeforeEach
  void createMonitor(@TempDir Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      ClusterConfig cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
      monitor =
          new EdgeMonitor(
              new TreeNode(
                  cluster,
                  cluster.getNode("replica-1"),
                  ReleaseSettings.DEFAULTS,
                  null,
                  null,
                  null,
                  null));
    }
  }

  @Test
  void movesParticipantsOnceIfLagFollowsThem() {
    runReports(50, index -> index == loadedIndex ? OVERLOAD_LAG_NS : 0);

    assertEquals(1, moveCount);
    assertEquals(List.of(), monitor.getExcludedRelays());
  }

  @Test
  void excludesOtherRelayForItsOwnLaterFault() {
    runReports(5, index -> index == 1 ? OVERLOAD_LAG_NS : 0);
    runReports(15, _ -> 0);
    runReports(2, index -> index == 0 ? OVERLOAD_LAG_NS : 0);

    assertEquals(List.of("relay-1"), monitor.getExcludedRelays());
  }

  @Test
  void excludesRelayForLateArrivalsDespiteLoadLimitOfOther() {
    runReports(20, index -> index == loadedIndex ? OVERLOAD_LAG_NS : 0);
    lateArrivalIndex = loadedIndex;

    runReports(2, _ -> 0);

    assertEquals(List.of(RELAYS.get(lateArrivalIndex)), monitor.getExcludedRelays());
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

    assertEquals(List.of("relay-2"), monitor.getExcludedRelays());
  }

  /** Batches as short as the first few participants need would overload the other relay. */
  @Test
  void keepsBatchIntervalOfLoadedRelayWhileParticipantsReturnToOther() {
    for (int count = 1; count <= PARTICIPANT_COUNT / 2; count++) {
      int otherCount = PARTICIPANT_COUNT - count;
      reportCost("relay-1", count, 8_000L * count);
      reportCost("relay-2", otherCount, 10_000L * otherCount);

      assertEquals(10_000L * otherCount, monitor.combineTimings().keyCostNs());
      assertEquals(10_000L * otherCount, monitor.combineTimings().roundCostNs());
    }
  }

  @Test
  void ignoresCostOfRelayThatIsSlowForEachParticipant() {
    reportCost("relay-1", 400, 2_000_000);
    reportCost("relay-2", 600, 12_000_000);

    assertEquals(2_000_000, monitor.combineTimings().keyCostNs());
  }

  private void reportCost(String relay, int participantCount, long costNs) {
    RelayReportEncoder report =
        new FeedCodec()
            .startMessage(new RelayReportEncoder())
            .timeNs(++nowNs)
            .participantCount(participantCount)
            .participantCapacity(4096);
    new TreeTiming(0, 0, 0, costNs, costNs, costNs, 0).encode(report);
    monitor.recordReport(
        relay,
        "",
        new RelayReportDecoder().wrapAndApplyHeader(report.buffer(), 0, new MessageHeaderDecoder()),
        nowNs);
  }

  /** Each relay has half of the participants, until relay-2 takes all while relay-1 is down. */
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
                .timeNs(nowNs)
                .sendLagNs(computeSendLagNs.applyAsLong(index))
                .arrivalLagNs(index == lateArrivalIndex ? OVERLOAD_LAG_NS : 0)
                .participantCount(getParticipantCount(index))
                .participantCapacity(4096);
        monitor.recordReport(
            RELAYS.get(index),
            "",
            new RelayReportDecoder()
                .wrapAndApplyHeader(report.buffer(), 0, new MessageHeaderDecoder()),
            nowNs);
      }
      monitor.updateHealth(nowNs);
      if (monitor.getExcludedRelays().contains(RELAYS.get(loadedIndex))) {
        loadedIndex = 1 - loadedIndex;
        moveCount++;
      }
    }
  }
}
