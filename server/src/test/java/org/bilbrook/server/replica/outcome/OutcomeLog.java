package org.bilbrook.server.replica.outcome;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.control.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordEncoder;

/** A log of refusals, in blocks of three, whose entries are 64 KiB apart. */
final class OutcomeLog implements LogReader {
  static final int BLOCK_ORDER_COUNT = 3;
  private static final long INDEX_STEP = 64 * 1024;

  final long[] nextSequences = new long[Limits.MAX_GATEWAY_COUNT];
  boolean isBackfilling;
  boolean isDamaged;
  int firstRetainedEntry;
  int readCount;

  private final TreeMap<Long, DirectBuffer> entries = new TreeMap<>();
  private Map.Entry<Long, DirectBuffer> current;

  OutcomeLog() {
    Arrays.fill(nextSequences, 1);
  }

  /** Appends an entry with one block for each element of {@code gatewayIds}. */
  void appendEntry(boolean hasIndexRecord, int... gatewayIds) {
    var entry = new ExpandableArrayBuffer();
    int limit = EntryView.HEADER_LENGTH;
    for (int id : gatewayIds) {
      limit +=
          OutcomeBlock.writeRefusals(
              entry, limit, id, nextSequences[id], BLOCK_ORDER_COUNT, 0, RefusalReason.HALTED);
      nextSequences[id] += BLOCK_ORDER_COUNT;
    }
    int controlLength = 0;
    if (hasIndexRecord) {
      var encoder = new OutcomeIndexRecordEncoder();
      encoder.wrapAndApplyHeader(entry, limit + Integer.BYTES, new MessageHeaderEncoder());
      OutcomeIndex.encodeRecord(encoder, id -> nextSequences[id]);
      controlLength = encoder.limit() - limit;
      entry.putInt(limit, controlLength - Integer.BYTES);
    }
    EntryView.writeHeader(entry, 1, 1, 0, 0, limit - EntryView.HEADER_LENGTH, controlLength);
    entries.put(entries.size() * INDEX_STEP, new UnsafeBuffer(entry, 0, limit + controlLength));
  }

  @Override
  public long getFirstIndex() {
    return firstRetainedEntry * INDEX_STEP;
  }

  @Override
  public boolean isBackfilling() {
    return isBackfilling;
  }

  @Override
  public long getLastIndex() {
    return entries.lastKey();
  }

  @Override
  public boolean readEntry(long index) {
    if (isDamaged) {
      throw new CorruptLogException("the entry is damaged");
    }
    readCount++;
    current = entries.ceilingEntry(Math.max(index, getFirstIndex()));
    return current != null;
  }

  @Override
  public long getEntryIndex() {
    return current.getKey();
  }

  @Override
  public long getEntryTerm() {
    return 1;
  }

  @Override
  public DirectBuffer getEntry() {
    return current.getValue();
  }

  @Override
  public void close() {}
}
