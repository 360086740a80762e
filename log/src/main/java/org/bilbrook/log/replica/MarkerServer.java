package org.bilbrook.log.replica;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.consensus.MarkerRequests;
import org.bilbrook.log.storage.MarkerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests markers, one at a time, while a {@link MarkerClient} waits, and publishes their
 * positions in the lock file.
 */
public final class MarkerServer implements Agent {
  static final long POLL_INTERVAL_NS = 50_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerServer.class);

  private final FileChannel lockFile;
  private final LongUnaryOperator pollMarkerPosition;
  private MarkerState state;
  private boolean isPublished;
  private boolean hasFailed;

  /**
   * Creates the server of one start of a replica.
   *
   * @param incarnation random; the request identifiers count up from it
   * @param pollMarkerPosition {@link MarkerRequests#pollMarkerPosition}
   */
  public MarkerServer(
      FileChannel lockFile, long incarnation, LongUnaryOperator pollMarkerPosition) {
    this.lockFile = lockFile;
    this.pollMarkerPosition = pollMarkerPosition;
    state = new MarkerState(incarnation, 0, 0, MarkerState.NO_POSITION);
  }

  /** Returns 0, so that the thread parks between two polls. */
  @Override
  public int doWork() {
    try {
      serveClients();
      hasFailed = false;
    } catch (IOException e) {
      // A full disk must not stop the replica.
      if (!hasFailed) {
        LOGGER.warn("Cannot update the log directory's lock file: {}", e.toString());
      }
      hasFailed = true;
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "marker-server";
  }

  private void serveClients() throws IOException {
    long requestCount = state.requestCount();
    if (!isPublished) {
      state.writeState(lockFile);
      isPublished = true;
    } else if (state.answerCount() < requestCount) {
      long position = pollMarkerPosition.applyAsLong(state.incarnation() + requestCount);
      if (position != MarkerState.NO_POSITION) {
        publishState(requestCount, requestCount, position);
      }
    } else if (DirectoryLock.MARKER_REQUEST.isHeld(lockFile)) {
      publishState(requestCount + 1, requestCount, state.markerPosition());
    }
  }

  private void publishState(long requestCount, long answerCount, long markerPosition)
      throws IOException {
    var next = new MarkerState(state.incarnation(), requestCount, answerCount, markerPosition);
    next.writeState(lockFile);
    state = next;
  }
}
