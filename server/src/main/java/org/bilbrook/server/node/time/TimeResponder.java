package org.bilbrook.server.node.time;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.sbe.time.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.time.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.time.TimeReplyEncoder;
import org.bilbrook.protocol.sbe.time.TimeRequestDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/** Answers other nodes' probes on a replica. */
final class TimeResponder implements ConnectionHandler {
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final TimeRequestDecoder requestDecoder = new TimeRequestDecoder();
  private final TimeReplyEncoder replyEncoder = new TimeReplyEncoder();
  private final HostClock host;
  private final SteeredMarketClock clock;
  private final LongSupplier stepFloorNs;

  /** By node name, a lower bound on that node's market time minus this node's monotonic time. */
  private final Map<String, Long> survivorOffsetsNs = new HashMap<>();

  TimeResponder(HostClock host, SteeredMarketClock clock, LongSupplier stepFloorNs) {
    this.host = host;
    this.clock = clock;
    this.stepFloorNs = stepFloorNs;
  }

  @Override
  public void onConnected(Connection connection) {
    connection.setMaxMessageLength(TimeMessages.MAX_MESSAGE_LENGTH);
    connection.setMaxQueuedBytes(TimeMessages.MAX_QUEUED_BYTES);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    TimeMessages.checkHeader(
        headerDecoder,
        buffer,
        offset,
        length,
        TimeRequestDecoder.TEMPLATE_ID,
        TimeRequestDecoder.BLOCK_LENGTH);
    TimeRequestDecoder request = requestDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
    if (!clock.isInitialized() && request.marketTimeNs() != 0) {
      survivorOffsetsNs.merge(
          String.valueOf(connection.getPeerName()),
          request.marketTimeNs() - receiveTimeNs,
          Math::max);
    }
    int replyLength = MessageHeaderEncoder.ENCODED_LENGTH + TimeReplyEncoder.BLOCK_LENGTH;
    MutableDirectBuffer reply = connection.claim(replyLength);
    if (reply == null) {
      return;
    }
    TimeMapping mapping = clock.getMapping();
    replyEncoder
        .wrapAndApplyHeader(reply, 0, headerEncoder)
        .requestSendTimeNs(request.sendTimeNs())
        .receiveTimeNs(receiveTimeNs)
        .kernelId(host.kernelId())
        .hostOffsetNs(host.measureOffsetNs())
        .anchorMonotonicNs(mapping.anchorMonotonicNs())
        .anchorMarketNs(mapping.anchorMarketNs())
        .slew(mapping.slew())
        .stepFloorNs(stepFloorNs.getAsLong())
        .boundNs(clock.getBoundNs())
        .isSynchronized((short) (clock.isSynchronized() ? 1 : 0))
        .sendTimeNs(host.monotonicClock().nanoTime());
    connection.commit(replyLength);
    connection.flush();
  }

  /** Returns the median market time of the nodes that outlived the replicas, or Long.MIN_VALUE. */
  long estimateSurvivorTimeNs(long nowNs) {
    long[] offsetsNs =
        survivorOffsetsNs.values().stream().mapToLong(Long::longValue).sorted().toArray();
    return offsetsNs.length == 0 ? Long.MIN_VALUE : nowNs + offsetsNs[(offsetsNs.length - 1) / 2];
  }
}
