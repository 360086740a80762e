package org.bilbrook.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;

/**
 * A position in a history of batches. A move that returns false leaves no current batch. Memory use
 * does not depend on the length of the history. Not thread-safe.
 */
interface BatchCursor extends Closeable {
  /** Opens independent cursors on one history. Thread-safe. */
  @FunctionalInterface
  interface Factory {
    BatchCursor openCursor() throws IOException;
  }

  /** Inspects a recording file, a log directory, or a replica's data directory. */
  static Factory createFactory(Path source) {
    if (!Files.isDirectory(source)) {
      return () -> new RecordingCursor(source);
    }

    Supplier<LogReader> readers =
        LogDirectory.createReaderFactory(LogDirectory.findLogDirectory(source));
    return () -> new LogCursor(readers.get());
  }

  boolean moveToFirst() throws IOException;

  boolean moveToLast() throws IOException;

  boolean moveToNext() throws IOException;

  /** Moves to the batch that holds {@code sequence}, in logarithmic time. */
  boolean moveToSequence(long sequence) throws IOException;

  /** Returns the current batch, which is valid until the next move or {@link #readModel}. */
  BatchView getBatch();

  /** Returns the stamp of the current batch's order at {@code index}; the feed has no stamps. */
  OptionalLong getStampNs(int index);

  /** Returns UTC minus market time at the current batch, which the feed does not have. */
  default OptionalLong getUtcOffsetNs() {
    return OptionalLong.empty();
  }

  /** Returns whether the batches lack the orders' payloads and the tie seeds. */
  default boolean isOrderingOnly() {
    return false;
  }

  /** Returns the current batch's model, or empty if retention has deleted it. Does not move. */
  Optional<Model> readModel() throws IOException;
}
