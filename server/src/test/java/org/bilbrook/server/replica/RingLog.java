package org.bilbrook.server.replica;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogTail;

/**
 * A {@link WarmUpLog} with the real log's costs for the sequencer's thread: it copies each entry to
 * a ring, checksums it, and takes a snapshot at each segment.
 */
final class RingLog implements ReplicatedLog {
  private static final int SEGMENT_LENGTH = LogFiles.SEGMENT_LENGTH;

  private final ByteBuffer ring = ByteBuffer.allocateDirect(LogTail.SEGMENT_COUNT * SEGMENT_LENGTH);
  private final UnsafeBuffer entries = new UnsafeBuffer(ring);
  private final CRC32C checksum = new CRC32C();
  private int entryOffset;
  private int entryLength;
  private long commitIndex;
  private boolean isLeading;

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    if (entryLength > 0) {
      return false;
    }
    if (entryOffset % SEGMENT_LENGTH + length >= SEGMENT_LENGTH) {
      entryOffset = (entryOffset / SEGMENT_LENGTH + 1) % LogTail.SEGMENT_COUNT * SEGMENT_LENGTH;
    }
    entries.putBytes(entryOffset, buffer, offset, length);
    checksum.update(ring.slice(entryOffset, length));
    entryLength = length;
    return true;
  }

  @Override
  public int poll(LogListener listener) {
    if (!isLeading) {
      isLeading = true;
      listener.onLeadershipGained(WarmUpLog.TERM);
    }
    if (entryLength == 0) {
      return 0;
    }
    if (commitIndex > 0 && entryOffset % SEGMENT_LENGTH == 0) {
      listener.createSnapshot();
    }
    listener.onCommit(++commitIndex, WarmUpLog.TERM, entries, entryOffset, entryLength);
    entryOffset += entryLength;
    entryLength = 0;
    return 1;
  }

  @Override
  public long getEpoch() {
    return WarmUpLog.EPOCH;
  }

  @Override
  public boolean isSpaceExhausted() {
    return false;
  }

  @Override
  public void reportObservedCommit(long index) {}

  @Override
  public LogStatus getStatus() {
    throw new UnsupportedOperationException("the benchmark's log has no status");
  }

  @Override
  public LogReader openReader() {
    throw new UnsupportedOperationException("the benchmark's log stores no entry");
  }
}
