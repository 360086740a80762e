package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.bilbrook.protocol.GatewayMessages.checkBlock;

import java.net.InetSocketAddress;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.gateway.DisconnectDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;

/**
 * A gateway client that runs on the thread that polls its {@link Network}; many can share one. It
 * logs on, moves to another ingress on a failure or on silence, and resends the orders that the log
 * does not have. It allocates nothing per order and is not thread-safe.
 */
public final class EmbeddedGatewayClient implements Agent, AutoCloseable {
  /** Result of {@code submit} while {@link GatewaySettings#maxBufferedBytes()} are in use. */
  public static final long BACKPRESSURE = -1;

  /** Result of {@code submit} before the first logon, which supplies the sequence number. */
  public static final long NOT_LOGGED_ON = -2;

  /** Result of {@code submit} in a final state. */
  public static final long CLOSED = -3;

  /** Silence takes two checks, so a stalled thread has this long to read what has arrived. */
  private static final long SILENCE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

  private static final long CONNECT_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);
  private static final long MIN_RETRY_DELAY_NS = MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NS = MILLISECONDS.toNanos(250);
  private static final long FIRST_CONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(5000);
  private static final long RECONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(1000);
  private static final long RECOVERY_TIME_NS = MILLISECONDS.toNanos(10_000);
  private static final long DEFAULT_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(1);
  private static final int SCHEMA_VERSION = MessageHeaderEncoder.SCHEMA_VERSION;

  private final GatewaySettings settings;
  private final GatewayListener listener;
  private final NanoClock clock;
  private final long instanceId;
  private final ReconnectingLink link;
  private final ProbeSampler sampler;
  private final OrderBuffer orders;
  private final FrameSender sender;
  private final StatusDecoder statusDecoder = new StatusDecoder();
  private final OutcomeBlock outcomeBlock = new OutcomeBlock();

  private GatewayState state = GatewayState.CONNECTING;
  private ClockStatus clockStatus = ClockStatus.COLD;
  private boolean hasLoggedOn;
  private int ingressIndex;
  private boolean isKeepingIngress;
  private long logonAttempt;
  private long logonTimeNs;
  private long nextOutcomeSequence;
  private long linkDueNs;
  private int handledFailureCount;
  private String lastFailure = "no connection attempt has ended";

  /**
   * Creates a client, which starts to connect in the first {@link #doWork}.
   *
   * @param random must not repeat the values of an earlier client of this gateway, since it
   *     supplies the identifier that distinguishes a restart from a reconnection
   */
  public EmbeddedGatewayClient(
      GatewaySettings settings, Network network, GatewayListener listener, RandomGenerator random) {
    this.settings = settings;
    this.listener = listener;
    clock = network.getClock();
    instanceId = random.nextLong();
    sampler = new ProbeSampler(settings.clockSource(), clock);
    orders = new OrderBuffer(settings.maxBufferedBytes());
    sender = new FrameSender(orders, sampler, clock, random);
    linkDueNs = clock.nanoTime();
    sender.setIntervals(DEFAULT_FRAME_INTERVAL_NS, DEFAULT_FRAME_INTERVAL_NS, linkDueNs);
    Endpoint endpoint = getIngress();
    link =
        new ReconnectingLink(
            network, getAddress(endpoint), settings.security().apply(endpoint), new LinkHandler());
    link.setRetryDelayNs(MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
    link.setConnectTimeoutNs(FIRST_CONNECT_TIMEOUT_NS);
  }

  /** Sets the callback for orders that the application stamps before it submits them. */
  public void setOrderSupplier(OrderSupplier supplier) {
    sender.setOrderSupplier(supplier);
  }

  /** Like {@link #submit(long, DirectBuffer, int, int)}, stamped now from the clock source. */
  public long submit(DirectBuffer payload, int offset, int length) {
    return submit(settings.clockSource().getTimeNs(), payload, offset, length);
  }

  /**
   * Copies an order into the send buffer. Exactly one outcome follows, unless the client reaches a
   * final state first.
   *
   * @param stampNs a reading of the clock source; see {@link OrderSupplier}
   * @return the order's gateway sequence number, or {@link #BACKPRESSURE}, {@link #NOT_LOGGED_ON}
   *     or {@link #CLOSED}, which are negative
   * @throws IllegalArgumentException if {@code length} exceeds {@link Limits#MAX_PAYLOAD_LENGTH}
   */
  public long submit(long stampNs, DirectBuffer payload, int offset, int length) {
    checkPayloadLength(length);
    if (state.isFinal()) {
      return CLOSED;
    }
    if (!hasLoggedOn) {
      return NOT_LOGGED_ON;
    }
    long gatewaySequence = orders.getNextSequence();
    boolean isFirstUnsent = !orders.hasUnsentOrders();
    if (!orders.appendOrder(stampNs, payload, offset, length)) {
      return BACKPRESSURE;
    }
    if (isFirstUnsent) {
      sender.startLinger();
    }
    return gatewaySequence;
  }

  /**
   * Returns the time on the network's clock at which {@link #doWork(long)} next has work. A
   * submission or a network poll can make it earlier.
   */
  public long getNextDeadlineNs() {
    return state == GatewayState.LOGGED_ON ? sender.getDueNs() : linkDueNs;
  }

  @Override
  public int doWork() {
    return doWork(clock.nanoTime());
  }

  /** Sends a frame or reconnects, if due at {@code nowNs} on the network's clock. */
  public int doWork(long nowNs) {
    if (nowNs - getNextDeadlineNs() < 0) {
      return 0;
    }
    int workCount = 0;
    Connection connection = link.getConnection();
    if (state == GatewayState.LOGGED_ON && connection != null) {
      sender.sendFrames(connection, nextOutcomeSequence - 1, nowNs);
      workCount++;
    }
    return nowNs - linkDueNs >= 0 ? workCount + maintainLink(nowNs) : workCount;
  }

  public GatewayState getState() {
    return state;
  }

  /** Returns the number of the next submitted order; valid after the first logon. */
  public long getNextGatewaySequence() {
    return orders.getNextSequence();
  }

  /** Returns the number of orders whose outcome has not been delivered. */
  public long getOutstandingCount() {
    return orders.getNextSequence() - nextOutcomeSequence;
  }

  /** Returns the node name of the ingress that the client uses or tries. */
  public String getIngressName() {
    return getIngress().node();
  }

  /** Returns the ingress and the cause of the last failed connection or attempt. */
  public String getLastFailure() {
    return lastFailure;
  }

  @Override
  public String roleName() {
    return "gateway-" + settings.gatewayId();
  }

  @Override
  public void onClose() {
    close();
  }

  /**
   * Sends the unsent orders as far as the socket accepts them, and disconnects. The gateway's next
   * client receives the outstanding outcomes.
   */
  @Override
  public void close() {
    Connection connection = link.getConnection();
    if (state == GatewayState.LOGGED_ON && connection != null) {
      sender.sendFrames(connection, nextOutcomeSequence - 1, clock.nanoTime());
    }
    stopClient(GatewayState.CLOSED, "closed by the application");
  }

  static void checkPayloadLength(int length) {
    if (length < 0 || length > Limits.MAX_PAYLOAD_LENGTH) {
      throw new IllegalArgumentException(
          "payload length must be in [0, " + Limits.MAX_PAYLOAD_LENGTH + "], but is " + length);
    }
  }

  private static InetSocketAddress getAddress(Endpoint endpoint) {
    return InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
  }

  private int maintainLink(long nowNs) {
    boolean isLoggedOn = state == GatewayState.LOGGED_ON;
    linkDueNs = nowNs + (isLoggedOn ? SILENCE_CHECK_INTERVAL_NS : CONNECT_CHECK_INTERVAL_NS);
    if (state == GatewayState.CONNECTING && link.getFailureCount() > handledFailureCount) {
      handledFailureCount = link.getFailureCount();
      selectNextIngress(link.getLastCloseReason());
    }
    return link.doWork();
  }

  private Endpoint getIngress() {
    return settings.ingresses().get(ingressIndex);
  }

  private String describeIngress() {
    Endpoint endpoint = getIngress();
    return "ingress " + endpoint.node() + " at " + endpoint.host() + ":" + endpoint.port();
  }

  private void selectNextIngress(String reason) {
    lastFailure = describeIngress() + ": " + reason;
    if (isKeepingIngress) {
      isKeepingIngress = false;
      return;
    }
    // After a long session on a backup, the preferred worker is likely to have recovered.
    boolean isLeavingBackup =
        state == GatewayState.LOGGED_ON
            && ingressIndex > 0
            && clock.nanoTime() - logonTimeNs > RECOVERY_TIME_NS;
    ingressIndex = isLeavingBackup ? 0 : (ingressIndex + 1) % settings.ingresses().size();
    Endpoint endpoint = getIngress();
    link.setEndpoint(getAddress(endpoint), settings.security().apply(endpoint));
  }

  private void stopClient(GatewayState finalState, String reason) {
    if (!state.isFinal()) {
      link.close();
      changeState(finalState, reason);
    }
  }

  private void changeState(GatewayState newState, String reason) {
    state = newState;
    listener.onStateChanged(newState, reason);
  }

  private void sendLogon(Connection connection) {
    var buffer = new ExpandableArrayBuffer();
    LogonEncoder logon =
        new LogonEncoder()
            .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
            .clientInstanceId(instanceId)
            .attempt(++logonAttempt)
            .gatewayId(settings.gatewayId())
            .isReconnect((short) (hasLoggedOn ? 1 : 0))
            .isPublisher((short) (settings.isPublisher() ? 1 : 0))
            .firm(settings.firm())
            .token(settings.token());
    connection.send(buffer, 0, logon.limit());
  }

  private void onLogonAccepted(LogonAcceptedDecoder message, long receiveTimeNs) {
    long nextSequence = message.nextGatewaySequence();
    long firstUnconfirmed = message.firstUnconfirmedGatewaySequence();
    boolean isFirstLogon = !hasLoggedOn;
    if (isFirstLogon) {
      orders.startAt(nextSequence);
      nextOutcomeSequence = firstUnconfirmed;
      hasLoggedOn = true;
      link.setConnectTimeoutNs(RECONNECT_TIMEOUT_NS);
    } else if (nextSequence < nextOutcomeSequence
        || nextSequence > orders.getNextSequence()
        || firstUnconfirmed > nextOutcomeSequence) {
      stopClient(
          GatewayState.REJECTED,
          "the log continues at gateway sequence %d, but this client has outcomes below %d and orders below %d"
              .formatted(nextSequence, nextOutcomeSequence, orders.getNextSequence()));
      return;
    }
    orders.rewindTo(nextSequence);
    logonTimeNs = receiveTimeNs;
    sender.startSession(receiveTimeNs);
    state = GatewayState.LOGGED_ON;
    if (isFirstLogon) {
      listener.onLoggedOn(nextSequence);
    }
    listener.onStateChanged(state, describeIngress());
  }

  private void onStatus(StatusDecoder message, long receiveTimeNs) {
    if (message.frameIntervalNs() <= 0 || message.silenceTimeoutMs() <= 0) {
      throw new FormatException("frameIntervalNs and silenceTimeoutMs must be positive");
    }
    sampler.recordServiceTime(message.marketTimeNs(), receiveTimeNs);
    sender.setIntervals(message.frameIntervalNs(), message.lingerNs(), receiveTimeNs);
    link.setIdleTimeoutNs(MILLISECONDS.toNanos(message.silenceTimeoutMs()));
    if (state == GatewayState.LOGGED_ON && message.clockStatus() != clockStatus.getCode()) {
      boolean wasFlagged = clockStatus.isFlagged();
      clockStatus = ClockStatus.fromCode(message.clockStatus());
      if (wasFlagged || clockStatus.isFlagged()) {
        listener.onClockStatus(clockStatus);
      }
    }
  }

  private void onOutcomes(DirectBuffer buffer, int offset, int limit) {
    for (int blockOffset = offset; blockOffset < limit; blockOffset += outcomeBlock.getLength()) {
      OutcomeBlock block = outcomeBlock.wrap(buffer, blockOffset);
      if (limit - blockOffset < OutcomeBlock.HEADER_LENGTH
          || block.getCount() <= 0
          || (!block.isRefusal() && block.getCount() > Limits.MAX_BATCH_RECORD_COUNT)
          || limit - blockOffset < block.getLength()) {
        throw new FormatException("an outcome block is truncated or has an invalid count");
      }
      long firstSequence = block.getFirstGatewaySequence();
      long endSequence = block.getNextGatewaySequence();
      if (firstSequence > nextOutcomeSequence || endSequence > orders.getNextSequence()) {
        throw new FormatException(
            "outcomes [%d, %d) do not continue the outstanding orders [%d, %d)"
                .formatted(
                    firstSequence, endSequence, nextOutcomeSequence, orders.getNextSequence()));
      }
      deliverOutcomes(block, firstSequence, endSequence);
    }
    orders.releaseBelow(nextOutcomeSequence);
  }

  private void deliverOutcomes(OutcomeBlock block, long firstSequence, long endSequence) {
    while (nextOutcomeSequence < endSequence && !state.isFinal()) {
      long gatewaySequence = nextOutcomeSequence++;
      if (block.isRefusal()) {
        listener.onRefused(gatewaySequence, block.getRefusalReason());
      } else {
        long sequence = block.getSequence((int) (gatewaySequence - firstSequence));
        listener.onAcknowledged(gatewaySequence, sequence, block.getDeclaredBoundNs());
      }
    }
  }

  private void onDisconnect(DirectBuffer buffer, int blockOffset, int limit) {
    var message =
        new DisconnectDecoder()
            .wrap(buffer, blockOffset, DisconnectDecoder.BLOCK_LENGTH, SCHEMA_VERSION);
    DisconnectCode code = DisconnectCode.fromCode(message.code());
    String reason = code + ": " + GatewayMessages.readText(buffer, message.limit(), limit);
    if (code.isRetryable()) {
      // Moving would leave this worker empty and crowd the others.
      isKeepingIngress = code == DisconnectCode.EVICTED;
      link.reconnect(reason);
    } else {
      stopClient(
          code == DisconnectCode.FENCED ? GatewayState.FENCED : GatewayState.REJECTED, reason);
    }
  }

  private final class LinkHandler implements ConnectionHandler {
    @Override
    public void onConnected(Connection connection) {
      handledFailureCount = 0;
      link.setIdleTimeoutNs(hasLoggedOn ? RECONNECT_TIMEOUT_NS : FIRST_CONNECT_TIMEOUT_NS);
      sendLogon(connection);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
      switch (templateId) {
        case StatusDecoder.TEMPLATE_ID -> {
          int blockLength = StatusDecoder.BLOCK_LENGTH;
          int blockOffset = checkBlock(buffer, offset, length, blockLength);
          onStatus(
              statusDecoder.wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION), receiveTimeNs);
        }
        case OutcomesDecoder.TEMPLATE_ID ->
            onOutcomes(buffer, checkBlock(buffer, offset, length, 0), offset + length);
        case LogonAcceptedDecoder.TEMPLATE_ID -> {
          int blockLength = LogonAcceptedDecoder.BLOCK_LENGTH;
          int blockOffset = checkBlock(buffer, offset, length, blockLength);
          onLogonAccepted(
              new LogonAcceptedDecoder().wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION),
              receiveTimeNs);
        }
        case DisconnectDecoder.TEMPLATE_ID ->
            onDisconnect(
                buffer,
                checkBlock(buffer, offset, length, DisconnectDecoder.BLOCK_LENGTH),
                offset + length);
        default -> throw new FormatException("unknown templateId " + templateId);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      sampler.clearEcho();
      if (state.isFinal()) {
        return;
      }
      linkDueNs = clock.nanoTime();
      selectNextIngress(reason);
      if (state == GatewayState.LOGGED_ON) {
        changeState(GatewayState.CONNECTING, lastFailure);
      }
    }
  }
}
