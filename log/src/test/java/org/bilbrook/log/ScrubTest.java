package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.RecordView;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub finds damage that no reader has met. All durations are virtual. */
class ScrubTest {
  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica replica = cluster.listFollowers().getFirst();

  @ParameterizedTest
  @ValueSource(ints = {0, 17, RecordView.HEADER_LENGTH})
  void repairsOpenSegment(int recordOffset) {
    cluster.awaitConvergence();
    cluster.setProposalIntervalMs(0);
    long index = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    assertEquals(index / SEGMENT_LENGTH, cluster.getStatus(replica).lastIndex() / SEGMENT_LENGTH);
    String name = LogFiles.getSegmentName(index / SEGMENT_LENGTH);
    int offset = (int) (index % SEGMENT_LENGTH) + recordOffset;
    byte expected = replica.getDisk().readAll(name)[offset];
    replica.getDisk().flipBit(name, offset);

    replica.getLog().getHistoryAgent().requestScrub();
    cluster.runForMs(2000);

    assertEquals(expected, replica.getDisk().readAll(name)[offset]);
    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
  }
}
