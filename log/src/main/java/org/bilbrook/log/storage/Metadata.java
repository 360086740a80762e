package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import org.bilbrook.transport.Disk;

/**
 * The durable consensus state. The vote is not part of it: the recovery gate treats the vote of a
 * restarted replica as spent.
 *
 * @param term the highest term that this replica has adopted
 * @param isIntact false from the detection of a wiped or damaged disk until it has caught up
 */
public record Metadata(long term, boolean isIntact) {
  /** The state of a replica of a new cluster. */
  public static final Metadata CREATED = new Metadata(0, true);

  /** The state of a directory whose metadata file is missing or damaged. */
  public static final Metadata WIPED = new Metadata(0, false);

  /** Skipped by a forced recovery or a restore, so that no term of a lost log is used again. */
  public static final long RECOVERY_TERM_INCREMENT = 1000;

  public static Metadata load(Disk disk) {
    byte[] content = disk.readAll(LogFiles.METADATA_NAME);
    ByteBuffer body = content == null ? null : LogFiles.openContent("the log in " + disk, content);
    return body == null ? WIPED : new Metadata(body.getLong(), body.get() != 0);
  }

  public void store(Disk disk) {
    ByteBuffer content =
        LogFiles.allocateContent(Long.BYTES + 1).putLong(term).put((byte) (isIntact ? 1 : 0));
    disk.replaceFile(LogFiles.METADATA_NAME, LogFiles.finishContent(content));
  }
}
