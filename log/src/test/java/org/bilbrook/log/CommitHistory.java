package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.agrona.DirectBuffer;

/** The one sequence of entries that every replica must deliver and store. */
final class CommitHistory {
  record Commit(long index, long term, long checksum) {
    static Commit create(long index, long term, DirectBuffer buffer, int offset, int length) {
      byte[] bytes = new byte[length];
      buffer.getBytes(offset, bytes);
      var checksum = new CRC32();
      checksum.update(bytes);
      return new Commit(index, term, checksum.getValue());
    }
  }

  private final List<Commit> commits = new ArrayList<>();
  private final Set<Long> ledTerms = new HashSet<>();

  private final Set<Long> usedEpochs = new HashSet<>(Set.of(0L));
  private long currentEpoch;

  /** Checks that the epoch is the same on all replicas, and new after each accepted loss. */
  void recordEpoch(long epoch) {
    if (currentEpoch == 0) {
      assertTrue(usedEpochs.add(epoch), "epoch " + epoch + " is not new");
      currentEpoch = epoch;
    }
    assertEquals(currentEpoch, epoch, "the epoch changed");
  }

  int getCommitCount() {
    return commits.size();
  }

  Commit getCommit(int ordinal) {
    return commits.get(ordinal);
  }

  int getLeadershipCount() {
    return ledTerms.size();
  }

  void recordCommit(int ordinal, Commit commit) {
    if (ordinal == commits.size()) {
      commits.add(commit);
    }
    assertEquals(commits.get(ordinal), commit, "committed entry " + ordinal + " changed");
  }

  void recordLeadership(long term) {
    assertTrue(ledTerms.add(term), "two leaders in term " + term);
  }

  /** Accepts the loss of all commits from {@code index} on, after a forced recovery. */
  void discardFromIndex(long index) {
    currentEpoch = 0;
    commits.removeIf(commit -> commit.index() >= index);
  }

  /** Checks that {@code reader} returns exactly the commits in its range, and returns how many. */
  int verifyReader(LogReader reader) {
    long index = 0;
    int count = 0;
    for (Commit expected : commits) {
      if (expected.index() >= reader.getFirstIndex() && expected.index() <= reader.getLastIndex()) {
        assertTrue(reader.readEntry(index));
        assertEquals(expected, getLoadedCommit(reader));
        index = expected.index() + 1;
        count++;
      }
    }
    assertFalse(reader.readEntry(index));
    return count;
  }

  static Commit getLoadedCommit(LogReader reader) {
    DirectBuffer entry = reader.getEntry();
    return Commit.create(reader.getEntryIndex(), reader.getEntryTerm(), entry, 0, entry.capacity());
  }
}
