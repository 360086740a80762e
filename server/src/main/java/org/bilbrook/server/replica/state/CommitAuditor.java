package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.server.node.witness.Lineage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the fingerprints of witnessed commits with the stored entries. A leader that resumes
 * from a snapshot of its memory keeps its leadership, so only the entries show that its history has
 * forked. Thread-safe; only {@link #checkPendingCommits} reads the disk.
 */
public final class CommitAuditor {
  public static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Logger LOG = LoggerFactory.getLogger(CommitAuditor.class);

  /** Includes the proposal's time in nanoseconds, and a batch's running hash and tie seed. */
  private static final int MAX_HASHED_LENGTH = 512;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MAX_CHECKED_COUNT = 4096;

  private record Request(String witnessName, Lineage lineage) {}

  private final ReplicatedLog log;
  private final Supplier<Lineage> appliedLineage;
  private final BiConsumer<String, Lineage> forkHandler;
  private final SequencedMap<Long, Request> pendingRequestsByFingerprint = new LinkedHashMap<>();
  private final SequencedSet<Long> checkedFingerprints = new LinkedHashSet<>();
  private final Set<Long> forkedFingerprints = ConcurrentHashMap.newKeySet();
  private @Nullable LogReader reader;

  /** {@code forkHandler} gets the name of the witness and its lineage. */
  CommitAuditor(
      ReplicatedLog log,
      Supplier<Lineage> appliedLineage,
      BiConsumer<String, Lineage> forkHandler) {
    this.log = log;
    this.appliedLineage = appliedLineage;
    this.forkHandler = forkHandler;
  }

  /** Returns a positive hash of a log entry. Witnesses store it, so it must never change. */
  public static long computeFingerprint(DirectBuffer buffer, int offset, int length) {
    long hash = length;
    int hashedLength = Math.min(length, MAX_HASHED_LENGTH);
    for (int index = 0; index + Long.BYTES <= hashedLength; index += Long.BYTES) {
      hash = (hash ^ buffer.getLong(offset + index, LITTLE_ENDIAN)) * HASH_MULTIPLIER;
      hash ^= hash >>> Integer.SIZE;
    }
    return (hash >>> 1) | 1;
  }

  /**
   * Returns {@code lineage} under a leadership of its own if it is known to have forked, and
   * otherwise unchanged. Requests the check of one that the applied log seems to cover.
   */
  synchronized Lineage resolveFork(String witnessName, Lineage lineage) {
    long fingerprint = lineage.fingerprint();
    if (forkedFingerprints.contains(fingerprint)) {
      return lineage.createFork();
    }
    if (lineage.hasFingerprint()
        && !checkedFingerprints.contains(fingerprint)
        && pendingRequestsByFingerprint.size() < MAX_CHECKED_COUNT
        && appliedLineage.get().coversLineage(lineage)) {
      pendingRequestsByFingerprint.putIfAbsent(fingerprint, new Request(witnessName, lineage));
    }
    return lineage;
  }

  /** Reads the entries of the requested commits. One thread calls it, and it may block. */
  public void checkPendingCommits() {
    for (Request request : copyPendingRequests()) {
      if (reader == null) {
        reader = log.openReader();
      }
      Lineage lineage = request.lineage;
      try {
        checkCommit(reader, request);
      } catch (CorruptLogException | UncheckedIOException e) {
        // The other replicas get the same report, and the next report repeats the request.
        LOG.debug("Cannot read the entry at index {}: {}", lineage.getLastIndex(), e.getMessage());
        completeRequest(lineage.fingerprint(), false);
      }
    }
  }

  /** Leaves {@code request} pending until the entry at or after its index is readable. */
  private void checkCommit(LogReader source, Request request) {
    Lineage lineage = request.lineage;
    long index = lineage.getLastIndex();
    if (index < source.getFirstIndex() && !source.isBackfilling()) {
      completeRequest(lineage.fingerprint(), false);
      return;
    }
    // The reader skips to the first retained entry, and retention can advance during the read.
    if (index < source.getFirstIndex()
        || !source.readEntry(index)
        || index < source.getFirstIndex()) {
      return;
    }
    DirectBuffer entry = source.getEntry();
    boolean hasOtherEntry =
        source.getEntryIndex() != index
            || computeFingerprint(entry, 0, entry.capacity()) != lineage.fingerprint();
    if (hasOtherEntry && appliedLineage.get().coversLineage(lineage)) {
      forkedFingerprints.add(lineage.fingerprint());
      forkHandler.accept(request.witnessName, lineage);
    }
    completeRequest(lineage.fingerprint(), true);
  }

  private synchronized List<Request> copyPendingRequests() {
    return List.copyOf(pendingRequestsByFingerprint.values());
  }

  private synchronized void completeRequest(long fingerprint, boolean wasRead) {
    pendingRequestsByFingerprint.remove(fingerprint);
    if (wasRead) {
      checkedFingerprints.add(fingerprint);
    }
    if (checkedFingerprints.size() > MAX_CHECKED_COUNT) {
      checkedFingerprints.removeFirst();
    }
  }
}
