package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.bilbrook.log.storage.FileDisk;

/** Writes private keys and credentials. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * Replaces {@code file} atomically and durably; it has mode 600 from the moment that it exists.
   */
  public static void writeSecret(Path file, String text) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    try {
      FileDisk.createDirectory(directory);
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".secret",
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      FileDisk.syncDirectory(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
