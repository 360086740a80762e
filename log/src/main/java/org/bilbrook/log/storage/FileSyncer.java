package org.bilbrook.log.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Makes files durable that another program has written; see journal/bugs/unsynced-copy.md. */
final class FileSyncer {
  /**
   * Each fsync can flush the device's cache, and a log can have 200,000 files. One {@code syncfs}
   * does not depend on their count, but waits for every other writer's data on the file system.
   */
  static final int MAX_FSYNC_COUNT = 256;

  private FileSyncer() {}

  static void syncContent(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      channel.force(true);
    } catch (NoSuchFileException | AccessDeniedException e) {
      // This process cannot load the file either.
    }
  }

  /** Syncs the regular files in {@code directory}. The caller syncs their names. */
  static void syncAllContents(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      if (paths.skip(MAX_FSYNC_COUNT).findAny().isPresent()
          && NativeFiles.syncFileSystem(directory)) {
        return;
      }
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        // Closing any descriptor of the lock file would release this process's POSIX locks.
        if (!path.endsWith(LogFiles.LOCK_NAME) && Files.isRegularFile(path)) {
          syncContent(path);
        }
      }
    }
  }
}
