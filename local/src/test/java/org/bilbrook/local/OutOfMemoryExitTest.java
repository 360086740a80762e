package org.bilbrook.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.bilbrook.local.node.JvmOutput;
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

  @Test
  void exitsWhileStandardOutputIsBlocked(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(JavaCommand.createNodeCommand(directory, BlockedOutputMain.class))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      // The kernel fills the pipe before it reports any of a write's bytes.
      while (process.isAlive() && process.getInputStream().available() == 0) {
        Thread.sleep(10);
      }
      process.getOutputStream().close();

      assertTrue(process.waitFor(5, TimeUnit.SECONDS), "the process is still running");
      assertEquals(3, process.exitValue());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Fills the pipe of standard output, and exhausts the heap at the end of standard input. */
  public static final class BlockedOutputMain {
    private BlockedOutputMain() {}

    public static void main(String[] arguments) throws IOException {
      Thread.ofPlatform().daemon().start(() -> System.out.writeBytes(new byte[1 << 21]));
      System.in.transferTo(OutputStream.nullOutputStream());
      // Nothing reads the target either, so the replacement pipe fills too.
      JvmOutput.redirectOutput(new PipedOutputStream(new PipedInputStream()));
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8)
          .writeBytes(new byte[1 << 21]);
      AllocatingMain.main(arguments);
    }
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
