package org.bilbrook.tools.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.bilbrook.log.storage.LogFiles;

/**
 * The state of a running node's data directory at one instant. A copy of the log would stall the
 * replicas, which share the disk, so its files are hard links. That suffices because a replica
 * never changes a segment below the commit position, and replaces every other file by renaming.
 * Only the uncommitted tail is copied. See journal/fault-injection.md.
 */
final class DiskImage {
  /** The records from {@code commitPosition} to {@code endPosition} are not committed. */
  record Positions(long commitPosition, long endPosition) {}

  /** Reads a replica's log positions. */
  @FunctionalInterface
  interface PositionSource {
    Positions getPositions() throws IOException;
  }

  /** The uncommitted bytes of one segment, which start at {@code offset}. */
  private record Tail(Path segmentFile, int offset, ByteBuffer content) {}

  private final Path dataDirectory;
  private final Path logDirectory;
  private final Path imageDirectory;
  private final List<Tail> tails = new ArrayList<>();

  /** {@code logDirectory} lies in {@code dataDirectory}, and exists only on a replica. */
  DiskImage(Path dataDirectory, Path logDirectory, Path imageDirectory) {
    this.dataDirectory = dataDirectory;
    this.logDirectory = logDirectory;
    this.imageDirectory = imageDirectory;
  }

  /**
   * Replaces the image. Segments come last, so that no snapshot refers to records that it lacks.
   */
  void captureImage(PositionSource source) throws IOException {
    IoUtil.delete(imageDirectory.toFile(), false);
    Files.createDirectories(imageDirectory);
    transferFiles(dataDirectory, imageDirectory, name -> LogFiles.parseSegmentNumber(name) < 0);
    if (Files.isDirectory(logDirectory)) {
      Positions positions = source.getPositions();
      copyTails(positions);
      long lastNumber = positions.commitPosition() / LogFiles.SEGMENT_LENGTH;
      transferFiles(
          dataDirectory,
          imageDirectory,
          name -> {
            long number = LogFiles.parseSegmentNumber(name);
            return number >= 0 && number <= lastNumber;
          });
    }
  }

  /** Recreates the absent data directory of the stopped node. It can be repeated. */
  void restoreDisk() throws IOException {
    Files.createDirectories(dataDirectory);
    transferFiles(imageDirectory, dataDirectory, _ -> true);
    for (Tail tail : tails) {
      try (var file = new RandomAccessFile(tail.segmentFile().toFile(), "rw")) {
        file.setLength(tail.offset());
        file.setLength(LogFiles.SEGMENT_LENGTH);
        file.getChannel().write(tail.content().rewind(), tail.offset());
      }
    }
  }

  private void copyTails(Positions positions) throws IOException {
    tails.clear();
    long position = positions.commitPosition();
    do {
      Path segmentFile =
          logDirectory.resolve(LogFiles.getSegmentName(position / LogFiles.SEGMENT_LENGTH));
      int offset = (int) (position % LogFiles.SEGMENT_LENGTH);
      int length =
          Math.clamp(positions.endPosition() - position, 0, LogFiles.SEGMENT_LENGTH - offset);
      if (Files.exists(segmentFile)) {
        try (FileChannel channel = FileChannel.open(segmentFile)) {
          tails.add(new Tail(segmentFile, offset, ByteBuffer.allocate(length)));
          channel.read(tails.getLast().content(), offset);
        }
      }
      position += length;
    } while (position < positions.endPosition());
  }

  private void transferFiles(Path sourceRoot, Path targetRoot, Predicate<String> nameFilter)
      throws IOException {
    if (!Files.isDirectory(sourceRoot)) {
      return;
    }
    for (Path source : listDirectory(sourceRoot)) {
      String name = source.getFileName().toString();
      Path target = targetRoot.resolve(name);
      if (Files.isDirectory(source)) {
        transferFiles(source, Files.createDirectories(target), nameFilter);
      } else if (nameFilter.test(name) && !name.endsWith(LogFiles.TEMPORARY_SUFFIX)) {
        transferFile(source, target);
      }
    }
  }

  private void transferFile(Path source, Path target) throws IOException {
    try {
      if (source.startsWith(logDirectory) || target.startsWith(logDirectory)) {
        Files.createLink(target, source);
      } else {
        Files.copy(source, target);
      }
    } catch (NoSuchFileException e) {
      // Retention has deleted the file since the listing, so it is not part of the image.
    }
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
