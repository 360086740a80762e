package org.bilbrook.server.relay;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.delivery.ChecksumEntryDecoder;
import org.bilbrook.protocol.sbe.delivery.FirmEntryDecoder;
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
   * @param firmName empty in a record of format version 1
   * @param timeNs market time of the send or of the report's arrival
   * @param releaseTimeNs the batch's release time; 0 unless a key was sent
   * @param lagNs for a key, its expected arrival minus the release time; for a report, the
   *     participant's own measurement; 0 for replay
   * @param pathCompensationNs how much earlier a key was sent; otherwise 0
   */
  public record Event(
      Kind kind,
      int firmId,
      String firmName,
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

  private static final int MAX_ENTRY_LENGTH = 1 << 20;
  private static final int SECTOR_LENGTH = 512;
  private static final String SUFFIX = ".deliveries";

  private DeliveryRecordReader() {}

  /** Returns the directory of the record of the relay with {@code dataDirectory}. */
  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("deliveries");
  }

  /**
   * Passes every event to {@code consumer}, oldest segment first. A torn last write is skipped.
   *
   * @throws FormatException if a segment is damaged
   */
  public static void readEvents(Path directory, Consumer<Event> consumer) throws IOException {
    for (Path segment : listSegments(directory)) {
      readSegmentEvents(segment, consumer);
    }
  }

  static void readSegmentEvents(Path segment, Consumer<Event> consumer) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(segment))) {
      readSegment(segment, input, consumer);
    } catch (IndexOutOfBoundsException | FormatException e) {
      throw new FormatException(
          "cannot read %s: %s. Move it aside to read the other files"
              .formatted(segment, e.getMessage()));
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

  private static void readSegment(Path segment, InputStream input, Consumer<Event> consumer)
      throws IOException {
    List<Event> unverified = new ArrayList<>();
    try {
      readEntries(input, unverified, consumer);
    } catch (IndexOutOfBoundsException | FormatException e) {
      if (!hasOnlyZeros(input) || !isLastSectorZero(segment)) {
        throw e;
      }
    }
    if (!isLastSectorZero(segment)) {
      unverified.forEach(consumer);
    }
  }

  /** A power loss can zero the last write from any sector on, also within an entry. */
  private static boolean isLastSectorZero(Path segment) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(segment))) {
      input.skipNBytes(Math.max(0, Files.size(segment) - 1) / SECTOR_LENGTH * SECTOR_LENGTH);
      return hasOnlyZeros(input);
    }
  }

  /** Holds the events of each write in {@code unverified} until its checksum has matched. */
  private static void readEntries(
      InputStream input, List<Event> unverified, Consumer<Event> consumer) throws IOException {
    var namesById = new Int2ObjectHashMap<String>();
    var checksum = new CRC32C();
    for (byte[] prefix = input.readNBytes(Integer.BYTES);
        prefix.length == Integer.BYTES;
        prefix = input.readNBytes(Integer.BYTES)) {
      int length = new UnsafeBuffer(prefix).getInt(0, ByteOrder.LITTLE_ENDIAN);
      if (length < 0 || length > MAX_ENTRY_LENGTH) {
        throw new FormatException("an entry has length " + length);
      }
      byte[] bytes = input.readNBytes(length);
      var entry = new UnsafeBuffer(bytes);
      if (length == 0 ? hasOnlyZeros(input) : bytes.length < length && isTorn(entry)) {
        return;
      }
      int templateId = MessageSchema.DELIVERY_RECORD.readTemplateId(entry, 0, bytes.length);
      boolean hasChecksums = MessageSchema.readVersion(entry, 0) > 1;
      int decodedLength = decodeEntry(entry, namesById, hasChecksums ? unverified::add : consumer);
      if (decodedLength != length) {
        throw new FormatException("an entry of " + decodedLength + " bytes has length " + length);
      }
      if (templateId != ChecksumEntryDecoder.TEMPLATE_ID) {
        checksum.update(prefix);
        checksum.update(bytes);
      } else if (decodeChecksum(entry).checksum() == checksum.getValue()) {
        checksum.reset();
        unverified.forEach(consumer);
        unverified.clear();
      } else {
        throw new FormatException("the entries do not match their checksum");
      }
    }
  }

  private static boolean hasOnlyZeros(InputStream input) throws IOException {
    int value = input.read();
    while (value == 0) {
      value = input.read();
    }
    return value < 0;
  }

  /** Returns false if the file's last bytes hold a whole entry, whose length must be wrong. */
  private static boolean isTorn(UnsafeBuffer entry) {
    try {
      return decodeEntry(entry, new Int2ObjectHashMap<>(), _ -> {}) > entry.capacity();
    } catch (IndexOutOfBoundsException | FormatException e) {
      return true;
    }
  }

  private static ChecksumEntryDecoder decodeChecksum(UnsafeBuffer entry) {
    return new ChecksumEntryDecoder().wrapAndApplyHeader(entry, 0, new MessageHeaderDecoder());
  }

  /** Returns the length of the entry according to its content. */
  static int decodeEntry(
      UnsafeBuffer entry, Int2ObjectHashMap<String> namesById, Consumer<Event> consumer) {
    var header = new MessageHeaderDecoder();
    int templateId = MessageSchema.DELIVERY_RECORD.readTemplateId(entry, 0, entry.capacity());
    return switch (templateId) {
      case ReleaseEntryDecoder.TEMPLATE_ID -> {
        var release = new ReleaseEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        for (ReleaseEntryDecoder.DeliveriesDecoder delivery : release.deliveries()) {
          consumer.accept(
              new Event(
                  delivery.isLate() == 0 ? Kind.ON_TIME : Kind.LATE,
                  delivery.firmId(),
                  namesById.getOrDefault(delivery.firmId(), ""),
                  release.batchNumber(),
                  release.batchNumber(),
                  release.releaseTimeNs() + delivery.sendOffsetNs(),
                  release.releaseTimeNs(),
                  (long) delivery.sendOffsetNs() + delivery.pathCompensationNs(),
                  delivery.pathCompensationNs()));
        }
        yield release.limit();
      }
      case ProgressEntryDecoder.TEMPLATE_ID -> {
        var report = new ProgressEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        long last = report.nextBatchNumber() - 1;
        consumer.accept(
            new Event(
                Kind.REPORT,
                report.firmId(),
                namesById.getOrDefault(report.firmId(), ""),
                last,
                last,
                report.timeNs(),
                0,
                report.maxLagNs(),
                0));
        yield report.limit();
      }
      case ReplayEntryDecoder.TEMPLATE_ID -> {
        var replay = new ReplayEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        long first = replay.firstBatchNumber();
        long last = first + replay.batchCount() - 1;
        consumer.accept(
            new Event(
                Kind.REPLAY,
                replay.firmId(),
                namesById.getOrDefault(replay.firmId(), ""),
                first,
                last,
                replay.timeNs(),
                0,
                0,
                0));
        yield replay.limit();
      }
      case FirmEntryDecoder.TEMPLATE_ID -> {
        var firm = new FirmEntryDecoder().wrapAndApplyHeader(entry, 0, header);
        namesById.put(firm.firmId(), firm.firmName());
        yield firm.limit();
      }
      case ChecksumEntryDecoder.TEMPLATE_ID -> decodeChecksum(entry).limit();
      default -> throw new FormatException("unknown delivery record entry " + templateId);
    };
  }
}
