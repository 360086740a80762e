package org.bilbrook.log.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogMembership.Member;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.LogVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryGateTest {
  private static final LogVersion FLOOR = new LogVersion(3, 640);

  private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("host", 1);
  private static final Configuration CONFIGURATION =
      Configuration.createInitial(
          Stream.of("r0", "r1", "r2").map(it -> new Member(it, ADDRESS, ADDRESS)).toList());

  private final RecoveryGate gate = new RecoveryGate();

  @Test
  void needsTwoRoundsFromTheSameIncarnations() {
    assertNull(completeRound(1, 2));
    assertNull(completeRound(1, 3));
    assertNotNull(completeRound(1, 3));
  }

  @Test
  void ignoresReportOfEarlierRound() {
    completeRound(1, 2);
    gate.addReport(gate.getRound(), createReport(1, 1, FLOOR));
    gate.addReport(gate.getRound() - 1, createReport(2, 1, FLOOR));

    assertNull(gate.pollStableReports(createReport(0, 1, FLOOR)));
  }

  @Test
  void selectsHighestTermAndMostCompleteLog() {
    RecoveryGate.Decision decision =
        new ReportSet(
                createReport(0, 2, new LogVersion(2, 6400)),
                List.of(createReport(1, 3, FLOOR), createReport(2, 7, LogVersion.EMPTY)))
            .decideRecovery();

    assertEquals(new RecoveryGate.Decision(7, FLOOR, Epoch.NONE, ""), decision);
  }

  @Test
  void admittedReplicaVotesOnlyOnceItsDiskReachesTheFloor() {
    gate.admitReplica(FLOOR);
    assertFalse(gate.tryOpen(new LogVersion(2, 6400)));
    assertFalse(gate.permitsVote(FLOOR));

    assertTrue(gate.tryOpen(FLOOR));
    assertTrue(gate.permitsVote(FLOOR));
  }

  @Test
  void restrictedReplicaVotesOnlyForLogThatReachesTheFloor() {
    gate.restrictVotes(FLOOR);

    assertFalse(gate.permitsVote(new LogVersion(3, 576)));
    assertTrue(gate.permitsVote(FLOOR));
  }

  /** In the second row, two followers lag behind different commits at different times. */
  @ParameterizedTest
  @CsvSource({"640, 1025, true", "1088, 2049, false", "640, 0, false"})
  void commitIsMissingOnlyIfMajorityLacksSameCommit(
      long peerEndPosition, long peerObservedPosition, boolean isMissing) {
    var reports =
        new ReportSet(
            createReport(0, 3, new LogVersion(3, 640), 1025),
            List.of(createReport(1, 3, new LogVersion(3, peerEndPosition), peerObservedPosition)));

    assertEquals(isMissing, reports.isCommitMissing());
  }

  private ReportSet completeRound(long firstIncarnation, long secondIncarnation) {
    gate.addReport(gate.getRound(), createReport(firstIncarnation, 1, FLOOR));
    gate.addReport(gate.getRound(), createReport(secondIncarnation, 1, FLOOR));
    return gate.pollStableReports(createReport(0, 1, FLOOR));
  }

  private static ReplicaReport createReport(long incarnation, long term, LogVersion version) {
    return createReport(incarnation, term, version, 0);
  }

  private static ReplicaReport createReport(
      long incarnation, long term, LogVersion version, long observedPosition) {
    return new ReplicaReport(
        "r" + Math.min(incarnation, 2),
        incarnation,
        Epoch.NONE,
        0,
        term,
        version,
        CONFIGURATION,
        true,
        CONFIGURATION.coreNames(),
        Fence.NONE,
        observedPosition,
        true,
        false,
        false,
        false,
        false,
        new StorageHealth(true, false, -1, RetentionReport.createUnlisted(true)));
  }
}
