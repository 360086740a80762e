package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;

/**
 * One batch of a recording, as the firm received it. Only {@link CheckpointVerifier} authenticates
 * it.
 *
 * @param results the public results and the recorded private ones, from the requested record on
 */
public record RecordedBatch(BatchView batch, ResultCursor results) {
  /** Reads the batch that holds {@code sequence}. */
  public static RecordedBatch readBatch(Path file, long sequence) throws IOException {
    try (var cursor = new RecordingCursor(file)) {
      if (!cursor.moveToSequence(sequence)) {
        throw new IllegalArgumentException(
            "sequence number %d is not in %s".formatted(sequence, file));
      }
      var merged = new ResultList();
      new StreamSection().mergeResults(cursor.getBatch(), cursor.getAttachment(), merged);
      var selected = new ResultList();
      for (var result = new ResultCursor().wrap(merged.getRecords()); result.next(); ) {
        if (result.getSequence() >= sequence) {
          selected.appendResult(result);
        }
      }
      return new RecordedBatch(cursor.getBatch(), new ResultCursor().wrap(selected.getRecords()));
    }
  }
}
