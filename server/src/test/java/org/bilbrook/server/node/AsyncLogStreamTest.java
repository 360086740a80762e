package org.bilbrook.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AsyncLogStreamTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void dropsAndCountsOutputBeyondCapacityWhileTargetBlocks() {
    var resumption = new CompletableFuture<Void>();
    var target =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            resumption.join();
            super.write(bytes, offset, length);
          }
        };
    var stream = new AsyncLogStream(new PrintStream(target, false, UTF_8));
    String line = "x".repeat(1023) + "\n";
    int retainedCount = AsyncLogStream.CAPACITY_BYTES / line.length();

    for (int index = 0; index < retainedCount + 2; index++) {
      stream.write(line.getBytes(UTF_8), 0, line.length());
    }
    resumption.complete(null);

    assertTrue(stream.awaitWritten(Duration.ofMinutes(1)));
    String output = target.toString(UTF_8);
    assertTrue(output.startsWith(line.repeat(retainedCount)));
    assertEquals(
        "bilbrook: dropped 2048 bytes of log output, because standard error was blocked",
        output.substring(AsyncLogStream.CAPACITY_BYTES).strip());
  }
}
