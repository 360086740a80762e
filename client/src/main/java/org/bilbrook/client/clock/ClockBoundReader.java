package org.bilbrook.client.clock;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Reads the ClockBound daemon's shared memory segment, protocol version 2. The file is read, not
 * mapped, because a starting daemon may truncate it, which would fault a mapping.
 *
 * <p>Its times are on {@code CLOCK_MONOTONIC_COARSE}, which on Linux trails {@link System#nanoTime}
 * by at most a tick, and so only makes the bound slightly larger.
 */
final class ClockBoundReader implements BoundReader {
  /**
   * The magic number is two native 32-bit words, not the byte string in the protocol's document.
   */
  private static final int FIRST_MAGIC_WORD = 0x414D5A4E;

  private static final int SECOND_MAGIC_WORD = 0x43420200;
  private static final int SUPPORTED_VERSION = 2;
  private static final int SEGMENT_LENGTH = 80;
  private static final int VERSION_OFFSET = 12;
  private static final int GENERATION_OFFSET = 14;
  private static final int AS_OF_OFFSET = 16;
  private static final int VOID_AFTER_OFFSET = 32;
  private static final int BOUND_OFFSET = 48;
  private static final int DISRUPTION_MARKER_OFFSET = 56;
  private static final int MAX_DRIFT_OFFSET = 64;
  private static final int STATUS_OFFSET = 68;
  private static final int DISRUPTION_SUPPORT_OFFSET = 72;
  private static final int SYNCHRONIZED = 1;
  private static final int FREE_RUNNING = 2;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Path file;
  private final VmClock vmClock;

  ClockBoundReader(Path file, VmClock vmClock) {
    this.vmClock = vmClock;
    this.file = file;
  }

  @Override
  public BoundReport readReport(long nowNs) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      byte[] bytes = readSegment();
      ByteBuffer segment = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
      checkHeader(segment);
      // The generation is odd during an update, and differs after one.
      if (segment.getShort(GENERATION_OFFSET) % 2 == 0 && Arrays.equals(bytes, readSegment())) {
        return parseSegment(segment);
      }
    }
    throw new IOException(file + " was being updated during " + MAX_ATTEMPT_COUNT + " reads");
  }

  private byte[] readSegment() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(SEGMENT_LENGTH);
    }
  }

  private void checkHeader(ByteBuffer segment) throws IOException {
    if (segment.limit() < AS_OF_OFFSET
        || segment.getInt(0) != FIRST_MAGIC_WORD
        || segment.getInt(4) != SECOND_MAGIC_WORD) {
      throw new IOException(file + " is not a ClockBound segment: its magic number is missing");
    }
    int version = Short.toUnsignedInt(segment.getShort(VERSION_OFFSET));
    if (version != SUPPORTED_VERSION || segment.limit() < SEGMENT_LENGTH) {
      throw new IOException(
          "%s has ClockBound protocol version %d and length %d, expected %d and %d"
              .formatted(file, version, segment.limit(), SUPPORTED_VERSION, SEGMENT_LENGTH));
    }
  }

  private BoundReport parseSegment(ByteBuffer segment) throws IOException {
    int status = segment.getInt(STATUS_OFFSET);
    if (segment.getShort(GENERATION_OFFSET) == 0
        || (status != SYNCHRONIZED && status != FREE_RUNNING)
        || isDisrupted(segment)) {
      return BoundReport.UNSYNCHRONIZED;
    }
    return new BoundReport(
        segment.getLong(BOUND_OFFSET),
        Integer.toUnsignedLong(segment.getInt(MAX_DRIFT_OFFSET)) / 1e9,
        readTimespecNs(segment, AS_OF_OFFSET),
        readTimespecNs(segment, VOID_AFTER_OFFSET));
  }

  /** Returns whether the clock was disrupted after the daemon computed its bound. */
  private boolean isDisrupted(ByteBuffer segment) throws IOException {
    return segment.get(DISRUPTION_SUPPORT_OFFSET) != 0
        && segment.getLong(DISRUPTION_MARKER_OFFSET) != vmClock.readDisruptionMarker();
  }

  private static long readTimespecNs(ByteBuffer segment, int offset) {
    return TimeUnit.SECONDS.toNanos(segment.getLong(offset)) + segment.getLong(offset + Long.BYTES);
  }
}
