package org.bilbrook.server.node;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes log output to its target on a background thread, so that a slow reader of standard error
 * never blocks a node. Output beyond the queue's capacity is dropped and counted. Thread-safe.
 */
public final class AsyncLogStream extends OutputStream {
  static final int CAPACITY_BYTES = 4 << 20;

  private final PrintStream target;
  private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(CAPACITY_BYTES);
  private final AtomicLong droppedBytes = new AtomicLong();

  /** Starts the thread that writes to {@code target}. */
  public AsyncLogStream(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().name("log-output").daemon().start(this::writeChunks);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (freeBytes.tryAcquire(length)) {
      chunks.add(Arrays.copyOfRange(bytes, offset, offset + length));
    } else {
      droppedBytes.addAndGet(length);
    }
  }

  /** Waits up to {@code timeout} until the queue is written, and returns whether it is. */
  public boolean awaitWritten(Duration timeout) {
    try {
      if (freeBytes.tryAcquire(CAPACITY_BYTES, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        freeBytes.release(CAPACITY_BYTES);
        return true;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  private void writeChunks() {
    try {
      while (true) {
        byte[] chunk = chunks.take();
        target.write(chunk, 0, chunk.length);
        if (chunks.isEmpty() && droppedBytes.get() > 0) {
          target.printf(
              "bilbrook: dropped %d bytes of log output, because standard error was blocked%n",
              droppedBytes.getAndSet(0));
        }
        target.flush();
        freeBytes.release(chunk.length);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
