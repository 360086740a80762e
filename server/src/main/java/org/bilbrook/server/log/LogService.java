package org.bilbrook.server.log;

import java.nio.file.Path;
import org.agrona.ErrorHandler;

/** Runs one replica of the log on its own threads, sockets and directory. */
public final class LogService implements AutoCloseable {
  private LogService() {}

  /**
   * Recovers the directory and starts the replica.
   *
   * @param wakeup wakes the thread that calls {@link ReplicatedLog#poll} when events are ready
   * @param errorHandler receives a fatal failure, such as a failed write; it must stop the process
   */
  public static LogService start(
      Path directory,
      LogMembership membership,
      LogSettings settings,
      Runnable wakeup,
      ErrorHandler errorHandler) {
    throw new UnsupportedOperationException();
  }

  public ReplicatedLog getLog() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
