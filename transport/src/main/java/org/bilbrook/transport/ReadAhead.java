package org.bilbrook.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and decrypts one connection's backlog on a second thread, the reader. The network's thread,
 * the owner, takes the chunks in order, and reads by itself when there is none. So a reader that
 * gets no CPU costs only its gain. See journal/leader-commit-cost.md.
 */
final class ReadAhead {
  /**
   * What the connections of a network share.
   *
   * @param executor runs one task at a time
   * @param buffers belong to those tasks
   */
  record Reader(Executor executor, IoBuffers buffers, NanoClock clock) {}

  /** A shorter read has probably emptied the socket, so it starts no further one. */
  static final int MIN_BACKLOG_LENGTH = 64 * 1024;

  private static final int MAX_READ_LENGTH = 128 * 1024;
  private static final int MAX_CHUNK_COUNT = 8;

  /**
   * An owner without input waits for a read that has taken this long. Its timers then see their own
   * thread stall, and do not blame the peer for the silence.
   */
  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Reader reader;
  private final ReadableByteChannel channel;
  private final TlsRecordCodec codec;
  private final Runnable listener;
  private final Runnable task = this::runTask;
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** Guards the codec, the reads from the channel, and additions to {@link #chunks}. */
  private final ReentrantLock lock = new ReentrantLock();

  private final OneToOneConcurrentArrayQueue<ByteBuffer> chunks =
      new OneToOneConcurrentArrayQueue<>(MAX_CHUNK_COUNT);
  private final OneToOneConcurrentArrayQueue<ByteBuffer> spareChunks =
      new OneToOneConcurrentArrayQueue<>(MAX_CHUNK_COUNT);
  private final UnsafeBuffer chunkView = new UnsafeBuffer();
  private volatile long readStartNs;
  private volatile boolean isOwnerWaiting;
  private volatile boolean isStopped;
  private volatile @Nullable IOException failure;

  /** {@code listener} runs on the reader's thread whenever that has released the lock. */
  ReadAhead(Reader reader, ReadableByteChannel channel, TlsRecordCodec codec, Runnable listener) {
    this.reader = reader;
    this.channel = channel;
    this.codec = codec;
    this.listener = listener;
  }

  /** Lets the reader fill the free chunks, until the socket is empty. */
  void startReading() {
    if (!isStopped && chunks.size() < MAX_CHUNK_COUNT && isScheduled.compareAndSet(false, true)) {
      reader.executor().execute(task);
    }
  }

  /** Leaves the rest of the stream to the owner. */
  void stopReading() {
    isStopped = true;
  }

  /** Returns whether the owner must read although the socket may be empty. */
  boolean hasInput() {
    return !chunks.isEmpty() || isStopped;
  }

  /** Returns the next plaintext, which is valid until {@link #removeChunk}, or null. */
  @Nullable UnsafeBuffer peekChunk() {
    ByteBuffer chunk = chunks.peek();
    if (chunk == null) {
      return null;
    }
    chunkView.wrap(chunk, 0, chunk.position());
    return chunkView;
  }

  void removeChunk() {
    spareChunks.offer(chunks.remove());
  }

  /**
   * Locks the stream for a read by the owner. Returns false if the reader is reading, or has added
   * a chunk.
   *
   * @throws IOException if the stream failed after the chunks that the owner has taken
   */
  boolean tryLockForRead() throws IOException {
    if (!lock.tryLock()) {
      if (reader.clock().nanoTime() - readStartNs < STALL_TIMEOUT_NS) {
        return false;
      }
      lock.lock();
    }
    IOException error = failure;
    if (chunks.isEmpty() && error == null) {
      return true;
    }
    boolean hasChunk = !chunks.isEmpty();
    lock.unlock();
    if (error != null && !hasChunk) {
      throw error;
    }
    return false;
  }

  /**
   * Locks the codec for a write by the owner. After false, the listener announces the next chance.
   */
  boolean tryLockForWrite() {
    boolean wasWaiting = isOwnerWaiting;
    boolean isLocked = lock.tryLock();
    isOwnerWaiting = !isLocked;
    if (isLocked && wasWaiting) {
      startReading();
    }
    return isLocked;
  }

  void unlock() {
    lock.unlock();
  }

  private void runTask() {
    boolean hasMore = false;
    readStartNs = reader.clock().nanoTime();
    lock.lock();
    try {
      // A write that the lock has deferred goes first.
      hasMore = !isStopped && !isOwnerWaiting && chunks.size() < MAX_CHUNK_COUNT && readChunk();
    } catch (IOException | RuntimeException e) {
      failure = e instanceof IOException error ? error : new IOException(e);
      isStopped = true;
    } finally {
      lock.unlock();
    }
    isScheduled.set(false);
    listener.run();
    if (hasMore) {
      startReading();
    }
  }

  /** Returns whether the socket probably has more. The owner finds the end of the stream itself. */
  private boolean readChunk() throws IOException {
    ByteBuffer input = reader.buffers().socketInput.clear().limit(MAX_READ_LENGTH);
    int length = channel.read(input);
    if (length <= 0) {
      return false;
    }
    ByteBuffer chunk = spareChunks.poll();
    if (chunk == null) {
      chunk = ByteBuffer.allocate(MAX_READ_LENGTH + 2 * IoBuffers.MAX_TLS_RECORD_LENGTH);
    }
    codec.decryptRecords(input.flip(), reader.buffers().ciphertextInput, chunk);
    chunks.add(chunk);
    if (codec.isClosedByPeer()) {
      isStopped = true;
    }
    return length >= MIN_BACKLOG_LENGTH;
  }
}
