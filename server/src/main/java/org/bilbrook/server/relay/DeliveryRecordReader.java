package org.bilbrook.server.relay;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.delivery.ProgressEntryDecoder;
import org.bilbrook.protocol.sbe.delivery.ReleaseEntryDecoder;
import org.bilbrook.protocol.sbe.delivery.ReplayEntryDecoder;

/** Reads the delivery record of a relay, which may be running, in constant memory. */
public final class DeliveryRecordReader {
  /** What an {@link Event} records. */
  public enum Kind {
    /** The relay sent a key that it did not mark late. */
    ON_TIME,
    /** The relay sent a key that it marked late. */
    LATE,
    /** The relay replayed the batches. */
    REPLAY,
    /**
     * The participant reported its last delivered batch and its largest lag since its last report.
     */
    REPORT
  }

  /**
   * One fact about one firm.
   *
   * @param timeNs market time of the send or of the report's arrival
   * @param releaseTimeNs the batch's release time; 0 unless a key was sent
   * @param lagNs for a key, its expected arrival minus the release time; for a report, the
   *     participant's own measurement; 0 for replay
   * @param pathCompensationNs how much earlier a key was sent; otherwise 0
   */
  public record Event(
      Kind kind,
      int firmId,
      long firstBatchNumber,
      long lastBatchNumber,
      long timeNs,
      long releaseTimeNs,
      long lagNs,
      long pathCompensationNs) {
    public boolean containsBatch(long batchNumber) {
      return firstBatchNumber <= batchNumber && batchNumber <= lastBatchNumber;
    }
  }

  private static final String SUFFIX = ".deliveries";

  private DeliveryRecordReader() {}

  /** Returns the directory of the record of the relay with {@code dataDirectory}. */
  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("deliveries");
  }

  /** Passes every event to {@code consumer}, oldest segment first. A torn last entry is skipped. */
  public static void readEvents(Path directory, Consumer<Event> consumer) throws IOException {
    for (Path segment : listSegments(directory)) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(segment))) {
        for (byte[] entry = readEntry(input); entry.length > 0; entry = readEntry(input)) {
          decodeEntry(new UnsafeBuffer(entry), consumer);
        }
      } catch (IndexOutOfBoundsException e) {
        throw new FormatException("an entry of " + segment + " is truncated: " + e.getMessage());
      }
    }
  }

  static List<Path> listSegments(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      // Versions up to 0.2.0 named segments in the digits of the host's locale.
      return files
          .filter(file -> getName(file).matches("\\p{Nd}{12}\\" + SUFFIX))
          .sorted(Comparator.comparingLong(DeliveryRecordReader::getNumber))
          .toList();
    }
  }

  static Path getSegment(Path directory, long number) {
    return directory.resolve("%012d".formatted(number) + SUFFIX);
  }

  static long getNumber(Path segment) {
    return Long.parseLong(getName(segment).replace(SUFFIX, ""));
  }

  private static String getName(Path file) {
    return String.valueOf(file.getFileName());
  }

  /** Returns an empty array at the end of the segment. */
  private static byte[] readEntry(InputStream input) throws IOException {
    byte[] prefix = input.readNBytes(Integer.BYTES);
    if (prefix.length < Integer.BYTES) {
      return new byte[0];
    }
    int length = new UnsafeBuffer(prefix).getInt(0, ByteOrder.LITTLE_ENDIAN);
    byte[] entry = input.readNBytes(Math.max(0, length));
    return entry.length == length ? entry : new byte[0];
  }

  private static void decodeEntry(UnsafeBuffer entry, Consumer<Event> consumer) {
    var header = new MessageHeaderDecoder();
    int templateId = MessageSchema.DELIVERY_RECORD.readTemplateId(entry, 0, entry.capacity());
    switch (templateId) {
      case ReleaseEntryDecoder.TEMPLATE_ID -> {
        var release = new ReleaseEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        for (ReleaseEntryDecoder.DeliveriesDecoder delivery : release.deliveries()) {
          consumer.accept(
              new Event(
                  delivery.isLate() == 0 ? Kind.ON_TIME : Kind.LATE,
                  delivery.firmId(),
                  release.batchNumber(),
                  release.batchNumber(),
                  release.releaseTimeNs() + delivery.sendOffsetNs(),
                  release.releaseTimeNs(),
                  (long) delivery.sendOffsetNs() + delivery.pathCompensationNs(),
                  delivery.pathCompensationNs()));
        }
      }
      case ProgressEntryDecoder.TEMPLATE_ID -> {
        var report = new ProgressEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        long last = report.nextBatchNumber() - 1;
        consumer.accept(
            new Event(
                Kind.REPORT,
                report.firmId(),
                last,
                last,
                report.timeNs(),
                0,
                report.maxLagNs(),
                0));
      }
      case ReplayEntryDecoder.TEMPLATE_ID -> {
        var replay = new ReplayEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        long first = replay.firstBatchNumber();
        long last = first + replay.batchCount() - 1;
        consumer.accept(
            new Event(Kind.REPLAY, replay.firmId(), first, last, replay.timeNs(), 0, 0, 0));
      }
      default -> throw new FormatException("unknown delivery record entry " + templateId);
    }
  }
}
