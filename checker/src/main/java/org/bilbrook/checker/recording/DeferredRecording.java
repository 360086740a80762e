package org.bilbrook.checker.recording;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.EventQueue;
import org.bilbrook.checker.RunRecorder;
import org.jspecify.annotations.Nullable;

/**
 * Holds a run's encoded events in memory, and replays them into the checker after a delay or after
 * the load, when the checker takes no CPU time from the measured processes. Events beyond the
 * memory limit are replayed at once. See journal/deferred-check.md.
 */
public final class DeferredRecording implements AutoCloseable {
  static final int CHUNK_LENGTH = 2 * RecordingWriter.BLOCK_CAPACITY;

  /** A block's header has the index of its recording, its length and its time of arrival. */
  private static final int TIME_OFFSET = 2 * Integer.BYTES;

  private static final int HEADER_LENGTH = TIME_OFFSET + Long.BYTES;

  /** Chunks beyond the limit, which absorb a pause of the checker. */
  private static final int SPARE_CHUNK_COUNT = 32;

  private static final long IDLE_PARK_NS = 10_000_000;

  private final NanoClock clock;
  private final int maxDeferredChunkCount;
  private final EventQueue blocks;
  private final List<String> recordingNames = new CopyOnWriteArrayList<>();
  private final RecordingSet recordings;
  private @Nullable FutureTask<Boolean> replay;
  private volatile boolean isInputComplete;
  private volatile int maxUsedChunkCount;

  /**
   * Touches {@code reservedBytes} of memory now, since a virtual machine can take longer for that
   * than the load does to fill it.
   */
  public DeferredRecording(NanoClock clock, long maxDeferredBytes, long reservedBytes) {
    this.clock = clock;
    maxDeferredChunkCount = Math.clamp(maxDeferredBytes / CHUNK_LENGTH, 1, 1 << 20);
    blocks = new EventQueue(CHUNK_LENGTH, maxDeferredChunkCount + SPARE_CHUNK_COUNT);
    blocks.reserveMemory(reservedBytes);
    recordings = new RecordingSet(this::openRecording, clock, true);
  }

  /**
   * {@code target} gets each event after {@code delayNs}, at the memory limit, or in {@link
   * #finish}.
   */
  public void startReplay(RunRecorder target, long delayNs) {
    replay = new FutureTask<>(() -> replayBlocks(target, delayNs));
    Thread.ofPlatform().name("recording-replay").daemon().start(replay);
  }

  public RunRecorder getRecorder() {
    return recordings;
  }

  /**
   * Replays the remaining events, after the recording threads have stopped.
   *
   * @return whether the memory limit caused a replay before this call
   */
  public boolean finish() throws IOException, InterruptedException {
    recordings.finish();
    isInputComplete = true;
    try {
      return Objects.requireNonNull(replay).get();
    } catch (ExecutionException e) {
      throw new IOException("cannot replay a recording", e.getCause());
    }
  }

  /** Returns the most memory that events have occupied while they waited for their replay. */
  public long getMaxUsedBytes() {
    return (long) maxUsedChunkCount * CHUNK_LENGTH;
  }

  @Override
  public void close() {
    if (replay != null) {
      replay.cancel(true);
    }
    blocks.abandon();
    recordings.close();
  }

  private WritableByteChannel openRecording(String name) {
    recordingNames.add(name);
    return new BlockOutput(recordingNames.size() - 1);
  }

  /** Blocks are replayed in the order of their arrival, which merges the recordings by time. */
  private boolean replayBlocks(RunRecorder target, long delayNs) throws IOException {
    EventQueue.Consumer consumer = blocks.getConsumer();
    Map<Integer, RecordingReader> readersByIndex = new HashMap<>();
    var input = new BlockInput();
    boolean hasExceededLimit = false;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        boolean wasInputComplete = isInputComplete;
        int usedChunkCount = consumer.getUsedChunkCount();
        if (usedChunkCount > maxUsedChunkCount) {
          maxUsedChunkCount = usedChunkCount;
        }
        boolean isFull = usedChunkCount > maxDeferredChunkCount;
        if (consumer.hasEvent()
            && (wasInputComplete
                || isFull
                || clock.nanoTime()
                        - consumer.getBuffer().getLong(consumer.getOffset() + TIME_OFFSET)
                    >= delayNs)) {
          hasExceededLimit |= isFull && !wasInputComplete;
          UnsafeBuffer buffer = consumer.getBuffer();
          int index = buffer.getInt(consumer.getOffset());
          int length = buffer.getInt(consumer.getOffset() + Integer.BYTES);
          input.block.wrap(buffer, consumer.getOffset() + HEADER_LENGTH, length);
          input.readOffset = 0;
          RecordingReader reader = readersByIndex.get(index);
          if (reader == null) {
            reader = new RecordingReader(recordingNames.get(index), input, target);
            readersByIndex.put(index, reader);
          }
          reader.replayUntilEnd();
          consumer.remove(HEADER_LENGTH + length);
        } else if (wasInputComplete) {
          break;
        } else {
          LockSupport.parkNanos(IDLE_PARK_NS);
        }
      }
      return hasExceededLimit;
    } finally {
      blocks.abandon();
    }
  }

  /** Appends each write to the queue as one block. All instances are called on one thread. */
  private final class BlockOutput implements WritableByteChannel {
    private final int recordingIndex;

    BlockOutput(int recordingIndex) {
      this.recordingIndex = recordingIndex;
    }

    @Override
    public int write(ByteBuffer block) {
      EventQueue.Producer producer = blocks.getProducer();
      int length = block.remaining();
      int offset = producer.claim(HEADER_LENGTH + length);
      producer.getBuffer().putInt(offset, recordingIndex);
      producer.getBuffer().putInt(offset + Integer.BYTES, length);
      producer.getBuffer().putLong(offset + TIME_OFFSET, clock.nanoTime());
      producer.getBuffer().putBytes(offset + HEADER_LENGTH, block, length);
      producer.publish();
      return length;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }

  /** Reads one block, and reports the end of the stream until it is given the next. */
  private static final class BlockInput implements ReadableByteChannel {
    final UnsafeBuffer block = new UnsafeBuffer();
    int readOffset;

    @Override
    public int read(ByteBuffer destination) {
      if (readOffset == block.capacity()) {
        return -1;
      }
      int length = Math.min(destination.remaining(), block.capacity() - readOffset);
      block.getBytes(readOffset, destination, length);
      readOffset += length;
      return length;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
