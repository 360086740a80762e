package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a replica's {@link Fence}. Trading does not depend on that, so a failure is retried. */
public final class FenceWriter implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceWriter.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final Supplier<Disk> disk;
  private final String fileName;
  private final NanoClock clock;
  private volatile Fence durableFence;
  private volatile Fence requestedFence;
  private long nextAttemptNs;

  /** Continues from {@code storedFence}; {@code disk} is opened only for a write. */
  public FenceWriter(Fence storedFence, Supplier<Disk> disk, String fileName, NanoClock clock) {
    this.disk = disk;
    this.fileName = fileName;
    this.clock = clock;
    durableFence = storedFence;
    requestedFence = storedFence;
    nextAttemptNs = clock.nanoTime();
  }

  /** Thread-safe. */
  public Fence getDurableFence() {
    return durableFence;
  }

  /** Raises the fence of the committed {@code epoch}. One other thread may call this. */
  public void raiseFence(Epoch epoch, long minimumNumber) {
    if (minimumNumber > requestedFence.getMinimumNumber(epoch)) {
      requestedFence = new Fence(epoch.id(), minimumNumber);
    }
  }

  @Override
  public int doWork() {
    Fence fence = requestedFence;
    if (fence.equals(durableFence) || clock.nanoTime() - nextAttemptNs < 0) {
      return 0;
    }
    try {
      fence.store(disk.get(), fileName);
      durableFence = fence;
    } catch (UncheckedIOException e) {
      LOGGER.error("The fence cannot be stored, and will be retried: {}", e.getMessage());
      nextAttemptNs = clock.nanoTime() + RETRY_DELAY_NS;
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "fence-writer";
  }
}
