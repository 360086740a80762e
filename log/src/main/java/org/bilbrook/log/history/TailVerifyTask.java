package org.bilbrook.log.history;

import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.SegmentReader;

/**
 * Verifies the committed records after the latest snapshot, whose segments are not complete. The
 * reader reports any damage, upon which the leader ends the segment so that it can be repaired.
 */
final class TailVerifyTask implements HistoryTask {
  private final HistoryContext context;
  private final SegmentReader reader;
  private final long lastPosition;
  private long position;

  TailVerifyTask(HistoryContext context, long firstSegmentNumber) {
    this.context = context;
    reader = new SegmentReader(context.disk(), context.segmentLength(), context.history());
    lastPosition = reader.getLastIndex();
    position = firstSegmentNumber * context.segmentLength();
  }

  @Override
  public Progress runStep(long nowNs) {
    long chunkEndPosition = position + context.getChunkLength();
    while (position < chunkEndPosition) {
      try {
        if (position > lastPosition || !reader.readEntry(position)) {
          return Progress.DONE;
        }
        position = reader.getEntryIndex() + 1;
      } catch (CorruptLogException e) {
        position += context.segmentLength() - position % context.segmentLength();
      }
    }
    return Progress.ADVANCED;
  }
}
