package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the operations of the other threads in the middle of a record's copy. */
class ConcurrentAppendTest {
  private static final long TERM = 1;
  private static final int ENTRY_LENGTH = 1000;

  private final LogTail tail = new LogTail(1 << 16, () -> 1);

  @BeforeEach
  void startTerm() {
    tail.setWritableTerm(TERM);
    assertTrue(tail.appendMarker(false));
  }

  @Test
  void copiesEntryWithoutMonitor() {
    List<Boolean> lockStates = new ArrayList<>();

    assertTrue(appendEntry(() -> lockStates.add(Thread.holdsLock(tail))));

    assertEquals(List.of(false), lockStates.stream().distinct().toList());
  }

  @Test
  void copiesReplicatedRecordWithoutMonitor() {
    var follower = new LogTail(tail.getSegmentLength(), () -> 2);
    byte[] marker = new byte[RecordView.HEADER_LENGTH];
    tail.copyBytes(0, new UnsafeBuffer(marker), marker.length);
    List<Boolean> lockStates = new ArrayList<>();

    follower.appendReplicated(
        createSource(marker, () -> lockStates.add(Thread.holdsLock(follower))), 0);

    assertEquals(tail.getVersion(), follower.getVersion());
    assertEquals(List.of(false), lockStates.stream().distinct().toList());
  }

  @Test
  void discardsEntryIfTermEndsDuringCopy() {
    LogVersion expectedVersion = tail.getVersion();

    assertFalse(appendEntry(() -> tail.setWritableTerm(0)));

    assertEquals(expectedVersion, tail.getVersion());
  }

  @Test
  void acceptsEntryAgainAfterTransferThatStartedDuringCopy() {
    assertFalse(appendEntry(() -> tail.setAppendBlocked(true)));
    assertEquals(RecordView.HEADER_LENGTH, tail.getEndPosition());

    tail.setAppendBlocked(false);

    assertTrue(appendEntry(() -> {}));
    RecordView record = tail.moveToRecordAfter(RecordView.HEADER_LENGTH, tail.createView());
    assertTrue(record.isValidRecord(RecordView.HEADER_LENGTH));
    assertEquals(tail.getEndPosition(), record.getEndPosition());
  }

  private boolean appendEntry(Runnable concurrentAction) {
    return tail.appendEntry(
        TERM, createSource(new byte[ENTRY_LENGTH], concurrentAction), 0, ENTRY_LENGTH);
  }

  /** Returns a buffer that runs {@code copyAction} when a bulk copy reads it. */
  private static DirectBuffer createSource(byte[] content, Runnable copyAction) {
    return new UnsafeBuffer(content) {
      @Override
      public long addressOffset() {
        copyAction.run();
        return super.addressOffset();
      }
    };
  }
}
