package org.bilbrook.server.replica.session;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;
import org.bilbrook.server.replica.state.Session;

/**
 * A gateway's move from one session, the predecessor, to the next. The next session's runs are
 * buffered here until the predecessor has delivered the orders before them.
 */
final class SessionOverlap {
  /** Receives a buffered run, whose records follow its header. */
  interface RunConsumer {
    void accept(DirectBuffer buffer, int offset, long fragmentNumber);
  }

  final int gatewayId;
  final Source source;
  final Session.Predecessor predecessor;

  /** Whether the predecessor can deliver no more orders. */
  boolean isFinished;

  /** Once finished, the gateway sequence after the predecessor's last order. */
  long endSequence;

  /** For the orders that neither session has. */
  RefusalReason gapReason = RefusalReason.WINDOW_CLOSED;

  /** Whether the next session repeats the pending orders, and so needs no predecessor. */
  boolean isResent;

  long ageNs;
  boolean isCloseRequested;

  private final ExpandableArrayBuffer runs = new ExpandableArrayBuffer(0);
  private int length;
  private long firstFragmentNumber = Long.MAX_VALUE;
  private long firstAcceptedSequence = Long.MAX_VALUE;
  private long switchTimeNs = Long.MAX_VALUE;

  SessionOverlap(int gatewayId, Source source, Session.Predecessor predecessor) {
    this.gatewayId = gatewayId;
    this.source = source;
    this.predecessor = predecessor;
  }

  int getBufferedLength() {
    return length;
  }

  /** Returns the next session's first fragment with a run, or {@link Long#MAX_VALUE}. */
  long getFirstFragmentNumber() {
    return firstFragmentNumber;
  }

  /** Takes a run of the next session, and returns whether it was buffered. */
  boolean tryBufferRun(RunHeaderDecoder run, long fragmentNumber) {
    firstFragmentNumber = Math.min(firstFragmentNumber, fragmentNumber);
    if (isFinished) {
      return false;
    }
    if (run.kind() == RunKind.SWITCH) {
      switchTimeNs = run.baseStampNs();
    } else if (run.kind() != RunKind.REFUSALS) {
      firstAcceptedSequence = Math.min(firstAcceptedSequence, run.firstGatewaySequence());
    }
    int runLength = FragmentWriter.RUN_HEADER_LENGTH + run.recordsLength();
    runs.putInt(length, runLength);
    runs.putLong(length + Integer.BYTES, fragmentNumber);
    length += Integer.BYTES + Long.BYTES;
    runs.putBytes(length, run.buffer(), run.offset(), runLength);
    length += runLength;
    return true;
  }

  /**
   * Returns whether the predecessor has nothing more to add. A refusal of the next session does not
   * show that, because the predecessor may have received the same order in time.
   */
  boolean canFinish(long nextInputSequence) {
    return nextInputSequence >= firstAcceptedSequence
        || source.getCompleteThroughNs() >= switchTimeNs;
  }

  void drainRuns(RunConsumer consumer) {
    int limit = length;
    length = 0;
    for (int offset = 0; offset < limit; ) {
      int runOffset = offset + Integer.BYTES + Long.BYTES;
      consumer.accept(runs, runOffset, runs.getLong(offset + Integer.BYTES));
      offset = runOffset + runs.getInt(offset);
    }
  }
}
