package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.server.node.witness.Lineage;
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
      long epoch, long commitIndex, boolean isEndExpected) {
    restartWithPendingEnd();

    fixture.sources.getLast().reportObservedCommit(epoch, commitIndex);
    runHealthySource(AFTER_LEASE_MS);

    assertEquals(isEndExpected ? 1 : 0, fixture.sequencer.getCounters().committedSequence.get());
  }

  @Test
  void keptSequenceExcludesEndIfSecondIngressHasLostCommit() {
    disconnectGateway();
    Lineage lostCommit = fixture.getLineage().withEnd(1_000_000_000, 5);
    restartReplica(false);

    fixture.sources.getLast().reportObservedCommit(1, 0);
    runHealthySource(AFTER_LEASE_MS);
    fixture.reportLineages("ingress-2", lostCommit);
    fixture.runMilliseconds(10);
    fixture.reportLineages("ingress-2", lostCommit);
    fixture.forceRecovery();

    assertEquals(1, fixture.sequencer.getCounters().committedSequence.get());
    assertEquals(0, fixture.sequencer.getCounters().getKeptSequence());
  }

  @Test
  void publishesEndAfterSnapshotThatNoEntryFollows() {
    disconnectGateway();
    long lastIndex = fixture.getLineage().getLastIndex();
    restartReplica(true);
    assertEquals(0, fixture.sequencer.getCounters().committedSequence.get());

    fixture.sources.getLast().reportObservedCommit(1, lastIndex);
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
