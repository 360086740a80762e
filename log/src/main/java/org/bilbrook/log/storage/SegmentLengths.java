package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.bilbrook.transport.Disk;

/**
 * Keeps the files of a replica's open segments at their full length. A shorter file is then known
 * to be truncated, even if it ends exactly after a record.
 */
final class SegmentLengths {
  /** The first version of the metadata that implies full lengths. */
  private static final int MIN_FORMAT_VERSION = 3;

  private static final String TEMPORARY_NAME = "created" + LogFiles.TEMPORARY_SUFFIX;

  private SegmentLengths() {}

  /** Creates the segment as a sparse file unless it exists. A crash leaves no shorter file. */
  static void createIfAbsent(Disk disk, long segmentNumber, int segmentLength) {
    String name = LogFiles.getSegmentName(segmentNumber);
    if (disk.hasFile(name)) {
      return;
    }
    if (disk.hasFile(TEMPORARY_NAME)) {
      disk.deleteFile(TEMPORARY_NAME); // After a crash, it may be a second link to a live segment.
    }
    extendFile(disk, TEMPORARY_NAME, segmentLength);
    if (!disk.renameIfAbsent(TEMPORARY_NAME, name)) {
      disk.deleteFile(TEMPORARY_NAME);
    }
  }

  /** Extends the short files among the segments that can follow {@code snapshot}. */
  static void extendShortSegments(Disk disk, Snapshot snapshot, int segmentLength) {
    for (int index = 0; index < 2 * LogTail.SEGMENT_COUNT; index++) {
      long number = snapshot.getSegmentNumber() + index;
      if (isShorter(disk, number, segmentLength)) {
        extendFile(disk, LogFiles.getSegmentName(number), segmentLength);
      }
    }
  }

  /**
   * Returns whether a truncation has removed a position at which a record could follow {@code
   * endPosition}: directly after it, or at the start of the next segment.
   */
  static boolean isTruncatedAt(Disk disk, long endPosition, int segmentLength) {
    long number = endPosition / segmentLength;
    if (!isShorter(disk, number, endPosition % segmentLength + RecordView.HEADER_LENGTH)
        && !isShorter(disk, Math.ceilDiv(endPosition, segmentLength), RecordView.HEADER_LENGTH)) {
      return false;
    }
    ByteBuffer metadata = LogFiles.loadBody(disk, LogFiles.METADATA_NAME);
    return metadata != null && LogFiles.getFormatVersion(metadata) >= MIN_FORMAT_VERSION;
  }

  private static boolean isShorter(Disk disk, long segmentNumber, long minLength) {
    long length = disk.getFileLength(LogFiles.getSegmentName(segmentNumber));
    return length >= 0 && length < minLength;
  }

  /** Rewrites only the last block, because the disk may lack the space for an allocation. */
  private static void extendFile(Disk disk, String name, int length) {
    ByteBuffer block =
        BufferUtil.allocateDirectAligned(disk.getBlockLength(), Disk.BUFFER_ALIGNMENT);
    int offset = length - block.capacity();
    try (Disk.File file = disk.openForReading(name)) {
      if (file != null) {
        file.read(offset, block);
      }
    }
    try (Disk.File file = disk.openForWriting(name)) {
      file.write(offset, block.clear());
    }
  }
}
