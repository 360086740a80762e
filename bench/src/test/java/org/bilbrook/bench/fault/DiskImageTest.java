package org.bilbrook.bench.fault;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskImageTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheStateOfTheLastUpdate(boolean keepsImage, @TempDir Path directory)
      throws IOException {
    Path data = directory.resolve("data");
    Path segment = Files.createDirectories(data.resolve("log")).resolve("segment");
    Files.writeString(segment, "a");
    Files.writeString(data.resolve("snapshot"), "old");
    var image = new DiskImage(data, directory.resolve("image"));
    image.updateImage();
    Files.writeString(segment, "ab");
    Files.delete(data.resolve("snapshot"));
    image.updateImage();
    Files.writeString(segment, "abc");

    Files.move(data, directory.resolve("discarded"));
    image.restoreDisk(keepsImage);

    assertEquals("ab", Files.readString(segment));
    assertFalse(Files.exists(data.resolve("snapshot")));
    assertEquals(keepsImage, Files.exists(directory.resolve("image")));
  }
}
