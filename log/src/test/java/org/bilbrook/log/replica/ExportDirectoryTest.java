package org.bilbrook.log.replica;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class ExportDirectoryTest {
  private static final Path MEMORY_ROOT = Path.of("/dev/shm");

  /** The default temporary directory is on tmpfs on many hosts. */
  private static final Path DISK_ROOT = Path.of("target");

  @Test
  void refusesDirectoryInMemoryUnlessLogIsInMemory() throws IOException {
    assumeTrue(Files.isWritable(MEMORY_ROOT) && isTmpfs(MEMORY_ROOT) && !isTmpfs(DISK_ROOT));
    Path memoryDirectory = Files.createTempDirectory(MEMORY_ROOT, "bilbrook");
    Path diskDirectory = Files.createTempDirectory(DISK_ROOT, "export");
    try {
      var error =
          assertThrows(
              UncheckedIOException.class,
              () -> LogService.openExportDirectory(memoryDirectory, diskDirectory));

      assertEquals("export_directory " + memoryDirectory + " is not on a disk", error.getMessage());
      assertDoesNotThrow(() -> LogService.openExportDirectory(memoryDirectory, memoryDirectory));
      assertDoesNotThrow(() -> LogService.openExportDirectory(diskDirectory, diskDirectory));
    } finally {
      IoUtil.delete(memoryDirectory.toFile(), false);
      IoUtil.delete(diskDirectory.toFile(), false);
    }
  }

  private static boolean isTmpfs(Path directory) throws IOException {
    return Files.getFileStore(directory).type().equals("tmpfs");
  }
}
