package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.transport.Disk;

/**
 * A commit that an ingress has seen, and stores as evidence against a rollback of the replicas.
 *
 * @param index the log index of a committed entry of {@code epoch}
 * @param horizonNs the horizon of that entry
 */
public record CommitCheckpoint(long epoch, long index, long horizonNs) {
  public static final CommitCheckpoint NONE = new CommitCheckpoint(0, 0, 0);

  private static final String FILE_NAME = "commit";

  private static final int LENGTH = 3 * Long.BYTES;

  /** Returns one checkpoint for each recent epoch, or none if the file is missing or damaged. */
  public static List<CommitCheckpoint> loadCheckpoints(Disk disk) {
    byte[] content = disk.readAll(FILE_NAME);
    ByteBuffer body =
        content == null ? null : LogFiles.openContent(FILE_NAME + " in " + disk, content);
    List<CommitCheckpoint> checkpoints = new ArrayList<>();
    while (body != null && body.remaining() >= LENGTH) {
      checkpoints.add(new CommitCheckpoint(body.getLong(), body.getLong(), body.getLong()));
    }
    return checkpoints;
  }

  public static void storeCheckpoints(Disk disk, List<CommitCheckpoint> checkpoints) {
    ByteBuffer content = LogFiles.allocateContent(checkpoints.size() * LENGTH);
    checkpoints.forEach(it -> content.putLong(it.epoch).putLong(it.index).putLong(it.horizonNs));
    disk.replaceFile(FILE_NAME, LogFiles.finishContent(content));
  }

  /** Returns whether this is a later commit than {@code other}, or one of another epoch. */
  public boolean supersedesCheckpoint(CommitCheckpoint other) {
    return index > 0 && (epoch != other.epoch || index > other.index);
  }
}
