package org.bilbrook.server.relay;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.agrona.CloseHelper;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.protocol.sbe.delivery.ChecksumEntryEncoder;
import org.bilbrook.protocol.sbe.delivery.FirmEntryEncoder;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderEncoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a relay's delivery record to numbered segment files, and deletes the oldest beyond a size
 * limit. The record is evidence, not state: an I/O error loses entries, which a {@link DeliveryGap}
 * marks, but does not stop the relay.
 */
final class DeliveryRecordWriter implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryRecordWriter.class);
  private static final long WRITE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_SEGMENT_LENGTH = 64 << 20;
  private static final int MIN_SEGMENT_COUNT = 4;

  private final Path directory;
  private final long maxTotalLength;
  private final long segmentLength;
  private final List<DeliveryRecorder> recorders;
  private final Supplier<FirmRegistry> registry;
  private final NanoClock clock;
  private final DeliveryGapWriter gaps;
  private final ExpandableArrayBuffer pending = new ExpandableArrayBuffer();
  private final Map<Integer, String> segmentNamesById = new HashMap<>();
  private List<Firm> previousFirms = List.of();
  private int pendingLength;
  private long nextWriteTimeNs;
  private @Nullable FileChannel segment;
  private volatile boolean isFailing;
  private final AtomicLong lostCount = new AtomicLong();

  /**
   * Creates a writer; with a {@code maxTotalLength} of 0 it discards all entries.
   *
   * @param recorders may grow later if it is thread-safe
   */
  DeliveryRecordWriter(
      Path directory,
      long maxTotalLength,
      List<DeliveryRecorder> recorders,
      Supplier<FirmRegistry> registry,
      NanoClock clock) {
    this.directory = directory;
    this.maxTotalLength = maxTotalLength;
    this.recorders = recorders;
    this.registry = registry;
    this.clock = clock;
    gaps = new DeliveryGapWriter(directory);
    segmentLength = Math.min(MAX_SEGMENT_LENGTH, maxTotalLength / MIN_SEGMENT_COUNT);
    nextWriteTimeNs = clock.nanoTime();
  }

  /** Creates the directory, so that a relay that has served nobody has an empty record. */
  @Override
  public void onStart() {
    if (maxTotalLength > 0) {
      checkDirectory();
      try {
        DeliveryCrashMarker.markStart(directory);
      } catch (IOException | UncheckedIOException e) {
        reportFailure(e);
      }
    }
  }

  /** Returns the number of entries that a full queue or a failed write has lost. Thread-safe. */
  long getLostCount() {
    return lostCount.get() + recorders.stream().mapToLong(DeliveryRecorder::getDroppedCount).sum();
  }

  /** Returns whether the last write, or the check of the directory, has failed. Thread-safe. */
  boolean isFailing() {
    return isFailing;
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    if (nowNs - nextWriteTimeNs >= 0) {
      nextWriteTimeNs = nowNs + WRITE_INTERVAL_NS;
      writeEntries();
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "delivery-record";
  }

  @Override
  public void onClose() {
    writeEntries();
    closeSegment();
    try {
      if (maxTotalLength > 0 && !isFailing) {
        DeliveryCrashMarker.markCleanStop(directory);
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private void writeEntries() {
    pendingLength = 0;
    for (DeliveryRecorder recorder : recorders) {
      // A read stops where the ring wraps around.
      recorder.drainTo(this::appendEntry);
      recorder.drainTo(this::appendEntry);
      gaps.addLoss(recorder.takeGap());
    }
    List<Firm> firms = takeFirms();
    if (maxTotalLength == 0) {
      return;
    }
    if (pendingLength > 0) {
      writePending(firms);
    } else if (isFailing) {
      checkDirectory();
    }
    try {
      if (isFailing) {
        gaps.storeGap();
      } else {
        gaps.finishGap();
      }
    } catch (IOException | UncheckedIOException e) {
      reportFailure(e);
    }
  }

  private void writePending(List<Firm> firms) {
    int entriesLength = pendingLength;
    try {
      if (segment == null || segment.position() >= segmentLength) {
        closeSegment();
        long number = prepareNextSegment();
        segment =
            FileChannel.open(DeliveryRecordReader.getSegment(directory, number), CREATE_NEW, WRITE);
        DeliveryCrashMarker.markSegment(directory, number);
        FileDisk.syncDirectory(directory);
      }
      appendNewNames(firms);
      int namesLength = pendingLength - entriesLength;
      var checksum = new CRC32C();
      checksum.update(pending.byteArray(), entriesLength, namesLength);
      checksum.update(pending.byteArray(), 0, entriesLength);
      ChecksumEntryEncoder entry =
          new ChecksumEntryEncoder()
              .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
              .checksum(checksum.getValue());
      appendEntry(entry.sbeTemplateId(), entry.buffer(), 0, entry.limit());
      writeRange(segment, entriesLength, entriesLength + namesLength);
      writeRange(segment, 0, entriesLength);
      writeRange(segment, entriesLength + namesLength, pendingLength);
      segment.force(false);
      isFailing = false;
    } catch (IOException | UncheckedIOException e) {
      reportFailure(e);
      recordLoss(entriesLength);
    }
  }

  private void recordLoss(int entriesLength) {
    for (int offset = 0; offset < entriesLength; lostCount.incrementAndGet()) {
      int length = pending.getInt(offset, ByteOrder.LITTLE_ENDIAN);
      DeliveryRecordReader.decodeEntry(
          new UnsafeBuffer(pending.byteArray(), offset + Integer.BYTES, length),
          new Int2ObjectHashMap<>(),
          it -> gaps.addLoss(new DeliveryGap(it.firstBatchNumber(), it.lastBatchNumber())));
      offset += Integer.BYTES + length;
    }
  }

  /** Tests the directory while there is no entry to write. */
  private void checkDirectory() {
    try {
      if (FileDisk.createDirectory(directory).getFreeBytes() == 0 || !Files.isWritable(directory)) {
        throw new IOException("the directory is read-only, or its disk is full");
      }
      isFailing = false;
    } catch (IOException | UncheckedIOException e) {
      reportFailure(e);
    }
  }

  /**
   * Returns the firms of the entries since the previous call. An id that has just passed to another
   * firm still stands for the previous one, whose sessions have ended meanwhile.
   */
  private List<Firm> takeFirms() {
    List<Firm> firms = new ArrayList<>(previousFirms);
    previousFirms = registry.get().getFirms();
    previousFirms.stream().skip(firms.size()).forEach(firms::add);
    return firms;
  }

  private void appendNewNames(List<Firm> firms) {
    for (Firm firm : firms) {
      if (!firm.name().equals(segmentNamesById.put(firm.id(), firm.name()))) {
        FirmEntryEncoder entry =
            new FirmEntryEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .firmId(firm.id())
                .firmName(firm.name());
        appendEntry(entry.sbeTemplateId(), entry.buffer(), 0, entry.limit());
      }
    }
  }

  private void writeRange(FileChannel file, int startOffset, int endOffset) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(pending.byteArray(), startOffset, endOffset - startOffset);
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  private void reportFailure(Exception e) {
    if (!isFailing) {
      LOGGER.error("cannot write the delivery record in {}: {}", directory, e.toString());
    }
    isFailing = true;
    closeSegment();
  }

  private void appendEntry(int templateId, MutableDirectBuffer buffer, int offset, int length) {
    pending.putInt(pendingLength, length, ByteOrder.LITTLE_ENDIAN);
    pending.putBytes(pendingLength + Integer.BYTES, buffer, offset, length);
    pendingLength += Integer.BYTES + length;
  }

  /** Deletes the segments beyond the limit, and returns the number of the next one. */
  private long prepareNextSegment() throws IOException {
    FileDisk.createDirectory(directory);
    List<Path> segments = DeliveryRecordReader.listSegments(directory);
    long number = segments.isEmpty() ? 1 : DeliveryRecordReader.getNumber(segments.getLast()) + 1;
    long totalLength = segmentLength;
    for (Path existing : segments.reversed()) {
      long length = Files.size(existing);
      totalLength += length;
      if (length == 0 || totalLength > maxTotalLength) {
        Files.delete(existing);
      }
      if (length > 0 && totalLength > maxTotalLength) {
        long deletedNumber = DeliveryRecordReader.getNumber(existing);
        DeliveryGap.deleteGaps(directory, deletedNumber - 1);
        DeliveryCrashMarker.deleteMarkers(directory, deletedNumber);
      }
    }
    return number;
  }

  private void closeSegment() {
    CloseHelper.quietClose(segment);
    segment = null;
    segmentNamesById.clear();
  }
}
