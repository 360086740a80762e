package org.bilbrook.log.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class FileSyncerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, FileSyncer.MAX_FSYNC_COUNT})
  void keepsLockAndSkipsEntriesThatAreNoRegularFiles(int segmentCount) throws IOException {
    for (int number = 0; number < segmentCount; number++) {
      Files.createFile(directory.resolve(LogFiles.getSegmentName(number)));
    }
    Files.createDirectory(directory.resolve("lost+found"));
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("missing"));
    Path lockFile = directory.resolve(LogFiles.LOCK_NAME);

    try (var channel = FileChannel.open(lockFile, CREATE, WRITE);
        var _ = channel.lock()) {
      new FileDisk(directory).syncAllFiles();

      String inodeField = ":" + Files.getAttribute(lockFile, "unix:ino") + " ";
      assertTrue(Files.readString(Path.of("/proc/locks")).contains(inodeField));
    }
  }

  @Test
  void callsSyncfs() throws IOException {
    assertTrue(NativeFiles.syncFileSystem(directory));
  }
}
