package org.bilbrook.log.history;

/** Reads a local segment into the history's buffer, verifies it and reports any damage. */
final class VerifyTask implements HistoryTask {
  private final HistoryContext context;
  private final long segmentNumber;
  private final int lastChecksum;
  private final Runnable successAction;
  private int readLength;

  /** Creates a task that runs {@code successAction} while the buffer holds the verified segment. */
  VerifyTask(HistoryContext context, long segmentNumber, int lastChecksum, Runnable successAction) {
    this.context = context;
    this.segmentNumber = segmentNumber;
    this.lastChecksum = lastChecksum;
    this.successAction = successAction;
  }

  @Override
  public Progress runStep(long nowNs) {
    History history = context.history();
    if (readLength < context.segmentLength()) {
      int chunkLength = context.getChunkLength();
      if (history.getBuffer().readSegment(context.disk(), segmentNumber, readLength, chunkLength)) {
        readLength += chunkLength;
        return Progress.ADVANCED;
      }
    } else if (history.getBuffer().verifySegment(segmentNumber, lastChecksum)) {
      successAction.run();
      return Progress.DONE;
    }
    history.reportDamage(segmentNumber);
    return Progress.DONE;
  }
}
