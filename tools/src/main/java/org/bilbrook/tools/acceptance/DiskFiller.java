package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.bilbrook.checker.RunDescription;

/**
 * Takes the free space of a local cluster below its reserve with one large file. The reserve is 70%
 * of the free space at the start, so other programs keep most of it. Trading resumes an eighth
 * above the reserve, so the run itself must use less than a fifth.
 */
final class DiskFiller {
  private static final Duration HALT_TIMEOUT = Duration.ofSeconds(2);

  private final Path clusterDirectory;
  private final long reserveBytes;

  DiskFiller(Path clusterDirectory) throws IOException {
    this.clusterDirectory = clusterDirectory;
    reserveBytes = getFreeBytes() / 10 * 7;
  }

  long getReserveBytes() {
    return reserveBytes;
  }

  /** Returns once the space has been free again for long enough that trading must have resumed. */
  void fillDisk(RecordingContext context, long durationMs)
      throws IOException, InterruptedException {
    Path file = clusterDirectory.resolve("filler");
    long length = Math.max(1, getFreeBytes() - reserveBytes / 20 * 19);
    file.toFile().deleteOnExit();
    context.reportFault("full_disk for " + durationMs + " ms beyond the halt");
    long startNs = context.getClock().nanoTime();
    try {
      int exitStatus =
          new ProcessBuilder("fallocate", "--length", Long.toString(length), file.toString())
              .start()
              .waitFor();
      if (exitStatus != 0) {
        throw new IOException("fallocate of " + length + " bytes exited with status " + exitStatus);
      }
      Thread.sleep(HALT_TIMEOUT.plusSeconds(1).plusMillis(durationMs));
    } finally {
      context.addNodeFault("full_disk", startNs, RunDescription.Fault.Effect.HALT);
      Files.deleteIfExists(file);
    }
    Thread.sleep(HALT_TIMEOUT);
  }

  private long getFreeBytes() throws IOException {
    return Files.getFileStore(clusterDirectory).getUsableSpace();
  }
}
