package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A state machine that counts entries and checks the listener contract. Each entry holds the
 * ordinal that its leader expected for it, so a gap in a leadership's entries is detected.
 */
final class TestApplication implements LogListener {
  private final CommitHistory history;
  private final ReplicatedLog log;
  private final Random random;
  private int commitCount;
  private int nextOrdinal;
  private long leaderTerm;
  private int restoreCount;
  private int snapshotLength = Integer.BYTES;

  TestApplication(CommitHistory history, ReplicatedLog log, Random random) {
    this.history = history;
    this.log = log;
    this.random = random;
  }

  int getCommitCount() {
    return commitCount;
  }

  int getRestoreCount() {
    return restoreCount;
  }

  void setSnapshotLength(int snapshotLength) {
    this.snapshotLength = snapshotLength;
  }

  boolean isLeader() {
    return leaderTerm != 0;
  }

  int poll() {
    return log.poll(this);
  }

  /** Proposes one entry, and returns whether the log accepted it. */
  boolean proposeEntry(int length) {
    byte[] content = new byte[Math.max(length, Integer.BYTES)];
    random.nextBytes(content);
    var entry = new UnsafeBuffer(content);
    entry.putInt(0, nextOrdinal);
    boolean isAccepted = isLeader() && log.append(leaderTerm, entry, 0, content.length);
    nextOrdinal += isAccepted ? 1 : 0;
    return isAccepted;
  }

  @Override
  public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
    assertEquals(commitCount, buffer.getInt(offset), "an entry committed at another ordinal");
    assertTrue(leaderTerm == 0 || leaderTerm == term, "another term's entry during a leadership");
    history.recordEpoch(log.getEpoch());
    history.recordCommit(
        commitCount++, CommitHistory.Commit.create(index, term, buffer, offset, length));
  }

  @Override
  public void onLeadershipGained(long term) {
    assertEquals(0, leaderTerm, "the previous leadership was not ended");
    history.recordEpoch(log.getEpoch());
    history.recordLeadership(term);
    leaderTerm = term;
    nextOrdinal = commitCount;
  }

  @Override
  public void onLeadershipLost() {
    assertNotEquals(0, leaderTerm, "no leadership to lose");
    leaderTerm = 0;
  }

  @Override
  public byte[] createSnapshot() {
    return ByteBuffer.allocate(snapshotLength).putInt(commitCount).array();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    int restoredCount = ByteBuffer.wrap(snapshot).getInt();
    assertEquals(0, leaderTerm, "a snapshot was restored during a leadership");
    assertTrue(restoredCount >= commitCount, "a snapshot moved the state backwards");
    commitCount = restoredCount;
    restoreCount++;
  }
}
