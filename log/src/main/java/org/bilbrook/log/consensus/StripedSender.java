package org.bilbrook.log.consensus;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.FlowReportDecoder;
import org.bilbrook.protocol.sbe.log.FragmentEncoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Sends one ordered stream of messages over several connections, the flows, because a cloud network
 * limits each flow to less than the log's peak rate. Each fragment takes the flow with the fewest
 * bytes in flight, so a slow flow carries less. {@link StripedReceiver} restores the order. The
 * stream ends when any flow closes. See journal/replication-flows.md.
 */
final class StripedSender {
  static final int MAX_FLOW_COUNT = 8;

  /** Bounds the receiver's memory while one flow is stalled; 16 MiB with 32 KiB fragments. */
  private static final int WINDOW_FRAGMENT_COUNT = 512;

  private final long streamId;
  private final int fragmentLength;
  private final @Nullable Connection[] flows = new Connection[MAX_FLOW_COUNT];
  private final long[] sentLengths = new long[MAX_FLOW_COUNT];
  private final long[] receivedLengths = new long[MAX_FLOW_COUNT];
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final FragmentEncoder fragment = new FragmentEncoder();
  private long sentOffset;
  private long receivedOffset;

  StripedSender(long streamId, int fragmentLength, Connection firstFlow) {
    this.streamId = streamId;
    this.fragmentLength = fragmentLength;
    flows[0] = firstFlow;
  }

  long getStreamId() {
    return streamId;
  }

  void addFlow(int flowIndex, Connection flow) {
    flows[flowIndex] = flow;
  }

  boolean hasFlow(int flowIndex, Connection flow) {
    return flow.equals(flows[flowIndex]);
  }

  /** Returns whether the window is open and less than {@code maxQueuedBytes} awaits the sockets. */
  boolean hasCapacity(int maxQueuedBytes) {
    long queuedBytes = 0;
    for (Connection flow : flows) {
      queuedBytes += flow == null ? 0 : flow.getQueuedBytes();
    }
    return queuedBytes < maxQueuedBytes
        && sentOffset - receivedOffset < (long) WINDOW_FRAGMENT_COUNT * fragmentLength;
  }

  /**
   * Sends {@code head} and {@code body} as one message, or closes the stream if a queue is full.
   */
  void sendMessage(
      DirectBuffer head, int headLength, DirectBuffer body, int bodyOffset, int bodyLength) {
    int length = headLength + bodyLength;
    for (int start = 0; start < length; start += fragmentLength) {
      int end = Math.min(length, start + fragmentLength);
      int headPartLength = Math.clamp(headLength - start, 0, end - start);
      fragment
          .wrapAndApplyHeader(buffer, 0, header)
          .streamOffset(sentOffset)
          .remainingLength(length - end);
      if (headPartLength > 0) {
        buffer.putBytes(fragment.limit(), head, start, headPartLength);
      }
      int flowIndex = selectFlowIndex();
      Connection flow = Objects.requireNonNull(flows[flowIndex]);
      int partOffset = bodyOffset + Math.max(0, start - headLength);
      if (!flow.send(
          buffer,
          0,
          fragment.limit() + headPartLength,
          body,
          partOffset,
          end - start - headPartLength)) {
        close("flow " + flowIndex + " is closed or its send queue is full");
        return;
      }
      flow.flush();
      sentLengths[flowIndex] += end - start;
      sentOffset += end - start;
    }
  }

  void onFlowReport(FlowReportDecoder report) {
    receivedOffset = report.streamOffset();
    FlowReportDecoder.FlowsDecoder group = report.flows();
    if (group.count() != MAX_FLOW_COUNT) {
      throw new FormatException(
          "a flow report has " + group.count() + " flows; expected " + MAX_FLOW_COUNT);
    }
    for (int index = 0; index < MAX_FLOW_COUNT; index++) {
      receivedLengths[index] = group.next().receivedLength();
    }
  }

  void close(String reason) {
    for (Connection flow : flows) {
      if (flow != null) {
        flow.close(reason);
      }
    }
  }

  private int selectFlowIndex() {
    int bestIndex = 0;
    for (int index = 1; index < MAX_FLOW_COUNT; index++) {
      if (flows[index] != null && getInFlightLength(index) < getInFlightLength(bestIndex)) {
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  private long getInFlightLength(int flowIndex) {
    return sentLengths[flowIndex] - receivedLengths[flowIndex];
  }
}
