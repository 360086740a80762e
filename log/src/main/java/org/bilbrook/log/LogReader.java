package org.bilbrook.log;

import org.agrona.DirectBuffer;

/**
 * Reads committed entries from disk and verifies their checksums. An instance belongs to one thread
 * at a time, and its calls may block on disk I/O. An entry becomes readable once it is committed
 * and on the local disk, which can be shortly after {@link LogListener#onCommit}.
 */
public interface LogReader extends AutoCloseable {
  /** Returns the lowest readable index. Retention raises it, and history backfill lowers it. */
  long getFirstIndex();

  /** Returns whether entries below {@link #getFirstIndex} are retained, but not yet copied here. */
  default boolean isBackfilling() {
    return false;
  }

  /**
   * Returns the highest readable committed index; below {@link #getFirstIndex} if there is none.
   */
  long getLastIndex();

  /**
   * Loads the first application entry whose index is at least {@code index}. An index below {@link
   * #getFirstIndex} is treated as that index.
   *
   * @return false if there is no such committed entry
   * @throws CorruptLogException if the entry fails its checksum; a running replica repairs it from
   *     a peer, so a later call may succeed
   */
  boolean readEntry(long index);

  /** Returns the index of the loaded entry. */
  long getEntryIndex();

  /** Returns the term of the loaded entry. */
  long getEntryTerm();

  /** Returns exactly the loaded entry, from offset 0, valid until the next {@link #readEntry}. */
  DirectBuffer getEntry();

  @Override
  void close();
}
