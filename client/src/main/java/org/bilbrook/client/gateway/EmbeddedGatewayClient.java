package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * A gateway client that runs on the thread that polls its {@link Network}; many can share one. It
 * logs on, moves to another ingress on a failure or on silence, and resends the orders that the log
 * does not have. It allocates nothing per order and is not thread-safe.
 */
public final class EmbeddedGatewayClient implements Agent, AutoCloseable {
  /**
   * Result of {@code submit} while {@link GatewaySettings#maxBufferedBytes()} are in use, or the
   * gateway has too many unconfirmed outcomes.
   */
  public static final long BACKPRESSURE = -1;

  /** Result of {@code submit} before the first logon, which supplies the sequence number. */
  public static final long NOT_LOGGED_ON = -2;

  /** Result of {@code submit} in a final state. */
  public static final long CLOSED = -3;

  private static final long DEFAULT_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(1);
  private static final long FINAL_STATE_IDLE_NS = MILLISECONDS.toNanos(1000);

  private final GatewaySettings settings;
  private final GuardedListener listener;
  private final Network network;
  private final NanoClock clock;
  private final IngressConnector connector;
  private final ProbeSampler sampler;
  private final OrderBuffer orders;
  private final FrameSender sender;
  private final OutcomeReceiver outcomes;
  private final ExpandableArrayBuffer resultBody = new ExpandableArrayBuffer(0);

  private GatewayState state = GatewayState.CONNECTING;

  /** The listener is not told of the moment between two sessions of a planned move. */
  private GatewayState reportedState = GatewayState.CONNECTING;

  private ClockStatus clockStatus = ClockStatus.COLD;
  private boolean hasLoggedOn;
  private long sequenceLimit = Long.MAX_VALUE;

  /** The first order that the session's ingress has not reported as received. */
  private long unreceivedSequence;

  /** The first order that the previous session is not expected to deliver. */
  private long switchSequence;

  /** The first order that had no outcome when the latest logon was sent. */
  private long logonOutcomeSequence;

  private volatile boolean isCloseRequested;

  /**
   * Creates a client, which starts to connect in the first {@link #doWork}.
   *
   * @param random must not repeat the values of an earlier client of this gateway, since it
   *     supplies the identifier that distinguishes a restart from a reconnection
   */
  public EmbeddedGatewayClient(
      GatewaySettings settings, Network network, GatewayListener listener, RandomGenerator random) {
    this.settings = settings;
    this.listener =
        new GuardedListener(
            listener, cause -> stopClient(GatewayState.CLOSED, "the listener failed: " + cause));
    clock = network.getClock();
    network.enableArrivalTimes();
    this.network = network;
    connector = new IngressConnector(settings, network, random, new SessionListener());
    sampler = new ProbeSampler(settings.clockSource(), clock, network.getUnslewedClock());
    orders = new OrderBuffer(settings.maxBufferedBytes());
    outcomes = new OutcomeReceiver(orders, this.listener, this::canDeliverOutcomes);
    sender = new FrameSender(orders, sampler, clock, random);
    sender.setIntervals(DEFAULT_FRAME_INTERVAL_NS, DEFAULT_FRAME_INTERVAL_NS, clock.nanoTime());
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
    return submitRecord(stampNs, 0, payload, offset, length);
  }

  /**
   * Like {@link #submit(DirectBuffer, int, int)}, for a publisher's result with a topic or a
   * recipient. It is refused as {@code UNKNOWN_RECIPIENT} if no firm has the recipient's name.
   *
   * @throws IllegalStateException unless the client is a publisher
   */
  public long submitResult(ResultLabel label, DirectBuffer payload, int offset, int length) {
    checkResult(settings.isPublisher(), length);
    int bodyLength = label.writeBody(resultBody, payload, offset, length);
    return submitRecord(
        settings.clockSource().getTimeNs(), label.getFlags(), resultBody, 0, bodyLength);
  }

