package org.bilbrook.tools.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.bilbrook.log.storage.LogFiles;

/**
 * The state of a running node's data directory at one instant. A copy of the log would stall the
 * replicas, which share the disk, so its files are hard links. That suffices because a replica
 * never changes a segment below the commit position, and replaces every other file by renaming. See
 * journal/fault-injection.md.
 */
final class DiskImage {
  /** Reads a replica's commit position. */
  @FunctionalInterface
  interface CommitPositionSource {
    long getCommitPosition() throws IOException;
  }

  private final Path dataDirectory;
  private final Path logDirectory;
  private final Path imageDirectory;
  private long commitPosition;

  /** {@code logDirectory} lies in {@code dataDirectory}, and exists only on a replica. */
  DiskImage(Path dataDirectory, Path logDirectory, Path imageDirectory) {
    this.dataDirectory = dataDirectory;
    this.logDirectory = logDirectory;
    this.imageDirectory = imageDirectory;
  }

  /**
   * Replaces the image. Segments come last, so that no snapshot refers to records that it lacks.
   */
  void captureImage(CommitPositionSource source) throws IOException {
    IoUtil.delete(imageDirectory.toFile(), false);
    Files.createDirectories(imageDirectory);
    transferFiles(dataDirectory, imageDirectory, name -> LogFiles.parseSegmentNumber(name) < 0);
    if (Files.isDirectory(logDirectory)) {
      commitPosition = source.getCommitPosition();
      long lastNumber = commitPosition / LogFiles.SEGMENT_LENGTH;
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
    Path lastSegment =
        logDirectory.resolve(LogFiles.getSegmentName(commitPosition / LogFiles.SEGMENT_LENGTH));
    if (Files.exists(lastSegment)) {
      try (var file = new RandomAccessFile(lastSegment.toFile(), "rw")) {
        file.setLength(commitPosition % LogFiles.SEGMENT_LENGTH);
        file.setLength(LogFiles.SEGMENT_LENGTH);
      }
    }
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
