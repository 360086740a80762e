package org.bilbrook.log.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.FlowReportEncoder;
import org.bilbrook.protocol.sbe.log.FragmentDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/**
 * Reassembles the messages of a {@link StripedSender} in order, and reports each flow's progress.
 */
final class StripedReceiver {
  /** Only a snapshot needs a larger buffer. */
  private static final int MAX_REUSED_CAPACITY = 16 << 20;

  /** A fragment that arrived before its predecessor. */
  private static final class EarlyFragment {
    final ExpandableArrayBuffer content = new ExpandableArrayBuffer();
    int length;
    int remainingLength;
  }

  private final long streamId;
  private final int reportIntervalBytes;
  private final Connection firstFlow;
  private final ConnectionHandler handler;
  private final List<Connection> flows = new ArrayList<>();
  private final long[] receivedLengths = new long[StripedSender.MAX_FLOW_COUNT];
  private final Long2ObjectHashMap<EarlyFragment> earlyFragmentByOffset =
      new Long2ObjectHashMap<>();
  private final ArrayDeque<EarlyFragment> freeFragments = new ArrayDeque<>();
  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final FlowReportEncoder report = new FlowReportEncoder();
  private ExpandableArrayBuffer message = new ExpandableArrayBuffer();
  private int messageLength;
  private long receivedOffset;
  private long reportedOffset;

  /** Creates a receiver; {@code handler} gets each message as if it came on {@code firstFlow}. */
  StripedReceiver(
      long streamId, int reportIntervalBytes, Connection firstFlow, ConnectionHandler handler) {
    this.streamId = streamId;
    this.reportIntervalBytes = reportIntervalBytes;
    this.firstFlow = firstFlow;
    this.handler = handler;
    flows.add(firstFlow);
  }

  long getStreamId() {
    return streamId;
  }

  long getReceivedOffset() {
    return receivedOffset;
  }

  void addFlow(Connection flow) {
    flows.add(flow);
  }

  /** Takes a fragment whose content ends at {@code endOffset} of its buffer. */
  void onFragment(int flowIndex, FragmentDecoder fragment, int endOffset, long receiveTimeNs) {
    int length = endOffset - fragment.limit();
    long offset = fragment.streamOffset();
    if (length <= 0 || offset < receivedOffset) {
      throw new FormatException(
          "a fragment has length %d at stream offset %d; expected content from offset %d"
              .formatted(length, offset, receivedOffset));
    }
    receivedLengths[flowIndex] += length;
    if (offset > receivedOffset) {
      EarlyFragment early = freeFragments.isEmpty() ? new EarlyFragment() : freeFragments.pop();
      early.content.putBytes(0, fragment.buffer(), fragment.limit(), length);
      early.length = length;
      early.remainingLength = fragment.remainingLength();
      earlyFragmentByOffset.put(offset, early);
      return;
    }
    appendContent(
        fragment.buffer(), fragment.limit(), length, fragment.remainingLength(), receiveTimeNs);
    for (EarlyFragment next = earlyFragmentByOffset.remove(receivedOffset);
        next != null;
        next = earlyFragmentByOffset.remove(receivedOffset)) {
      appendContent(next.content, 0, next.length, next.remainingLength, receiveTimeNs);
      freeFragments.push(next);
    }
  }

  /** Sends a report if one is due. */
  int doWork() {
    if (receivedOffset - reportedOffset < reportIntervalBytes) {
      return 0;
    }
    reportedOffset = receivedOffset;
    FlowReportEncoder.FlowsEncoder group =
        report
            .wrapAndApplyHeader(output, 0, header)
            .streamOffset(receivedOffset)
            .flowsCount(receivedLengths.length);
    for (long receivedLength : receivedLengths) {
      group.next().receivedLength(receivedLength);
    }
    firstFlow.send(output, 0, report.limit());
    return 1;
  }

  void close(String reason) {
    flows.forEach(flow -> flow.close(reason));
  }

  private void appendContent(
      DirectBuffer buffer, int offset, int length, int remainingLength, long receiveTimeNs) {
    receivedOffset += length;
    if (firstFlow.isClosed()) {
      return;
    }
    if (messageLength == 0 && remainingLength == 0) {
      handler.onMessage(firstFlow, buffer, offset, length, receiveTimeNs);
      return;
    }
    message.putBytes(messageLength, buffer, offset, length);
    messageLength += length;
    if (remainingLength == 0) {
      handler.onMessage(firstFlow, message, 0, messageLength, receiveTimeNs);
      messageLength = 0;
      if (message.capacity() > MAX_REUSED_CAPACITY) {
        message = new ExpandableArrayBuffer();
      }
    }
  }
}
