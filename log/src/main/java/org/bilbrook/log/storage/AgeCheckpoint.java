package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** The segments below {@code endNumber} have been complete for at least {@code ageNs}. */
public record AgeCheckpoint(long endNumber, long ageNs) {
  private static final String FILE_NAME = "ages";
  private static final int ENCODED_LENGTH = 2 * Long.BYTES;

  /** Returns null if the file is missing or damaged. */
  public static @Nullable List<AgeCheckpoint> loadAll(Disk disk) {
    byte[] content = disk.readAll(FILE_NAME);
    ByteBuffer body = content == null ? null : LogFiles.openContent("the log in " + disk, content);
    if (body == null) {
      return null;
    }
    List<AgeCheckpoint> checkpoints = new ArrayList<>();
    while (body.hasRemaining()) {
      checkpoints.add(new AgeCheckpoint(body.getLong(), body.getLong()));
    }
    return checkpoints;
  }

  public static void storeAll(Disk disk, List<AgeCheckpoint> checkpoints) {
    ByteBuffer content = LogFiles.allocateContent(checkpoints.size() * ENCODED_LENGTH);
    checkpoints.forEach(
        checkpoint -> content.putLong(checkpoint.endNumber).putLong(checkpoint.ageNs));
    disk.replaceFile(FILE_NAME, LogFiles.finishContent(content));
  }
}