  /**
   * Like {@link #submit(long, DirectBuffer, int, int)}; see {@link GatewayClient#submitCancelOnly}.
   */
  public long submitCancelOnly(long stampNs, DirectBuffer payload, int offset, int length) {
    checkCancelOnly(settings.isPublisher());
    checkPayloadLength(length);
    return submitRecord(stampNs, OrderRecord.CANCEL_ONLY_FLAG, payload, offset, length);
  }

  /** Submits a record whose {@code flags} and {@code length} are known to be valid. */
  long submitRecord(long stampNs, int flags, DirectBuffer payload, int offset, int length) {
    if (state.isFinal()) {
      return CLOSED;
    }
    if (!hasLoggedOn) {
      return NOT_LOGGED_ON;
    }
    long gatewaySequence = orders.getNextSequence();
    boolean isFirstUnsent = !orders.hasUnsentOrders();
    if ((gatewaySequence >= sequenceLimit && !orders.isOverflowAllowed())
        || !orders.appendOrder(stampNs, flags, payload, offset, length)) {
      return BACKPRESSURE;
    }
    if (state != GatewayState.LOGGED_ON) {
      sender.recordClock(settings.clockSource());
    }
    if (isFirstUnsent) {
      sender.startLinger(stampNs, !settings.isPublisher());
    }
    return gatewaySequence;
  }

  /**
   * Returns the time on the network's clock at which {@link #doWork(long)} next has work. A
   * submission or a network poll can make it earlier.
   */
  public long getNextDeadlineNs() {
    if (state.isFinal()) {
      return clock.nanoTime() + FINAL_STATE_IDLE_NS;
    }
    return state == GatewayState.LOGGED_ON ? sender.getDueNs() : connector.getDueNs();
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
    Connection connection = connector.getConnection();
    if (state == GatewayState.LOGGED_ON && connection != null) {
      sender.sendFrames(connection, outcomes.advanceConfirmedSequence(), nowNs);
      outcomes.sendDueRequest(connection);
      workCount++;
    }
    return workCount + connector.doWork(nowNs);
  }

  /**
   * Returns whether the ingress has asked for periodic frames only. An order then leaves no later
   * if the {@link OrderSupplier} submits it than if it is submitted at once.
   */
  public boolean isSendingPeriodically() {
    return state == GatewayState.LOGGED_ON && sender.isPeriodicOnly();
  }

  public GatewayState getState() {
    return state;
  }

  /** Returns the number of the next submitted order; valid after the first logon. */
  public long getNextGatewaySequence() {
    return orders.getNextSequence();
  }

  /**
   * Returns the identifier of the history that sequence numbers refer to; 0 before the first logon.
   */
  public long getEpoch() {
    return connector.getEpoch();
  }

  /** See {@link GatewayClient#getReceipt}. Thread-safe. */
  public String getReceipt() {
    return connector.getReceipt();
  }

  /** Returns the number of orders whose outcome has not been delivered. */
  public long getOutstandingCount() {
    return orders.getNextSequence() - outcomes.getNextSequence();
  }

  /** Returns the node name of the ingress that the client uses or tries. */
  public String getIngressName() {
    return connector.getIngressName();
  }

  /** Returns the ingress workers that the service last named, if any. Thread-safe. */
  public List<Endpoint> getAdvertisedIngresses() {
    return connector.getAdvertisedEndpoints();
  }

  /** Returns the ingress and the cause of the last failed connection or attempt. */
  public String getLastFailure() {
    return connector.getLastFailure();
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
    Connection connection = connector.getConnection();
    if (state == GatewayState.LOGGED_ON && connection != null) {
      sendLastFrames(connection);
    }
    stopClient(GatewayState.CLOSED, "closed by the application");
  }

  /** Ends the delivery of outcomes ahead of {@link #close}. Thread-safe. */
  void requestClose() {
    isCloseRequested = true;
  }

  boolean isCloseRequested() {
    return isCloseRequested;
  }

