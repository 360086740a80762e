package org.bilbrook.server.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches for which a delivery record has lost entries. It is stored as the name of an empty
 * file, which a full disk normally still takes: {@code SEGMENT_FIRST_LAST.gap}, where the segment
 * is the last one before the loss.
 */
public record DeliveryGap(long firstBatchNumber, long lastBatchNumber) {
  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d{12})_(-?\\d{1,19})_(-?\\d{1,19})\\.gap");

  /** Returns the gaps of the record in {@code directory}, oldest first. */
  public static List<DeliveryGap> listGaps(Path directory) throws IOException {
    return matchFileNames(directory).stream()
        .map(it -> new DeliveryGap(Long.parseLong(it.group(2)), Long.parseLong(it.group(3))))
        .toList();
  }

  /** Deletes the gaps that follow no segment above {@code segmentNumber}. */
  static void deleteGaps(Path directory, long segmentNumber) throws IOException {
    for (Matcher name : matchFileNames(directory)) {
      if (Long.parseLong(name.group(1)) <= segmentNumber) {
        Files.deleteIfExists(directory.resolve(name.group()));
      }
    }
  }

  public boolean containsBatch(long batchNumber) {
    return firstBatchNumber <= batchNumber && batchNumber <= lastBatchNumber;
  }

  /** Returns the smallest gap that covers this one and {@code other}. */
  DeliveryGap mergeGap(@Nullable DeliveryGap other) {
    return other == null
        ? this
        : new DeliveryGap(
            Math.min(firstBatchNumber, other.firstBatchNumber),
            Math.max(lastBatchNumber, other.lastBatchNumber));
  }

  String formatFileName(long segmentNumber) {
    return String.format(
        Locale.ROOT, "%012d_%d_%d.gap", segmentNumber, firstBatchNumber, lastBatchNumber);
  }

  private static List<Matcher> matchFileNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .sorted()
          .map(FILE_NAME::matcher)
          .filter(Matcher::matches)
          .toList();
    }
  }
}
