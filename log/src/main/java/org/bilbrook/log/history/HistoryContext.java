package org.bilbrook.log.history;

import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.Disk;

/** What the tasks of the history thread share. */
record HistoryContext(Disk disk, History history, int segmentLength, NanoClock clock) {
  /** Small enough that a commit on the same disk does not wait long behind one transfer. */
  private static final int MAX_CHUNK_LENGTH = 512 << 10;

  int getChunkLength() {
    return Math.min(MAX_CHUNK_LENGTH, segmentLength / 2);
  }
}
