package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.StoredRange;

/** A recording or a log directory, together with the entries whose commit is in doubt. */
public final class HistorySource {
  private final BatchCursor.Factory committedCursors;
  private final BatchCursor.Factory storedCursors;
  private final boolean hasEntriesInDoubt;
  private final boolean lacksManifest;
  private final long lastCommittedIndex;

  /** Inspects a recording file, a log directory, or a replica's data directory. */
  public HistorySource(Path source) {
    if (Files.isDirectory(source)) {
      Path directory = LogDirectory.findLogDirectory(source);
      StoredRange range = LogDirectory.loadRange(directory);
      committedCursors = () -> new LogCursor(LogDirectory.openReader(directory, range));
      storedCursors =
          () -> new LogCursor(LogDirectory.openReader(directory, range.withEntriesInDoubt()));
      hasEntriesInDoubt = range.hasEntriesInDoubt();
      lacksManifest = range.lacksManifest();
      lastCommittedIndex = range.getLastPosition();
    } else {
      committedCursors = BatchCursor.createFactory(source);
      storedCursors = committedCursors;
      hasEntriesInDoubt = false;
      lacksManifest = false;
      lastCommittedIndex = -1;
    }
  }

  /** Returns the position of a log's last committed record, or -1. */
  public long getLastCommittedIndex() {
    return lastCommittedIndex;
  }

  public SequenceRange readCommittedRange() throws IOException {
    return readRange(committedCursors);
  }

  /** Describes the entries that follow the committed range; empty if there are none. */
  public Optional<String> describeEntriesInDoubt() throws IOException {
    if (!hasEntriesInDoubt) {
      return Optional.empty();
    }
    SequenceRange stored = readRange(storedCursors);
    long firstSequence = Math.max(stored.first(), readCommittedRange().next());
    return Optional.of(
        "its last entries, with "
            + new SequenceRange(firstSequence, stored.next())
            + ", are in doubt: they may have been acknowledged or discarded. Start the replicas,"
            + " and use one that is ready");
  }

  /** See {@link StoredRange#lacksManifest}. */
  public boolean lacksManifest() {
    return lacksManifest;
  }

  BatchCursor.Factory getCommittedCursors() {
    return committedCursors;
  }

  private static SequenceRange readRange(BatchCursor.Factory cursors) throws IOException {
    try (BatchCursor cursor = cursors.openCursor()) {
      return SequenceRange.readRange(cursor);
    }
  }
}
