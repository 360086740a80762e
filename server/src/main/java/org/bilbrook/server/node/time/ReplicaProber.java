package org.bilbrook.server.node.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.core.clock.LinkTracker;
import org.bilbrook.protocol.sbe.time.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.time.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.time.TimeReplyDecoder;
import org.bilbrook.protocol.sbe.time.TimeRequestEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** Probes one replica, and tracks its monotonic clock against this node's. */
final class ReplicaProber implements ConnectionHandler {
  static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(4);
  private static final long SHARED_KERNEL_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(40);
  private static final long STALE_NS = MILLISECONDS.toNanos(500);
  private static final long IDLE_TIMEOUT_NS = MILLISECONDS.toNanos(2_000);
  private static final int MIN_EXCHANGE_COUNT = 128;

  /**
   * A cold process has slow, uneven probes. Slewing off their error later looks like gateways'
   * clocks ramping.
   */
  private static final double SETTLED_DEVIATION_NS = 10_000;

  private static final int MAX_SETTLING_EXCHANGE_COUNT = 600;

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final TimeRequestEncoder requestEncoder = new TimeRequestEncoder();
  private final TimeReplyDecoder replyDecoder = new TimeReplyDecoder();
  private final LinkTracker tracker = new LinkTracker();
  private final int index;
  private final HostClock host;
  private final MarketClock clock;
  private final ReconnectingLink link;

  private long requestTimeNs;
  private long replyTimeNs;
  private long exchangeCount;
  private boolean isSettled;
  private boolean isKernelShared;
  private @Nullable TimeMapping mapping;
  private boolean isSynchronized;
  private long hostOffsetNs;
  private long stepFloorNs;
  private long boundNs;

  ReplicaProber(
      int index,
      Network network,
      InetSocketAddress address,
      Security security,
      HostClock host,
      MarketClock clock) {
    this.index = index;
    this.host = host;
    this.clock = clock;
    link = new ReconnectingLink(network, address, security, this);
    link.setIdleTimeoutNs(IDLE_TIMEOUT_NS);
  }

  int doWork(long nowNs) {
    int workCount = link.doWork();
    Connection connection = link.getConnection();
    if (connection == null
        || nowNs - requestTimeNs
            < (isRelaxed() ? SHARED_KERNEL_PROBE_INTERVAL_NS : PROBE_INTERVAL_NS)) {
      return workCount;
    }
    sendRequest(connection);
    return workCount + 1;
  }

  /** Returns whether the replica is unreachable or shares this kernel, so few probes suffice. */
  boolean isRelaxed() {
    return isKernelShared || !link.isConnected();
  }

  @Override
  public void onConnected(Connection connection) {
    connection.setMaxMessageLength(TimeMessages.MAX_MESSAGE_LENGTH);
    connection.setMaxQueuedBytes(TimeMessages.MAX_QUEUED_BYTES);
    mapping = null;
    isSynchronized = false;
    isKernelShared = host.kernelId() != HostClock.UNKNOWN_KERNEL;
    sendRequest(connection);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    TimeMessages.checkHeader(
        headerDecoder,
        buffer,
        offset,
        length,
        TimeReplyDecoder.TEMPLATE_ID,
        TimeReplyDecoder.BLOCK_LENGTH);
    TimeReplyDecoder reply = replyDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
    long heldNs = reply.sendTimeNs() - reply.receiveTimeNs();
    boolean isNewOrigin =
        tracker.addExchange(reply.requestSendTimeNs(), reply.sendTimeNs(), heldNs, receiveTimeNs);
    exchangeCount = isNewOrigin ? 1 : exchangeCount + 1;
    isSettled &= !isNewOrigin;
    // Virtual machines restored from one snapshot share a boot id, so causality must agree too.
    isKernelShared &=
        reply.kernelId() == host.kernelId()
            && reply.receiveTimeNs() - reply.requestSendTimeNs() >= 0
            && receiveTimeNs - reply.sendTimeNs() >= 0;
    replyTimeNs = receiveTimeNs;
    mapping = new TimeMapping(reply.anchorMonotonicNs(), reply.anchorMarketNs(), reply.slew());
    isSynchronized = reply.isSynchronized() != 0;
    hostOffsetNs = reply.hostOffsetNs();
    stepFloorNs = reply.stepFloorNs();
    boundNs = reply.boundNs();
  }

  /** Returns the replica's clocks at {@code nowNs}, or null without enough recent replies. */
  @Nullable ReplicaTime estimateTime(long nowNs) {
    TimeMapping current = mapping;
    if (current == null || nowNs - replyTimeNs > STALE_NS) {
      return null;
    }
    if (isKernelShared) {
      return new ReplicaTime(
          index,
          isSynchronized,
          nowNs + hostOffsetNs,
          current.toMarketTimeNs(nowNs),
          current.slew(),
          boundNs,
          stepFloorNs,
          current);
    }
    isSettled |=
        exchangeCount >= MAX_SETTLING_EXCHANGE_COUNT
            || (exchangeCount >= MIN_EXCHANGE_COUNT
                && tracker.getDeviationNs() < SETTLED_DEVIATION_NS);
    if (!isSettled) {
      return null;
    }
    long remoteNs = tracker.toRemoteTimeNs(nowNs);
    return new ReplicaTime(
        index,
        isSynchronized,
        remoteNs + hostOffsetNs,
        current.toMarketTimeNs(remoteNs),
        current.slew() + tracker.getRate(),
        boundNs + tracker.getBoundNs(nowNs),
        stepFloorNs,
        null);
  }

  private void sendRequest(Connection connection) {
    int length = MessageHeaderEncoder.ENCODED_LENGTH + TimeRequestEncoder.BLOCK_LENGTH;
    MutableDirectBuffer buffer = connection.claim(length);
    long marketTimeNs = clock.isSynchronized() ? clock.getTimeNs() : 0;
    requestTimeNs = host.monotonicClock().nanoTime();
    if (buffer != null) {
      requestEncoder
          .wrapAndApplyHeader(buffer, 0, headerEncoder)
          .sendTimeNs(requestTimeNs)
          .marketTimeNs(marketTimeNs);
      connection.commit(length);
      connection.flush();
    }
  }
}