  /** Returns whether an order waits for a frame, or for room in the socket. */
  boolean hasUnsentOrders() {
    Connection connection = connector.getConnection();
    return orders.hasUnsentOrders() || (connection != null && connection.getQueuedBytes() > 0);
  }

  /** Returns the first gateway sequence number that the service does not allow yet. */
  long getSequenceLimit() {
    return sequenceLimit;
  }

  /** See {@link OrderBuffer#allowOverflow}. The caller also applies {@link #getSequenceLimit}. */
  void allowBufferOverflow() {
    orders.allowOverflow();
  }

  boolean hasBufferOverflowed() {
    return orders.hasOverflowed();
  }

  long getLingerNs() {
    return sender.getLingerNs();
  }

  static void checkCancelOnly(boolean isPublisher) {
    if (isPublisher) {
      throw new IllegalStateException("a publisher's result cannot be cancel-only");
    }
  }

  static void checkResult(boolean isPublisher, int length) {
    if (!isPublisher) {
      throw new IllegalStateException(
          "only a client with GatewaySettings.asPublisher() submits results");
    }
    checkPayloadLength(length);
  }

  static void checkPayloadLength(int length) {
    if (length < 0 || length > Limits.MAX_PAYLOAD_LENGTH) {
      throw new IllegalArgumentException(
          "payload length must be in [0, " + Limits.MAX_PAYLOAD_LENGTH + "], but is " + length);
    }
  }

  private void sendLastFrames(Connection connection) {
    sender.switchToStream(0, clock.nanoTime());
    sender.sendFrames(connection, outcomes.advanceConfirmedSequence(), clock.nanoTime());
  }

  private void stopClient(GatewayState finalState, String reason) {
    if (!state.isFinal()) {
      connector.close();
      changeState(finalState, reason);
    }
  }

  private void changeState(GatewayState newState, String reason) {
    state = newState;
    reportedState = newState;
    listener.onStateChanged(newState, reason);
  }

  private void startSession(LogonAcceptedDecoder message, long receiveTimeNs) {
    if (state.isFinal()) {
      return;
    }
    long nextSequence = message.nextGatewaySequence();
    long firstUnconfirmed = message.firstUnconfirmedGatewaySequence();
    boolean isFirstLogon = !hasLoggedOn;
    if (isFirstLogon) {
      if (settings.outcomesFrom() > nextSequence) {
        stopClient(
            GatewayState.REJECTED,
            "outcomes are requested from %d, but the gateway's next order is %d"
                .formatted(settings.outcomesFrom(), nextSequence));
        return;
      }
      orders.startAt(nextSequence);
      outcomes.startAt(settings.outcomesFrom() == 0 ? firstUnconfirmed : settings.outcomesFrom());
      hasLoggedOn = true;
    } else if (nextSequence < logonOutcomeSequence || nextSequence > orders.getNextSequence()) {
      stopClient(
          GatewayState.REJECTED,
          "the log continues at gateway sequence %d, but this client has outcomes below %d and orders below %d"
              .formatted(nextSequence, outcomes.getNextSequence(), orders.getNextSequence()));
      return;
    } else if (nextSequence < outcomes.getNextSequence()) {
      // Only a previous session that the leader has reinstated can have delivered those outcomes.
      Connection obsolete = connector.getConnection();
      if (obsolete != null) {
        obsolete.close("outcomes have overtaken the acceptance at order " + nextSequence);
      }
      return;
    }
    long firstSequence =
        message.canSkip() == 0
            ? nextSequence
            : Math.max(nextSequence, Math.min(switchSequence, orders.getNextSequence()));
    switchSequence = 0;
    unreceivedSequence = 0;
    orders.rewindTo(firstSequence);
    sender.startSession(firstSequence, createCipher(message), receiveTimeNs);
    state = GatewayState.LOGGED_ON;
    reportedState = state;
    if (isFirstLogon) {
      listener.onLoggedOn(nextSequence);
    }
    if (!state.isFinal()) {
      listener.onStateChanged(state, connector.describeIngress());
    }
    Connection connection = connector.getConnection();
    if (connection != null) {
      outcomes.startSession(connection, firstUnconfirmed);
    }
  }

