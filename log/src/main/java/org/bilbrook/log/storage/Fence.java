package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.bilbrook.transport.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lowest configuration number that the best log of an epoch can have. A replica keeps it
 * outside its data disk, so that disks from before a change cannot recover among the voters that it
 * retired.
 */
public record Fence(long epochId, long minimumNumber) {
  public static final Fence NONE = new Fence(0, 0);

  private static final Logger LOGGER = LoggerFactory.getLogger(Fence.class);

  /** Syncs the file {@code name}, and returns {@link #NONE} if it is missing or damaged. */
  public static Fence load(Disk disk, String name) {
    try {
      disk.syncFile(name);
    } catch (UncheckedIOException e) {
      LOGGER.warn("The fence applies, but may not be durable: {}", e.getMessage());
    }
    ByteBuffer body = LogFiles.loadBody(disk, name);
    return body == null ? NONE : new Fence(body.getLong(), body.getLong());
  }

  public void store(Disk disk, String name) {
    ByteBuffer content =
        LogFiles.allocateContent(2 * Long.BYTES).putLong(epochId).putLong(minimumNumber);
    disk.replaceFile(name, LogFiles.finishContent(content));
  }

  /** Returns the lowest number for a log of {@code epoch}. A restore starts the numbers again. */
  public long getMinimumNumber(Epoch epoch) {
    return epoch.isRestoring() || epoch.excludesEpoch(epochId) ? 0 : minimumNumber;
  }
}
