package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.log.storage.CommitCheckpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session end is pending when a replica starts, whose log may be rolled back. */
class UnconfirmedLogTest {
  private static final int AFTER_LEASE_MS = 1010;

  private final SequencerFixture fixture = new SequencerFixture(1, 2);

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 1000000000, false", "1, 0, true"})
  void publishesEndOnlyIfLogHasCommitOfIngress(
      long storedEpoch, long storedIndex, boolean isEndExpected) {
    restartWithPendingEnd();

    fixture.sources.getLast().reportStoredCommit(storedEpoch, storedIndex);
    runHealthySource(AFTER_LEASE_MS);

    assertEquals(isEndExpected ? 1 : 0, fixture.sequencer.getCounters().committedSequence.get());
  }

  @Test
  void keptSequenceExcludesEndIfSecondIngressHasLostCommit() {
    disconnectGateway();
    var lostCommit = new CommitCheckpoint(1, 1_000_000_000, fixture.getTimeNs());
    restartReplica(false);

    fixture.sources.getLast().reportStoredCommit(1, 0);
    runHealthySource(AFTER_LEASE_MS);
    fixture.sources.getFirst().reportStoredCommit(lostCommit, false);
    fixture.runMilliseconds(10);
    fixture.forceRecovery();

    assertEquals(1, fixture.sequencer.getCounters().committedSequence.get());
    assertEquals(0, fixture.sequencer.getCounters().getKeptSequence());
  }

  @Test
  void publishesEndAfterSnapshotThatNoEntryFollows() {
    disconnectGateway();
    CommitCheckpoint lastCommit = fixture.log.getLastCommit();
    restartReplica(true);
    assertEquals(0, fixture.sequencer.getCounters().committedSequence.get());

    fixture.sources.getLast().reportStoredCommit(lastCommit, false);
    runHealthySource(AFTER_LEASE_MS);

    assertEquals(1, fixture.sequencer.getCounters().committedSequence.get());
  }

  private void restartWithPendingEnd() {
    disconnectGateway();
    restartReplica(false);
  }

  private void disconnectGateway() {
    ScriptedSource stalled = fixture.sources.getFirst();
    stalled.cancelsOnDisconnect = true;
    fixture.logOn(stalled, 0);
    runHealthySource(600);
  }

  private void runHealthySource(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      fixture.sources.getLast().closeThrough(fixture.getTimeNs());
      fixture.runMilliseconds(10);
    }
  }

  private void restartReplica(boolean isFromSnapshot) {
    fixture.replaceLeader(isFromSnapshot);
    fixture.runMilliseconds(2000);
  }
}
