package org.bilbrook.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Collects what a test's processes have printed, for the message of a failed assertion. */
public final class ProcessOutputs {
  private static final int MAX_LINE_COUNT = 80;

  private ProcessOutputs() {}

  /** Returns the last lines of every node log and command output under {@code directory}. */
  public static String readAll(Path directory) {
    var text = new StringBuilder();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(f -> f.toString().endsWith(".log")).sorted().toList()) {
        List<String> lines =
            new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList();
        text.append("\n== ").append(directory.relativize(file)).append('\n');
        lines.stream()
            .skip(Math.max(0, lines.size() - MAX_LINE_COUNT))
            .forEach(line -> text.append(line).append('\n'));
      }
    } catch (IOException | UncheckedIOException e) {
      text.append("\ncannot read the remaining outputs: ").append(e);
    }
    return text.toString();
  }
}
