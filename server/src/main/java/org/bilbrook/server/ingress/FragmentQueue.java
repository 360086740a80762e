package org.bilbrook.server.ingress;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.sbe.sequencer.ClockSummaryReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;

/**
 * The fragment under construction, and the sealed fragments that the leader has not resolved. They
 * are resent to a new leader, so that a failover refuses no order. Each fragment is preceded by the
 * clock summaries since the previous one, so that a flag keeps its position in a backlog.
 */
final class FragmentQueue implements Backlog {
  private static final int INITIAL_CAPACITY = 2 * 1024;

  /** A longer fragment is sealed before the next run, far below the leader's limit. */
  private static final int SEAL_LENGTH = FragmentWriter.MAX_FRAGMENT_LENGTH / 8;

  private static final int MAX_QUEUED_BYTES = 512 * 1024;

  /** A report's message, its array's header and the reference to it. */
  private static final int REPORT_MEMORY_LENGTH = ClockSummary.ENCODED_LENGTH + 64;

  private static final int MAX_FREE_COUNT = 128;
  private static final int MAX_CAPACITY_RATIO = 16;

  private static final class Fragment {
    final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(INITIAL_CAPACITY);

    /** The encoded clock summaries, which take less memory than their objects. */
    List<byte[]> reports = List.of();

    long number;
    long sealTimeNs;
    int length;
    int resultLength;

    /** A buffer that a surge has grown would make each later fragment count as that large. */
    boolean isOversized() {
      return buffer.capacity() > MAX_CAPACITY_RATIO * Math.max(length, INITIAL_CAPACITY);
    }

    long getRetainedBytes() {
      return buffer.capacity() + (long) reports.size() * REPORT_MEMORY_LENGTH;
    }
  }

  private final FragmentWriter writer = new FragmentWriter();
  private final ArrayDeque<Fragment> sent = new ArrayDeque<>();
  private final ArrayDeque<Fragment> unsent = new ArrayDeque<>();
  private final ArrayDeque<Fragment> free = new ArrayDeque<>();
  private final Int2ObjectHashMap<ClockSummary> openSummariesByGateway = new Int2ObjectHashMap<>();
  private final ExpandableArrayBuffer report = new ExpandableArrayBuffer();
  private final UnsafeBuffer sentReport = new UnsafeBuffer();
  private final ClockSummaryReportEncoder reportEncoder = new ClockSummaryReportEncoder();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private Fragment open = new Fragment();
  private long nextNumber = 1;
  private long lastHandoverNumber;
  private long retainedBytes;
  private long sealedLength;
  private long resolvedLength;
  private long unresolvedResultLength;
  private long resolvedResultLength;
  private long lastSealedClosedThroughNs;

  FragmentQueue() {
    writer.startFragment(open.buffer, 0);
  }

  /** Returns the writer, with space for a run as long as a frame. */
  FragmentWriter prepareWriter(long nowNs) {
    if (writer.getLength() > SEAL_LENGTH) {
      sealFragment(lastSealedClosedThroughNs, nowNs);
    }
    return writer;
  }

  /** See {@link FragmentWriter#setClosure}. */
  void recordClosure(long closeTimeNs, int lastGatewayId) {
    writer.setClosure(closeTimeNs, lastGatewayId);
  }

  /** See {@link SlotCloser#isLosingGateways}. */
  void setLosingGateways(boolean value) {
    writer.setLosingGateways(value);
  }

  /** Adds a summary to the open fragment, where it replaces an earlier one of its gateway. */
  void addClockSummary(ClockSummary summary) {
    openSummariesByGateway.put(summary.gatewayId(), summary);
  }

  /** Notes that the last run is part of a handover, so its times can be in closed slots. */
  void markHandoverOrders() {
    writer.markOrdersResent();
    lastHandoverNumber = nextNumber;
  }

  /** Returns the number of the last fragment with orders of a handover, or 0. */
  long getLastHandoverNumber() {
    return lastHandoverNumber;
  }

  /** Notes that the last run, of {@code length} bytes with its header, holds results. */
  void markResults(int length) {
    open.resultLength += length;
    unresolvedResultLength += length;
  }

  /** Returns the length of the results in the open fragment and the unresolved ones. */
  long getUnresolvedResultLength() {
    return unresolvedResultLength;
  }

  long getResolvedResultLength() {
    return resolvedResultLength;
  }

