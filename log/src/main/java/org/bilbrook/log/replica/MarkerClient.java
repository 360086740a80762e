package org.bilbrook.log.replica;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import org.bilbrook.log.storage.MarkerState;
import org.jspecify.annotations.Nullable;

/**
 * One request to the {@link MarkerServer} of a running replica. It needs only read permission on
 * the lock file, and any number of clients can wait concurrently.
 */
public final class MarkerClient {
  private final FileChannel lockFile;
  private @Nullable MarkerState initialState;
  private @Nullable FileLock requestLock;
  private long markerPosition = MarkerState.NO_POSITION;

  /** Closing {@code lockFile} cancels the request. */
  public MarkerClient(FileChannel lockFile) {
    this.lockFile = lockFile;
  }

  /**
   * Returns the position of a marker that the leader has appended after the first call and has
   * committed, or {@link MarkerState#NO_POSITION} while there is none.
   */
  public long pollMarkerPosition() throws IOException {
    MarkerState state = MarkerState.readState(lockFile);
    if (state == null || markerPosition != MarkerState.NO_POSITION) {
      return markerPosition;
    }
    if (initialState == null) {
      initialState = state;
    }
    if (requestLock == null) {
      requestLock = DirectoryLock.MARKER_REQUEST.tryAcquireLock(lockFile);
    } else if (state.hasMarkerAfter(initialState)) {
      markerPosition = state.markerPosition();
      requestLock.release();
    }
    return markerPosition;
  }
}
