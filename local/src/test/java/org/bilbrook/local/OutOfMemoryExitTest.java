package org.bilbrook.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM with a node's options whose heap is exhausted. */
class OutOfMemoryExitTest {
  @Test
  void logsCauseAndExitsEvenIfErrorIsCaught(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(JavaCommand.createNodeCommand(directory, AllocatingMain.class))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();

    String log = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);

    assertEquals(3, process.waitFor());
    assertTrue(log.contains(" exits because a thread failed: java.lang.OutOfMemoryError"), log);
  }

  /** Allocates 8 GiB, and catches the error as an executor's future does. */
  public static final class AllocatingMain {
    private AllocatingMain() {}

    public static void main(String[] arguments) {
      try {
        System.out.println(new long[1 << 30].length);
      } catch (OutOfMemoryError e) {
        System.out.println(e.getMessage());
      }
    }
  }
}
