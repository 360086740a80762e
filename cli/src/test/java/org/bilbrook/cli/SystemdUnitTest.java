package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SystemdUnitTest {
  @Test
  void runsNoCommandAsRoot() throws IOException {
    assertEquals(List.of("User=bilbrook"), findLines("User=.*"));
    assertEquals(List.of(), findLines("Exec\\w+=[-@:]*[+!].*"));
  }

  @Test
  void startsNoClockDaemon() throws IOException {
    assertEquals(List.of("Wants=network-online.target"), findLines("(Wants|Requires)=.*"));
  }

  @Test
  void setupCreatesWritableDirectory() throws IOException {
    assertEquals(List.of("ReadWritePaths=/etc/bilbrook/fences"), findLines("ReadWritePaths=.*"));
    assertTrue(
        Files.readString(Path.of("../docs/operations/setup.md"))
            .contains("install -d -o bilbrook -m 700 /etc/bilbrook/fences"));
  }

  private static List<String> findLines(String pattern) throws IOException {
    return Files.readAllLines(Path.of("../packaging/bilbrook@.service")).stream()
        .filter(line -> line.matches(pattern))
        .toList();
  }
}
