package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackDetectorTest {
  private static final long EPOCH = 7;

  /** The entry at index 1024 advances the horizon from 100 to 200; markers precede it. */
  @ParameterizedTest
  @CsvSource({
    "512, 100, false",
    "960, 150, true",
    "1024, 150, true",
    "1024, 200, false",
    "2048, 150, true",
    "2048, 300, false"
  })
  void snapshotContradictsCommitWithSkippedHorizon(long index, long horizonNs, boolean isLost) {
    var state = new ReplicatedState();
    state.getRollbackDetector().recordEntry(EPOCH, 2, 1024, 100, 200);

    RollbackDetector detector =
        ReplicatedState.decodeSnapshot(state.encodeSnapshot()).getRollbackDetector();

    assertEquals(isLost, detector.contradictsCommit(EPOCH, index, horizonNs));
    assertFalse(detector.contradictsCommit(EPOCH + 1, index, horizonNs));
  }
}
