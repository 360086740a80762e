package org.bilbrook.bench.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A copy of a running node's data directory. Each update copies only the files that have changed,
 * so the last update is short and the image is close to the state at one instant.
 */
final class DiskImage {
  private record SourceFile(Path relativePath, long size, FileTime modificationTime) {}

  private final Path sourceDirectory;
  private final Path imageDirectory;
  private final Map<Path, SourceFile> copiedFiles = new HashMap<>();

  DiskImage(Path sourceDirectory, Path imageDirectory) {
    this.sourceDirectory = sourceDirectory;
    this.imageDirectory = imageDirectory;
  }

  /**
   * Brings the image up to date. Small files go first, so that no metadata refers to log contents
   * that the image lacks. The copies are forced to disk now, or their write-back would delay the
   * replicas during the measurement.
   */
  void updateImage() throws IOException {
    Files.createDirectories(imageDirectory);
    while (!tryUpdate()) {
      Thread.onSpinWait();
    }
    for (Path relativePath : copiedFiles.keySet()) {
      try (var channel =
          FileChannel.open(imageDirectory.resolve(relativePath), StandardOpenOption.READ)) {
        channel.force(false);
      }
    }
  }

  /** Recreates the absent data directory; without {@code keepsImage}, by moving the image. */
  void restoreDisk(boolean keepsImage) throws IOException {
    if (keepsImage) {
      new DiskImage(imageDirectory, sourceDirectory).updateImage();
    } else {
      Files.move(imageDirectory, sourceDirectory);
    }
  }

  /** Returns false if the node deleted or renamed a file meanwhile. */
  private boolean tryUpdate() throws IOException {
    try {
      List<SourceFile> files = listFiles();
      for (SourceFile file : files) {
        if (!file.equals(copiedFiles.get(file.relativePath()))) {
          copyFile(file);
        }
      }
      List<Path> presentPaths = files.stream().map(SourceFile::relativePath).toList();
      for (Path relativePath : List.copyOf(copiedFiles.keySet())) {
        if (!presentPaths.contains(relativePath)) {
          Files.deleteIfExists(imageDirectory.resolve(relativePath));
          copiedFiles.remove(relativePath);
        }
      }
      return true;
    } catch (NoSuchFileException e) {
      return false;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return false;
      }
      throw e;
    }
  }

  private void copyFile(SourceFile file) throws IOException {
    Path target = imageDirectory.resolve(file.relativePath());
    Files.createDirectories(target.getParent());
    Files.copy(
        sourceDirectory.resolve(file.relativePath()), target, StandardCopyOption.REPLACE_EXISTING);
    copiedFiles.put(file.relativePath(), file);
  }

  private List<SourceFile> listFiles() throws IOException {
    if (!Files.isDirectory(sourceDirectory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(sourceDirectory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(this::describeFile)
          .sorted(
              Comparator.comparingLong(SourceFile::size).thenComparing(SourceFile::relativePath))
          .toList();
    }
  }

  private SourceFile describeFile(Path path) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return new SourceFile(
          sourceDirectory.relativize(path), attributes.size(), attributes.lastModifiedTime());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