  private @Nullable DatagramCipher createCipher(LogonAcceptedDecoder message) {
    byte[] key = new byte[DatagramCipher.KEY_LENGTH];
    message.getDatagramKey(key, 0, key.length);
    return message.datagramToken() == 0
        ? null
        : new DatagramCipher(settings.gatewayId(), message.datagramToken(), key);
  }

  private void applyStatus(StatusDecoder message, long receiveTimeNs) {
    sequenceLimit = message.gatewaySequenceLimit();
    unreceivedSequence = message.nextGatewaySequence();
    if (state == GatewayState.LOGGED_ON) {
      connector.recordFrameProgress(
          orders.getRunFirstSequence(), unreceivedSequence, receiveTimeNs);
    }
    sender.applyReceipt(message, receiveTimeNs);
    sampler.recordServiceTime(message.marketTimeNs(), network.getArrivalTimeNs(receiveTimeNs));
    sender.setIntervals(message.frameIntervalNs(), message.lingerNs(), receiveTimeNs);
    sender.setPhase(message.framePhaseNs());

    if (state == GatewayState.LOGGED_ON && message.clockStatus() != clockStatus.getCode()) {
      boolean wasFlagged = clockStatus.isFlagged();
      clockStatus = ClockStatus.fromCode(message.clockStatus());
      if (wasFlagged || clockStatus.isFlagged()) {
        listener.onClockStatus(clockStatus);
      }
    }
  }

  private void releaseResolvedOrders() {
    sender.recordReceivedBelow(outcomes.getNextSequence());
    orders.releaseBelow(outcomes.getNextSequence());
  }

  private boolean canDeliverOutcomes() {
    return !state.isFinal() && !isCloseRequested;
  }

  private final class SessionListener implements IngressConnector.Listener {
    @Override
    public void onStatus(StatusDecoder message, long receiveTimeNs) {
      applyStatus(message, receiveTimeNs);
    }

    @Override
    public void onLogonSent() {
      logonOutcomeSequence = outcomes.getNextSequence();
    }

    @Override
    public void onLogonAccepted(LogonAcceptedDecoder message, long receiveTimeNs) {
      startSession(message, receiveTimeNs);
    }

    @Override
    public void onOutcomes(DirectBuffer buffer, int offset, int limit) {
      outcomes.onOutcomes(buffer, offset, limit);
      releaseResolvedOrders();
    }

    @Override
    public void onStoredOutcomes(
        Connection connection, long firstSequence, DirectBuffer buffer, int offset, int limit) {
      outcomes.onStoredOutcomes(connection, firstSequence, buffer, offset, limit);
      releaseResolvedOrders();
    }

    @Override
    public void onStreamRequested(long receiveTimeNs) {
      sender.switchToStream(0, receiveTimeNs);
    }

    @Override
    public void onSessionEnding(Connection connection) {
      sendLastFrames(connection);
      switchSequence = orders.getRunFirstSequence();
    }

    @Override
    public void onSessionLost(String reason) {
      switchSequence = Math.max(switchSequence, unreceivedSequence);
      sampler.clearEcho();
      if (reportedState == GatewayState.LOGGED_ON) {
        changeState(GatewayState.CONNECTING, reason);
      }
    }

    @Override
    public void onSessionMoving() {
      switchSequence = unreceivedSequence;
      sampler.clearEcho();
      state = GatewayState.CONNECTING;
    }

    @Override
    public void onRejected(DisconnectCode code, String reason) {
      stopClient(
          switch (code) {
            case FENCED -> GatewayState.FENCED;
            case OCCUPIED -> GatewayState.OCCUPIED;
            default -> GatewayState.REJECTED;
          },
          reason);
    }
  }
}
