package org.bilbrook.checker;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.agrona.BitUtil;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A single-producer, single-consumer queue of variable-length events in recycled off-heap chunks.
 *
 * <p>Unlike a ring buffer it touches only as much memory as its backlog needs, so its limit can be
 * large. At that limit the producer blocks.
 */
public final class EventQueue {
  private static final long BLOCKED_PARK_NS = 100_000;
  private static final int PREFETCH_LENGTH = 4096;

  private static final class Chunk {
    final UnsafeBuffer buffer;
    final AtomicInteger publishedLength = new AtomicInteger();
    volatile @Nullable Chunk next;

    Chunk(int length) {
      buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(length));
    }
  }

  /** The writing side; a separate object so that the two threads share no cache line of state. */
  public final class Producer {
    private Chunk chunk;
    private UnsafeBuffer buffer;
    private int writeOffset;

    private Producer(Chunk first) {
      chunk = first;
      buffer = first.buffer;
    }

    /** Returns the offset in {@link #getBuffer()} of the next {@code length} bytes. */
    public int claim(int length) {
      if (writeOffset + length > chunkLength) {
        startNextChunk();
      }
      int offset = writeOffset;
      writeOffset += BitUtil.align(length, Long.BYTES);
      return offset;
    }

    public UnsafeBuffer getBuffer() {
      return buffer;
    }

    public void publish() {
      chunk.publishedLength.setRelease(writeOffset);
    }

    private void startNextChunk() {
      publish();
      writeOffset = 0;
      Chunk next = freeChunks.poll();
      while (next == null) {
        if (isAbandoned) {
          return;
        } else if (chunkCount.get() < maxChunkCount) {
          next = allocateChunk();
        } else {
          LockSupport.parkNanos(BLOCKED_PARK_NS);
          next = freeChunks.poll();
        }
      }
      chunk.next = next;
      chunk = next;
      buffer = next.buffer;
    }
  }

  /** The reading side. The event format tells it each event's length. */
  public final class Consumer {
    private Chunk chunk;
    private int readOffset;
    private int readLimit;
    private int prefetchedOffset;

    /** Keeps the compiler from removing the prefetching loads. */
    private int prefetchSum;

    private Consumer(Chunk first) {
      chunk = first;
    }

    /** Returns whether an event is at {@link #getOffset()} in {@link #getBuffer()}. */
    public boolean hasEvent() {
      while (readOffset == readLimit) {
        // The link is read first: once it is set, the published length is final.
        Chunk next = chunk.next;
        readLimit = chunk.publishedLength.getAcquire();
        if (readOffset < readLimit) {
          break;
        } else if (next == null) {
          return false;
        }
        chunk.next = null;
        chunk.publishedLength.setPlain(0);
        freeChunks.add(chunk);
        chunk = next;
        readOffset = 0;
        prefetchedOffset = 0;
        readLimit = 0;
      }
      if (readOffset >= prefetchedOffset) {
        prefetchEvents();
      }
      return true;
    }

    /** Loads the next events in a loop whose cache misses overlap. */
    private void prefetchEvents() {
      prefetchedOffset = Math.min(readLimit, readOffset + PREFETCH_LENGTH);
      int sum = prefetchSum;
      for (int offset = readOffset;
          offset < prefetchedOffset;
          offset += BitUtil.CACHE_LINE_LENGTH) {
        sum += chunk.buffer.getByte(offset);
      }
      prefetchSum = sum;
    }

    public UnsafeBuffer getBuffer() {
      return chunk.buffer;
    }

    public int getOffset() {
      return readOffset;
    }

    public void remove(int length) {
      readOffset += BitUtil.align(length, Long.BYTES);
    }

    public int getUsedChunkCount() {
      return chunkCount.get() - freeChunks.size();
    }

    boolean isHalfFull() {
      return getUsedChunkCount() > maxChunkCount / 2;
    }
  }

  private final int chunkLength;
  private final int maxChunkCount;
  private final ManyToOneConcurrentArrayQueue<Chunk> freeChunks;
  private final Producer producer;
  private final Consumer consumer;
  private final AtomicInteger chunkCount = new AtomicInteger();
  private volatile boolean isAbandoned;

  public EventQueue(int chunkLength, int maxChunkCount) {
    this.chunkLength = chunkLength;
    this.maxChunkCount = maxChunkCount;
    this.freeChunks = new ManyToOneConcurrentArrayQueue<>(maxChunkCount);
    Chunk first = allocateChunk();
    this.producer = new Producer(first);
    this.consumer = new Consumer(first);
  }

  public Producer getProducer() {
    return producer;
  }

  public Consumer getConsumer() {
    return consumer;
  }

  /**
   * Allocates and touches up to {@code length} bytes now, on all CPUs. Call before the first event.
   */
  public void reserveMemory(long length) {
    long count = Math.min(length / chunkLength, maxChunkCount - chunkCount.get());
    LongStream.range(0, count).parallel().forEach(_ -> freeChunks.add(allocateChunk()));
  }

  /** Makes the producer discard events instead of blocking, once the consumer has stopped. */
  public void abandon() {
    isAbandoned = true;
  }

  private Chunk allocateChunk() {
    chunkCount.incrementAndGet();
    return new Chunk(chunkLength);
  }
}
