package org.bilbrook.server.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.bilbrook.log.storage.FileDisk;

/**
 * Marks where a relay ended without writing its last entries. A stalled disk can hold back any
 * number of them, so the loss is known only by the keys that are recorded around it.
 */
public final class DeliveryCrashMarker {
  /** A marker's name is the number of its process's last segment, and one of these suffixes. */
  private static final String RUNNING_SUFFIX = ".running";

  private static final String CRASH_SUFFIX = ".crash";

  private DeliveryCrashMarker() {}

  /**
   * Returns for each crash the batches between the recorded keys before and after it. A gap ends at
   * {@link Long#MAX_VALUE} if no later key is recorded, or a restore has lowered its number; a
   * second gap then starts at batch 1.
   */
  public static List<DeliveryGap> listPossibleGaps(Path directory) throws IOException {
    List<Path> segments = DeliveryRecordReader.listSegments(directory);
    List<DeliveryGap> gaps = new ArrayList<>();
    for (long number : listCrashedSegmentNumbers(directory, segments)) {
      int count =
          (int)
              segments.stream().filter(it -> DeliveryRecordReader.getNumber(it) <= number).count();
      LongArrayList before = findKeyBatches(segments.subList(0, count).reversed());
      LongArrayList after = findKeyBatches(segments.subList(count, segments.size()));
      long firstNumber = before.isEmpty() ? 1 : before.getLong(before.size() - 1) + 1;
      long lastNumber = after.isEmpty() ? Long.MAX_VALUE : after.getLong(0) - 1;
      if (lastNumber >= firstNumber - 1) {
        gaps.add(new DeliveryGap(firstNumber, lastNumber));
      } else {
        gaps.add(new DeliveryGap(firstNumber, Long.MAX_VALUE));
        gaps.add(new DeliveryGap(1, lastNumber));
      }
    }
    return gaps.stream()
        .filter(it -> it.firstBatchNumber() <= it.lastBatchNumber())
        .distinct()
        .toList();
  }

  /** Records a crash of the previous process, if any, and the start of this one. */
  static void markStart(Path directory) throws IOException {
    for (long number : listSegmentNumbers(directory, RUNNING_SUFFIX)) {
      moveRunningMarker(directory, number, getMarker(directory, number, CRASH_SUFFIX));
    }
    List<Path> segments = DeliveryRecordReader.listSegments(directory);
    long number = segments.isEmpty() ? 0 : DeliveryRecordReader.getNumber(segments.getLast());
    Files.write(getMarker(directory, number, RUNNING_SUFFIX), new byte[0]);
    FileDisk.syncDirectory(directory);
  }

  /** Records that this process has created a segment. The caller syncs the directory. */
  static void markSegment(Path directory, long segmentNumber) throws IOException {
    for (long number : listSegmentNumbers(directory, RUNNING_SUFFIX)) {
      moveRunningMarker(directory, number, getMarker(directory, segmentNumber, RUNNING_SUFFIX));
    }
  }

  /** Records that every entry is written, or lies in a stored gap. */
  static void markCleanStop(Path directory) throws IOException {
    for (long number : listSegmentNumbers(directory, RUNNING_SUFFIX)) {
      Files.deleteIfExists(getMarker(directory, number, RUNNING_SUFFIX));
    }
  }

  /** Deletes the markers that follow no segment above {@code segmentNumber}. */
  static void deleteMarkers(Path directory, long segmentNumber) throws IOException {
    for (long number : listSegmentNumbers(directory, CRASH_SUFFIX)) {
      if (number <= segmentNumber) {
        Files.deleteIfExists(getMarker(directory, number, CRASH_SUFFIX));
      }
    }
  }

  private static void moveRunningMarker(Path directory, long segmentNumber, Path target)
      throws IOException {
    Files.move(
        getMarker(directory, segmentNumber, RUNNING_SUFFIX),
        target,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path getMarker(Path directory, long segmentNumber, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%012d", segmentNumber) + suffix);
  }

  /** A relay of 0.4.0 ignores the markers, so its segments can follow that of a crashed process. */
  private static List<Long> listCrashedSegmentNumbers(Path directory, List<Path> segments)
      throws IOException {
    long lastNumber =
        segments.stream()
            .filter(it -> it.toFile().length() > 0)
            .mapToLong(DeliveryRecordReader::getNumber)
            .max()
            .orElse(0);
    return Stream.concat(
            listSegmentNumbers(directory, RUNNING_SUFFIX).stream().filter(it -> it < lastNumber),
            listSegmentNumbers(directory, CRASH_SUFFIX).stream())
        .sorted()
        .toList();
  }

  private static List<Long> listSegmentNumbers(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.matches("\\d{12}\\" + suffix))
          .map(name -> Long.parseLong(name.replace(suffix, "")))
          .toList();
    }
  }

  /** Returns the first and the last key's batch in the first of {@code segments} that has any. */
  private static LongArrayList findKeyBatches(List<Path> segments) throws IOException {
    var batchNumbers = new LongArrayList();
    for (int index = 0; index < segments.size() && batchNumbers.isEmpty(); index++) {
      DeliveryRecordReader.readSegmentEvents(
          segments.get(index),
          event -> {
            if (event.kind() == DeliveryRecordReader.Kind.ON_TIME
                || event.kind() == DeliveryRecordReader.Kind.LATE) {
              if (batchNumbers.size() == 2) {
                batchNumbers.removeAt(1);
              }
              batchNumbers.addLong(event.firstBatchNumber());
            }
          });
    }
    return batchNumbers;
  }
}
