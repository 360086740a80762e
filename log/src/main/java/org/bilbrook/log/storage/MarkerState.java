package org.bilbrook.log.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * The content of a running replica's lock file: the progress of its requests for markers. It is
 * never synced.
 *
 * @param incarnation random for each start of the replica
 * @param requestCount a request is sent only after this count includes it in the file
 * @param answerCount {@code requestCount}, or one less while a request is open
 * @param markerPosition the answer to request number {@code answerCount}
 */
public record MarkerState(
    long incarnation, long requestCount, long answerCount, long markerPosition) {
  public static final long NO_POSITION = -1;

  /** Returns null if the content is being written, or is that of an earlier release. */
  public static @Nullable MarkerState readState(FileChannel lockFile) throws IOException {
    byte[] content = Channels.newInputStream(lockFile.position(0)).readAllBytes();
    ByteBuffer body = LogFiles.openContent("the lock file", content);
    return body == null
        ? null
        : new MarkerState(body.getLong(), body.getLong(), body.getLong(), body.getLong());
  }

  public void writeState(FileChannel lockFile) throws IOException {
    ByteBuffer content =
        LogFiles.allocateContent(4 * Long.BYTES)
            .putLong(incarnation)
            .putLong(requestCount)
            .putLong(answerCount)
            .putLong(markerPosition);
    Channels.newOutputStream(lockFile.position(0)).write(LogFiles.finishContent(content));
  }

  /** Returns whether the marker answers a request that was unsent while {@code earlier} held. */
  public boolean hasMarkerAfter(MarkerState earlier) {
    return answerCount > (incarnation == earlier.incarnation ? earlier.requestCount : 0);
  }
}
