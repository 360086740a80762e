package org.bilbrook.server.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.storage.CommitCheckpoint;
import org.bilbrook.protocol.EntryView;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last commits that the ingresses have reported. A rolled-back log can grow before its loss is
 * revealed, and these show a forced recovery which records have the sequence numbers of lost ones.
 * Thread-safe.
 */
final class ReportedCommits {
  /** The index in the report of an epoch that has ended. No log of that epoch contains it. */
  static final long EPOCH_END_INDEX = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(ReportedCommits.class);

  private record Reporter(int sourceId, boolean isStored) {}

  private final Map<Reporter, CommitCheckpoint> commitsByReporter = new HashMap<>();
  private List<CommitCheckpoint> peerCommits = List.of();

  /** Returns the commits of {@code epoch} that ingresses have reported to this replica. */
  synchronized List<CommitCheckpoint> listCommits(long epoch) {
    return commitsByReporter.values().stream().filter(it -> it.epoch() == epoch).toList();
  }

  /** Adopts the reports that other replicas have received, before a forced recovery. */
  synchronized void setPeerCommits(List<CommitCheckpoint> commits) {
    peerCommits = List.copyOf(commits);
  }

  synchronized void recordCommit(int sourceId, boolean isStored, CommitCheckpoint commit) {
    if (commit.epoch() != 0 && commit.index() > 0) {
      commitsByReporter.merge(
          new Reporter(sourceId, isStored),
          commit,
          (previous, next) -> next.supersedesCheckpoint(previous) ? next : previous);
    }
  }

  /** Returns the commits of the epochs before {@code currentEpoch}. */
  private synchronized List<CommitCheckpoint> listEarlierCommits(long currentEpoch) {
    return Stream.concat(commitsByReporter.values().stream(), peerCommits.stream())
        .filter(it -> it.epoch() != currentEpoch)
        .distinct()
        .toList();
  }

  /** Discards the commits of the epochs before {@code currentEpoch}. */
  synchronized void discardEarlierCommits(long currentEpoch) {
    commitsByReporter.values().removeIf(it -> it.epoch() != currentEpoch);
    peerCommits = peerCommits.stream().filter(it -> it.epoch() == currentEpoch).toList();
  }

  /**
   * Returns {@code point} without the records that followed a rollback, or null while {@code log}
   * is not readable up to {@code appliedIndex}. Blocks on disk reads.
   */
  @Nullable RestorePoint limitRestorePoint(
      RestorePoint point, ReplicatedLog log, long appliedIndex) {
    List<CommitCheckpoint> commits = listEarlierCommits(point.epoch());
    if (commits.isEmpty()) {
      return point;
    }
    try (LogReader reader = log.openReader()) {
      return reader.getLastIndex() < appliedIndex
          ? null
          : new RestorePoint(
              point.epoch(), Math.min(point.keptSequence(), findMaxKeptSequence(reader, commits)));
    }
  }

  /**
   * Returns the last sequence number before the first term that began after a lost commit, or
   * {@link Long#MAX_VALUE} if there is no such term. Only a rollback lets such a term begin.
   */
  private static long findMaxKeptSequence(LogReader reader, List<CommitCheckpoint> commits) {
    long maxSequence = Long.MAX_VALUE;
    for (CommitCheckpoint commit : commits) {
      try {
        if (lacksCommit(reader, commit) && readFirstEntryOfLaterTerm(reader, commit.horizonNs())) {
          maxSequence = Math.min(maxSequence, wrapEntry(reader).getFirstSequence() - 1);
        }
      } catch (CorruptLogException e) {
        // The segment may be damaged on every replica, which must not prevent the recovery.
        LOG.error(
            "kept_sequence may cover lost orders: cannot check {}: {}", commit, e.getMessage());
      }
    }
    return maxSequence;
  }

  private static boolean lacksCommit(LogReader reader, CommitCheckpoint commit) {
    return commit.index() >= reader.getFirstIndex()
        && !(reader.readEntry(commit.index())
            && reader.getEntryIndex() == commit.index()
            && wrapEntry(reader).getHorizonNs() == commit.horizonNs());
  }

  /** Loads the first entry of the first term that began after {@code timeNs}, if there is one. */
  private static boolean readFirstEntryOfLaterTerm(LogReader reader, long timeNs) {
    long laterIndex = findSuffixIndex(reader, () -> wrapEntry(reader).getProposalTimeNs() > timeNs);
    long earlierTerm =
        laterIndex > reader.getFirstIndex() && reader.readEntry(laterIndex - 1)
            ? reader.getEntryTerm()
            : 0;
    return reader.readEntry(findSuffixIndex(reader, () -> reader.getEntryTerm() > earlierTerm));
  }

  /**
   * Returns the lowest index from which every entry satisfies the monotonic {@code
   * isEntryInSuffix}. The search is exponential from the end of the log, so that it reads few old
   * segments.
   */
  private static long findSuffixIndex(LogReader reader, BooleanSupplier isEntryInSuffix) {
    long lowIndex = reader.getFirstIndex();
    long endIndex = reader.getLastIndex() + 1;
    long highIndex = endIndex;
    while (lowIndex < highIndex) {
      long index = Math.max((lowIndex + highIndex) >>> 1, highIndex - (endIndex - highIndex) - 1);
      if (!reader.readEntry(index) || isEntryInSuffix.getAsBoolean()) {
        highIndex = index;
      } else {
        lowIndex = reader.getEntryIndex() + 1;
      }
    }
    return lowIndex;
  }

  private static EntryView wrapEntry(LogReader reader) {
    return new EntryView().wrap(reader.getEntry(), 0, reader.getEntry().capacity());
  }
}
