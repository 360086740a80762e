package org.bilbrook.server.node.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Commits that a later lineage seems to cover, and whose fingerprints the replicas have yet to
 * compare with their entries. A leader stops committing when one differs, so a commit is dropped
 * only after that leader has continued for a while.
 *
 * <p>The last commit of each recent leadership is kept regardless. If a later leadership is lost,
 * only that commit shows whether the log has the same entries of the earlier one.
 */
final class RetainedCommits {
  /** At least 5 s of the leader's updates, counted from a commit's first report. */
  static final int RETENTION_COMMIT_COUNT = 100;

  private static final int MAX_RETAINED_COUNT = 256;
  private static final int MAX_LEADERSHIP_COUNT = 16;
  private static final int MAX_KNOWN_COUNT = 4096;
  private static final long UNREPORTED = Long.MAX_VALUE;

  private record Commit(Lineage summary, long expiryCommitCount) {}

  private final SequencedMap<Long, Commit> commitsByFingerprint = new LinkedHashMap<>();
  private final SequencedMap<Long, Lineage> lastSummariesByLeadershipId = new LinkedHashMap<>();

  /** Those that a leader has sent, or that have been retained. A later report implies them. */
  private final SequencedSet<Long> knownFingerprints = new LinkedHashSet<>();

  private long commitCount;

  /** Counts a leader's newer {@code lineage}. */
  void recordCommit(Lineage lineage) {
    addKnownFingerprint(lineage.fingerprint());
    recordLastCommit(lineage);
    commitCount++;
    commitsByFingerprint.values().removeIf(it -> it.expiryCommitCount <= commitCount);
  }

  /** Keeps {@code lineage} unless it lacks a fingerprint, or its leadership has a later commit. */
  void recordLastCommit(Lineage lineage) {
    if (!lineage.hasFingerprint()) {
      return;
    }
    lastSummariesByLeadershipId.merge(
        lineage.lastSpan().leadershipId(),
        lineage.createSummary(),
        (stored, added) -> added.getLastIndex() > stored.getLastIndex() ? added : stored);
    if (lastSummariesByLeadershipId.size() > MAX_LEADERSHIP_COUNT) {
      lastSummariesByLeadershipId.pollFirstEntry();
    }
  }

  /** Retains {@code lineage} if its fingerprint is new, and returns whether it is. */
  boolean tryRetainUnknown(Lineage lineage) {
    if (!lineage.hasFingerprint() || !addKnownFingerprint(lineage.fingerprint())) {
      return false;
    }
    retainLineage(lineage);
    return true;
  }

  /** Starts the expiry of the retained commits, and of those of the {@code stored} lineages. */
  void recordReport(List<Lineage> stored) {
    stored.stream().filter(Lineage::hasFingerprint).forEach(this::retainLineage);
    long expiryCommitCount = commitCount + RETENTION_COMMIT_COUNT;
    commitsByFingerprint.replaceAll(
        (_, it) -> new Commit(it.summary, Math.min(it.expiryCommitCount, expiryCommitCount)));
  }

  /** Returns {@code stored}, with each retained commit before the first lineage that covers it. */
  List<Lineage> mergeLineages(List<Lineage> stored) {
    SequencedMap<Long, Lineage> remaining = new LinkedHashMap<>();
    lastSummariesByLeadershipId.values().forEach(it -> remaining.put(it.fingerprint(), it));
    commitsByFingerprint.forEach((fingerprint, it) -> remaining.put(fingerprint, it.summary));
    stored.forEach(it -> remaining.remove(it.fingerprint()));
    List<Lineage> merged = new ArrayList<>();
    for (Lineage lineage : stored) {
      for (Lineage summary : List.copyOf(remaining.values())) {
        if (lineage.coversInEpoch(summary)) {
          remaining.remove(summary.fingerprint());
          merged.add(summary.withSiteId(lineage.siteId()));
        }
      }
      merged.add(lineage);
    }
    return merged;
  }

  private void retainLineage(Lineage lineage) {
    commitsByFingerprint.putLast(
        lineage.fingerprint(), new Commit(lineage.createSummary(), UNREPORTED));
    if (commitsByFingerprint.size() > MAX_RETAINED_COUNT) {
      commitsByFingerprint.pollFirstEntry();
    }
  }

  private boolean addKnownFingerprint(long fingerprint) {
    boolean isNew = knownFingerprints.add(fingerprint);
    if (knownFingerprints.size() > MAX_KNOWN_COUNT) {
      knownFingerprints.removeFirst();
    }
    return isNew;
  }
}
