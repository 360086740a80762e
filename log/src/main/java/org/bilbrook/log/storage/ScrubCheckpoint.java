package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of scrubbing.
 *
 * @param endNumber the segments below it remain to be verified; -1 between scrubs
 * @param modifiedTimeMs when it was stored, by the disk's clock
 */
public record ScrubCheckpoint(long endNumber, long modifiedTimeMs) {
  private static final String FILE_NAME = "scrub";

  /** Returns null if the file is missing or damaged. */
  public static @Nullable ScrubCheckpoint loadCheckpoint(Disk disk) {
    byte[] content = disk.readAll(FILE_NAME);
    ByteBuffer body = content == null ? null : LogFiles.openContent("the log in " + disk, content);
    return body == null
        ? null
        : new ScrubCheckpoint(body.getLong(), disk.getModifiedTimeMs(FILE_NAME));
  }

  public static void storeCheckpoint(Disk disk, long endNumber) {
    disk.replaceFile(
        FILE_NAME, LogFiles.finishContent(LogFiles.allocateContent(Long.BYTES).putLong(endNumber)));
  }
}
