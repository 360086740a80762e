package org.bilbrook.server.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.bilbrook.log.storage.FileDisk;
import org.jspecify.annotations.Nullable;

/** Stores one {@link DeliveryGap} for each period in which a delivery record loses entries. */
final class DeliveryGapWriter {
  private final Path directory;
  private @Nullable DeliveryGap gap;
  private boolean isStored = true;
  private @Nullable Path file;
  private long segmentNumber;

  DeliveryGapWriter(Path directory) {
    this.directory = directory;
  }

  /** Extends the current gap by {@code loss}, or starts one. */
  void addLoss(@Nullable DeliveryGap loss) {
    if (loss != null) {
      gap = loss.mergeGap(gap);
      isStored = false;
    }
  }

  /** Makes the current gap durable, if it has grown. */
  void storeGap() throws IOException {
    if (gap == null || isStored) {
      return;
    }
    FileDisk.createDirectory(directory);
    Path previous = file;
    if (previous == null) {
      List<Path> segments = DeliveryRecordReader.listSegments(directory);
      segmentNumber = segments.isEmpty() ? 0 : DeliveryRecordReader.getNumber(segments.getLast());
    }
    Path next = directory.resolve(gap.formatFileName(segmentNumber));
    if (previous != null && Files.exists(previous)) {
      Files.move(previous, next, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.write(next, new byte[0]);
    }
    file = next;
    FileDisk.syncDirectory(directory);
    isStored = true;
  }

  /** Stores the current gap, and lets the next loss start another. */
  void finishGap() throws IOException {
    storeGap();
    gap = null;
    file = null;
  }
}