  /** Returns the memory of the sealed, unresolved fragments. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public long getBacklogLength() {
    return sealedLength - resolvedLength;
  }

  @Override
  public long getResolvedLength() {
    return resolvedLength;
  }

  @Override
  public long getBacklogAgeNs(long nowNs) {
    Fragment oldest = sent.isEmpty() ? unsent.peekFirst() : sent.peekFirst();
    return oldest == null ? 0 : nowNs - oldest.sealTimeNs;
  }

  /**
   * Ends the open fragment. One without runs is not retained: it is sent on {@code connection} if
   * no earlier fragment waits, and otherwise superseded by a later one.
   */
  void closeFragment(Connection connection, long closedThroughNs, long nowNs) {
    if (writer.hasRuns()) {
      sealFragment(closedThroughNs, nowNs);
    } else if (unsent.isEmpty() && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      moveOpenSummaries();
      sendSummaries(connection, open.reports);
      connection.send(open.buffer, 0, writer.finishFragment(nextNumber++, closedThroughNs));
    }
  }

  /** Ends the open fragment if it has runs, without a connection. */
  void sealIfNotEmpty(long closedThroughNs, long nowNs) {
    if (writer.hasRuns()) {
      sealFragment(closedThroughNs, nowNs);
    }
  }

  /** Sends sealed fragments while the connection's queue is short; returns their number. */
  int sendFragments(Connection connection) {
    int sentCount = 0;
    while (!unsent.isEmpty() && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      Fragment fragment = unsent.getFirst();
      sendSummaries(connection, fragment.reports);
      if (!connection.send(fragment.buffer, 0, fragment.length)) {
        break;
      }
      sent.addLast(unsent.removeFirst());
      sentCount++;
    }
    return sentCount;
  }

  /** Marks every unresolved fragment as unsent, for a new leader or connection. */
  void rewindFragments() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
  }

  /** Discards every fragment, including the open one. */
  void discardFragments() {
    resolveThrough(Long.MAX_VALUE);
    open.resultLength = 0;
    unresolvedResultLength = 0;
    writer.startFragment(open.buffer, 0);
  }

  /** Releases the fragments up to and including {@code number}; returns whether there were any. */
  boolean resolveThrough(long number) {
    long previousBytes = retainedBytes;
    releaseFragments(sent, number);
    releaseFragments(unsent, number);
    return retainedBytes < previousBytes;
  }

  private void releaseFragments(ArrayDeque<Fragment> fragments, long lastNumber) {
    while (!fragments.isEmpty() && fragments.getFirst().number <= lastNumber) {
      Fragment fragment = fragments.removeFirst();
      retainedBytes -= fragment.getRetainedBytes();
      resolvedLength += fragment.length - fragment.resultLength;
      unresolvedResultLength -= fragment.resultLength;
      resolvedResultLength += fragment.resultLength;
      fragment.resultLength = 0;
      fragment.reports = List.of();
      if (free.size() < MAX_FREE_COUNT && !fragment.isOversized()) {
        free.addLast(fragment);
      }
    }
  }

  private void sealFragment(long closedThroughNs, long nowNs) {
    lastSealedClosedThroughNs = closedThroughNs;
    open.number = nextNumber++;
    open.length = writer.finishFragment(open.number, closedThroughNs);
    open.sealTimeNs = nowNs;
    moveOpenSummaries();
    retainedBytes += open.getRetainedBytes();
    sealedLength += open.length - open.resultLength;
    unsent.addLast(open);
    // The most recently released buffer is the most likely to be in the processor's cache.
    open = free.isEmpty() ? new Fragment() : free.removeLast();
    writer.startFragment(open.buffer, 0);
  }

  private void moveOpenSummaries() {
    open.reports = List.of();
    if (!openSummariesByGateway.isEmpty()) {
      open.reports = openSummariesByGateway.values().stream().map(this::encodeReport).toList();
      openSummariesByGateway.clear();
    }
  }

  private byte[] encodeReport(ClockSummary summary) {
    byte[] bytes = summary.encode();
    reportEncoder
        .wrapAndApplyHeader(report, 0, headerEncoder)
        .gatewayId(summary.gatewayId())
        .putSummary(bytes, 0, bytes.length);
    return Arrays.copyOf(report.byteArray(), reportEncoder.limit());
  }

  private void sendSummaries(Connection connection, List<byte[]> reports) {
    for (int index = 0; index < reports.size(); index++) {
      sentReport.wrap(reports.get(index));
      connection.send(sentReport, 0, sentReport.capacity());
    }
  }
}
