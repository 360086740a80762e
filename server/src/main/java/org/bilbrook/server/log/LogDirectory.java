package org.bilbrook.server.log;

import java.nio.file.Path;
import org.bilbrook.server.log.storage.FileDisk;
import org.bilbrook.server.log.storage.Metadata;

/** Operations on a replica's log directory that need no running replica. */
public final class LogDirectory {
  private LogDirectory() {}

  /**
   * Creates the empty log of a new cluster; run once for each replica. A replica that starts on a
   * missing or empty directory instead counts as wiped.
   *
   * @throws IllegalStateException if {@code directory} already holds a log
   */
  public static void createLog(Path directory) {
    new Metadata(0, true).store(FileDisk.createDirectory(directory));
  }

  /** Opens the entries that are known to be committed, without modifying the directory. */
  public static LogReader openReader(Path directory) {
    throw new UnsupportedOperationException();
  }
}
