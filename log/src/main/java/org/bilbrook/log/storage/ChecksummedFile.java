package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import org.bilbrook.transport.Disk;

/** A small file outside a log, with the checksum and the version of the log's files. */
public final class ChecksummedFile {
  private ChecksummedFile() {}

  /** Returns the little-endian body, which is empty if the file is missing or damaged. */
  public static ByteBuffer loadBody(Disk disk, String name) {
    byte[] content = disk.readAll(name);
    ByteBuffer body = content == null ? null : LogFiles.openContent(name + " in " + disk, content);
    return body == null ? ByteBuffer.allocate(0) : body;
  }

  public static boolean isDamaged(Disk disk, String name) {
    byte[] content = disk.readAll(name);
    return content != null && LogFiles.openContent(name + " in " + disk, content) == null;
  }

  /** Replaces the file atomically and durably. */
  public static void storeBody(Disk disk, String name, byte[] body) {
    disk.replaceFile(name, LogFiles.finishContent(LogFiles.allocateContent(body.length).put(body)));
  }
}
