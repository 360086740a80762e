package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** The names of the files in a log directory, and the envelope of those that are not segments. */
public final class LogFiles {
  /** Segment {@code n} holds the log positions from {@code n * SEGMENT_LENGTH}. */
  public static final int SEGMENT_LENGTH = 32 << 20;

  public static final String METADATA_NAME = "metadata";
  public static final String LOCK_NAME = "lock";
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /**
   * A replica's own snapshots alternate between the first two, and the third holds one from a
   * leader. The names are fixed so that a start need not list a directory of many segments.
   */
  public static final List<String> SNAPSHOT_NAMES =
      List.of("even.snapshot", "odd.snapshot", "installed.snapshot");

  /** Marks the target of a first copy until its metadata is stored. */
  static final String INCOMPLETE_NAME = "incomplete";

  private static final String RETENTION_NAME = "retention";
  private static final String SEGMENT_SUFFIX = ".segment";
  private static final int DIGIT_COUNT = 12;
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("\\d{" + DIGIT_COUNT + "}" + Pattern.quote(SEGMENT_SUFFIX));
  private static final int FORMAT_VERSION = 4;
  private static final int ENVELOPE_LENGTH = 2 * Integer.BYTES;

  private LogFiles() {}

  public static String getSegmentName(long segmentNumber) {
    String digits = Long.toString(segmentNumber);
    return "0".repeat(DIGIT_COUNT - digits.length()) + digits + SEGMENT_SUFFIX;
  }

  /** Returns -1 unless {@code name} is that of a segment. */
  public static long parseSegmentNumber(String name) {
    return SEGMENT_NAME.matcher(name).matches() ? Long.parseLong(name, 0, DIGIT_COUNT, 10) : -1;
  }

  /**
   * Passes the number of each segment below {@code endNumber} to {@code visitor}, in any order. It
   * keeps no list, since a day at the peak rate has over 200,000 segments.
   */
  public static void visitSegmentNumbers(Disk disk, long endNumber, LongConsumer visitor) {
    disk.visitNames(
        name -> {
          long number = parseSegmentNumber(name);
          if (number >= 0 && number < endNumber) {
            visitor.accept(number);
          }
        });
  }

  /** Returns the numbers of the segments in {@code [firstNumber, endNumber)}, ascending. */
  public static long[] listSegmentNumbers(Disk disk, long firstNumber, long endNumber) {
    LongStream.Builder numbers = LongStream.builder();
    visitSegmentNumbers(
        disk,
        endNumber,
        number -> {
          if (number >= firstNumber) {
            numbers.add(number);
          }
        });
    return numbers.build().sorted().toArray();
  }

  public static LongSummaryStatistics summarizeSegmentNumbers(Disk disk, long endNumber) {
    var numbers = new LongSummaryStatistics();
    visitSegmentNumbers(disk, endNumber, numbers);
    return numbers;
  }

  /** Returns the lowest number from which no segment is missing below {@code endNumber}. */
  public static long findRunStart(Disk disk, long endNumber) {
    LongSummaryStatistics numbers = summarizeSegmentNumbers(disk, endNumber);
    if (numbers.getCount() == endNumber - numbers.getMin()) {
      return numbers.getMin();
    }
    long number = endNumber;
    while (number > 0 && disk.hasFile(getSegmentName(number - 1))) {
      number--;
    }
    return number;
  }

  /** Returns whether {@code disk} has none of the files that accompany a log's segments. */
  static boolean isExport(Disk disk) {
    return Stream.concat(
            SNAPSHOT_NAMES.stream(), Stream.of(METADATA_NAME, RETENTION_NAME, INCOMPLETE_NAME))
        .noneMatch(disk::hasFile);
  }

  /** Returns the start of this copy of the log. Lower segments are deleted, or below a gap. */
  public static long loadFirstRetainedNumber(Disk disk) {
    ByteBuffer body = loadBody(disk, RETENTION_NAME);
    return body == null ? 0 : body.getLong();
  }

  /** Creates the file in advance, so that retention can later update it on a full disk. */
  public static void createRetentionFile(Disk disk) {
    if (!disk.hasFile(RETENTION_NAME) && disk.getFreeBytes() >= SEGMENT_LENGTH) {
      storeFirstRetainedNumber(disk, 0);
    }
  }

  public static void storeFirstRetainedNumber(Disk disk, long segmentNumber) {
    disk.replaceFile(
        RETENTION_NAME, finishContent(allocateContent(Long.BYTES).putLong(segmentNumber)));
  }

  /** Returns a buffer for a file's body, positioned after the envelope. */
  static ByteBuffer allocateContent(int bodyLength) {
    return ByteBuffer.allocate(ENVELOPE_LENGTH + bodyLength)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(0)
        .putInt(FORMAT_VERSION);
  }

  /** Completes the checksum of a buffer from {@link #allocateContent}, and of what follows it. */
  @SuppressWarnings("ByteBufferBackingArray") // That buffer spans its whole array.
  static byte[] finishContent(ByteBuffer content, byte[]... laterParts) {
    byte[] bytes = content.array();
    int checksum = computeChecksum(bytes, laterParts);
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(checksum);
    return bytes;
  }

  /**
   * Returns the body of a file, or null if it fails its checksum.
   *
   * @throws CorruptLogException if the file is intact but has another format version
   */
  static @Nullable ByteBuffer openContent(String description, byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    if (content.length < ENVELOPE_LENGTH || buffer.getInt() != computeChecksum(content)) {
      return null;
    }
    int version = buffer.getInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new CorruptLogException(
          description + " has format version " + version + "; expected 1 to " + FORMAT_VERSION);
    }
    return buffer;
  }

  /** Returns the body of the file {@code name}, or null if it is missing or damaged. */
  static @Nullable ByteBuffer loadBody(Disk disk, String name) {
    byte[] content = disk.readAll(name);
    return content == null ? null : openContent("the log in " + disk, content);
  }

  /** Returns the format version of a body from {@link #openContent}. */
  static int getFormatVersion(ByteBuffer body) {
    return body.getInt(Integer.BYTES);
  }

  private static int computeChecksum(byte[] content, byte[]... laterParts) {
    var checksum = new CRC32C();
    checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
    for (byte[] part : laterParts) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }
}
