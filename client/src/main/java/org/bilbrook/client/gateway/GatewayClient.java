package org.bilbrook.client.gateway;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.ScheduledAgent;

/**
 * A thread-safe gateway client with its own thread, on which it calls the listener. It moves to
 * another ingress on a failure and resends orders without duplicates, until it is closed, fenced or
 * rejected.
 */
public final class GatewayClient implements AutoCloseable {
  /**
   * Result of {@code submit} while the client could not send the order in time, or the gateway has
   * too many unconfirmed outcomes. The order was not accepted.
   */
  public static final long BACKPRESSURE = EmbeddedGatewayClient.BACKPRESSURE;

  /**
   * {@code connect} waits for eight frames, each of which calls the order supplier twice. A new JVM
   * needs longer than an order's window for its first frames; see journal/client-bursts.md.
   */
  private static final int WARM_UP_SUPPLIER_CALL_COUNT = 2 * 8;

  private static final long POLL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Marks an order in the handoff that the client's thread must stamp. */
  private static final long NO_STAMP = Long.MIN_VALUE;

  /** Serializes the callers of {@code submit}. No frame needs it, so they cannot delay one. */
  private final Object submitLock = new Object();

  private final OrderHandoff handoff = new OrderHandoff(this::transferOrder);
  private final ClockSource clockSource;
  private final Network network;
  private final EmbeddedGatewayClient client;
  private final EventLoop loop;
  private final boolean isPublisher;

  /** Orders are accepted while the handoff's offered length is below this. */
  private volatile long maxOfferedLength = Long.MAX_VALUE;

  /** Orders are accepted below this gateway sequence number. */
  private volatile long sequenceLimit = Long.MAX_VALUE;

  // Guarded by submitLock.
  private final UnsafeBuffer arrayView = new UnsafeBuffer();
  private final ExpandableArrayBuffer resultBody = new ExpandableArrayBuffer(0);
  private long nextSequence;

  // Written by the client's thread.
  private volatile GatewayState state = GatewayState.CONNECTING;
  private volatile String stateReason = "no connection attempt has ended";
  private volatile long nextOutcomeSequence;
  private volatile long epoch;
  private final AtomicLong supplierCallCount = new AtomicLong();

  // Used only by the client's thread.
  private final StampScheduler stampScheduler = new StampScheduler();
  private boolean isStampDue;

  private GatewayClient(GatewaySettings settings, GatewayListener listener, Network network) {
    this.network = network;
    clockSource = settings.clockSource();
    isPublisher = settings.isPublisher();
    var driver = new Driver(listener);
    client = new EmbeddedGatewayClient(settings, network, driver, new SecureRandom());
    client.setOrderSupplier(this::transferStampedOrders);
    // An accepted order must not stay in the handoff, where later watermarks would make it late.
    client.allowBufferOverflow();
    loop =
        EventLoop.start(
            client.roleName(), network, IdlePolicy.LOW_LATENCY, driver::onError, List.of(driver));
  }

  /** Like {@link #connect(GatewaySettings, GatewayListener)}, with the default settings. */
  public static GatewayClient connect(Credentials credentials, GatewayListener listener)
      throws GatewayException, InterruptedException {
    return connect(GatewaySettings.create(credentials), listener);
  }

  /**
   * Starts a client and waits for its first logon, which fences any other client of the gateway,
   * for its first few clock probes, and for {@code warmUpTime}.
   *
   * @throws GatewayException if the logon is rejected or {@code logonTimeout} elapses
   */
  public static GatewayClient connect(GatewaySettings settings, GatewayListener listener)
      throws GatewayException, InterruptedException {
    return connect(settings, listener, new NioNetwork());
  }

  /** Like {@link #connect(GatewaySettings, GatewayListener)}; the client owns {@code network}. */
  public static GatewayClient connect(
      GatewaySettings settings, GatewayListener listener, Network network)
      throws GatewayException, InterruptedException {
    if (!settings.isPublisher()) {
      ClientWarmUp.runOnce();
    }
    var gateway = new GatewayClient(settings, listener, network);
    try {
      gateway.awaitLogon(settings.logonTimeout());
      if (!settings.isPublisher()) {
        ClientWarmUp.awaitCompilation(settings.warmUpTime());
      }
      return gateway;
    } catch (GatewayException | InterruptedException e) {
      gateway.close();
      throw e;
    }
  }

  /**
   * Stamps an order and queues it. Exactly one outcome follows, unless the client stops first.
   *
   * @return the order's gateway sequence number, or {@link #BACKPRESSURE}
   * @throws GatewayException if the client is closed, fenced or rejected
   * @throws IllegalArgumentException if the payload exceeds {@link Limits#MAX_PAYLOAD_LENGTH}
   */
  public long submit(byte[] payload) throws GatewayException {
    synchronized (submitLock) {
      arrayView.wrap(payload);
      return submit(arrayView, 0, payload.length);
    }
  }

  /** Like {@link #submit(byte[])}, for a part of a buffer. */
  public long submit(DirectBuffer payload, int offset, int length) throws GatewayException {
    return stampAndEnqueue(0, payload, offset, length);
  }

  /**
   * Like {@link #submit(byte[])}, and marks the order as one that only cancels others. It is then
   * accepted from a firm that is suspended with {@code --allow-cancels}. The engine sees the mark,
   * and must enforce it.
   */
  public long submitCancelOnly(byte[] payload) throws GatewayException {
    EmbeddedGatewayClient.checkCancelOnly(isPublisher);
    synchronized (submitLock) {
      arrayView.wrap(payload);
      return stampAndEnqueue(OrderRecord.CANCEL_ONLY_FLAG, arrayView, 0, payload.length);
    }
  }

  private long stampAndEnqueue(int flags, DirectBuffer payload, int offset, int length)
      throws GatewayException {
    synchronized (submitLock) {
      if (!canAcceptOrder(payload, offset, length)) {
        return BACKPRESSURE;
      }
      handoff.beginStamping();
      try {
        return enqueueOrder(clockSource.getTimeNs(), flags, payload, offset, length);
      } finally {
        handoff.endStamping();
        network.wakeup();
      }
    }
  }

  /**
   * Like {@link #submit(byte[])}, with a stamp that the caller has just read from the clock source.
   * If a frame leaves between that reading and this call, the order can be moved later or refused.
   */
  public long submit(long stampNs, DirectBuffer payload, int offset, int length)
      throws GatewayException {
    synchronized (submitLock) {
      if (!canAcceptOrder(payload, offset, length)) {
        return BACKPRESSURE;
      }
      long gatewaySequence = enqueueOrder(stampNs, 0, payload, offset, length);
      network.wakeup();
      return gatewaySequence;
    }
  }

  /**
   * Like {@link #submit(byte[])}, but the client's thread stamps the order when it sends its next
   * punctual frame, or else after 100 ms. A stall of this host then delays the order instead of
   * getting it refused. For orders whose time does not matter, such as those of a file. A stamped
   * order behind it waits too, and can be refused.
   */
  public long submitUnstamped(byte[] payload) throws GatewayException {
    return submitUnstamped(payload, false);
  }

  /** Like {@link #submitUnstamped(byte[])}, with the mark of {@link #submitCancelOnly}. */
  public long submitUnstamped(byte[] payload, boolean isCancelOnly) throws GatewayException {
    EmbeddedGatewayClient.checkCancelOnly(isPublisher && isCancelOnly);
    synchronized (submitLock) {
      arrayView.wrap(payload);
      if (!canAcceptOrder(arrayView, 0, payload.length)) {
        return BACKPRESSURE;
      }
      long gatewaySequence =
          enqueueOrder(
              NO_STAMP,
              isCancelOnly ? OrderRecord.CANCEL_ONLY_FLAG : 0,
              arrayView,
              0,
              payload.length);
      network.wakeup();
      return gatewaySequence;
    }
  }

  /**
   * Like {@link #submit(byte[])}, for a publisher's result with a topic or a recipient. It is
   * refused as {@code UNKNOWN_RECIPIENT} if no firm has the recipient's name.
   *
   * @throws IllegalStateException unless the client is a publisher
   */
  public long submitResult(ResultLabel label, byte[] payload) throws GatewayException {
    synchronized (submitLock) {
      arrayView.wrap(payload);
      return submitResult(label, arrayView, 0, payload.length);
    }
  }

  /** Like {@link #submitResult(ResultLabel, byte[])}, for a part of a buffer. */
  public long submitResult(ResultLabel label, DirectBuffer payload, int offset, int length)
      throws GatewayException {
    EmbeddedGatewayClient.checkResult(isPublisher, length);
    synchronized (submitLock) {
      if (!canAcceptOrder(payload, offset, length)) {
        return BACKPRESSURE;
      }
      int bodyLength = label.writeBody(resultBody, payload, offset, length);
      long gatewaySequence =
          enqueueOrder(clockSource.getTimeNs(), label.getFlags(), resultBody, 0, bodyLength);
      network.wakeup();
      return gatewaySequence;
    }
  }

  /**
   * Waits until the listener has received the outcome of every order submitted so far, including
   * those of an earlier process of this gateway. Must not be called from the listener.
   *
   * @throws GatewayException if the client stops first
   */
  public void awaitOutcomes(Duration timeout)
      throws GatewayException, InterruptedException, TimeoutException {
    long endSequence = getNextGatewaySequence();
    if (!waitUntil(() -> nextOutcomeSequence >= endSequence, timeout)) {
      throw new TimeoutException(
          "%d orders have no outcome after %d ms; the client is %s: %s"
              .formatted(
                  endSequence - nextOutcomeSequence, timeout.toMillis(), state, stateReason));
    }
  }

  /** Returns the gateway sequence number of the next submitted order. */
  public long getNextGatewaySequence() {
    synchronized (submitLock) {
      return nextSequence;
    }
  }

  /** Returns the identifier of the history that sequence numbers refer to. A restore changes it. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns the latest proof of what the service has committed, or an empty string; also after
   * {@link #close}. Pass it to {@link GatewaySettings#withReceipt} in the next process, whose logon
   * then reveals a rollback of the service's disks.
   */
  public String getReceipt() {
    return client.getReceipt();
  }

  public GatewayState getState() {
    return state;
  }

  /**
   * Disconnects and ends the thread, without waiting for outcomes. The gateway's next client
   * receives those that are outstanding.
   */
  @Override
  public void close() {
    // The loop does not wait for its thread if the caller is the listener or is interrupted.
    client.requestClose();
    loop.close();
  }

  private void awaitLogon(Duration timeout) throws GatewayException, InterruptedException {
    if (!waitUntil(() -> supplierCallCount.get() >= WARM_UP_SUPPLIER_CALL_COUNT, timeout)) {
      throw new GatewayException("no logon within " + timeout.toMillis() + " ms; " + stateReason);
    }
  }

  /**
   * Polls instead of being notified, because Linux may run a woken thread on the CPU of the thread
   * that woke it, which would then miss its frames.
   */
  private boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws GatewayException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      // After a request to close, the listener may still be processing the last outcome. The
      // client's thread publishes its progress before a final state.
      if (state.isFinal()) {
        if (condition.getAsBoolean()) {
          return true;
        }
        checkRunning();
      }
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0) {
        return false;
      }
      LockSupport.parkNanos(Math.min(remainingNs, POLL_INTERVAL_NS));
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    return true;
  }

  private void checkRunning() throws GatewayException {
    if (state.isFinal()) {
      throw new GatewayException(
          "the client is " + state + ": " + stateReason,
          state == GatewayState.OCCUPIED,
          client.getAdvertisedIngresses());
    }
    if (client.isCloseRequested()) {
      throw new GatewayException("the client is CLOSED: closed by the application");
    }
  }

  /** The caller holds {@code submitLock}. */
  private boolean canAcceptOrder(DirectBuffer payload, int offset, int length)
      throws GatewayException {
    EmbeddedGatewayClient.checkPayloadLength(length);
    payload.boundsCheck(offset, length);
    checkRunning();
    return handoff.getOfferedLength() < maxOfferedLength && nextSequence < sequenceLimit;
  }

  /** The caller holds {@code submitLock}. */
  private long enqueueOrder(long stampNs, int flags, DirectBuffer payload, int offset, int length) {
    return handoff.offerOrder(stampNs, flags, payload, offset, length)
        ? nextSequence++
        : BACKPRESSURE;
  }

  private void transferStampedOrders() {
    handoff.awaitStampedOrder();
    handoff.transferOrders();
    supplierCallCount.incrementAndGet();
  }

  private boolean transferOrder(
      long stampNs, int flags, DirectBuffer payload, int offset, int length) {
    if (stampNs != NO_STAMP) {
      return client.submitRecord(stampNs, flags, payload, offset, length) >= 0;
    }
    isStampDue =
        isStampDue
            || stampScheduler.checkStampDue(
                client.getState() == GatewayState.LOGGED_ON,
                client.getNextDeadlineNs(),
                network.getClock().nanoTime());
    return isStampDue
        && client.submitRecord(clockSource.getTimeNs(), flags, payload, offset, length) >= 0;
  }

  /** Runs the embedded client, and publishes its progress to the application's threads. */
  private final class Driver implements ScheduledAgent, GatewayListener {
    private final GatewayListener listener;
    private final SendLimit sendLimit = new SendLimit();
    private long sentLength;

    /** The last order for which the listener has returned normally. */
    private long deliveredSequence;

    Driver(GatewayListener listener) {
      this.listener = listener;
    }

    @Override
    public int doWork() {
      int workCount = handoff.transferOrders() + sendDueFrame();
      isStampDue = false;
      updateLimit();
      nextOutcomeSequence = client.getNextGatewaySequence() - client.getOutstandingCount();
      if (state == GatewayState.CONNECTING) {
        stateReason = client.getLastFailure();
      }
      return workCount;
    }

    @Override
    public long getIdleTimeoutNs() {
      return client.getNextDeadlineNs() - network.getClock().nanoTime();
    }

    @Override
    public String roleName() {
      return client.roleName();
    }

    @Override
    public void onClose() {
      isStampDue = true; // The last frame must carry the unstamped orders.
      client.close();
    }

    private int sendDueFrame() {
      long dueNs = client.getNextDeadlineNs();
      int workCount = client.doWork();
      if (workCount > 0 && !client.hasUnsentOrders()) {
        long delayNs = network.getClock().nanoTime() - dueNs;
        long transferredLength = handoff.getTransferredLength();
        sendLimit.recordFrame(
            (int) (transferredLength - sentLength), delayNs, client.getLingerNs());
        sentLength = transferredLength;
      }
      return workCount;
    }

    /** Results have no window, and the market waits for a gateway that moves. */
    private void updateLimit() {
      boolean isLimited = !isPublisher && state == GatewayState.LOGGED_ON;
      long sendableLength = isLimited ? sentLength + sendLimit.getMaxLength() : Long.MAX_VALUE;
      long maxLength = client.hasBufferOverflowed() ? 0 : sendableLength;
      if (maxOfferedLength != maxLength) {
        maxOfferedLength = maxLength;
      }
      if (sequenceLimit != client.getSequenceLimit()) {
        sequenceLimit = client.getSequenceLimit();
      }
    }

    void onError(Throwable error) {
      onStateChanged(GatewayState.CLOSED, "the client's thread failed: " + error);
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      listener.onAcknowledged(gatewaySequence, sequence, declaredBoundNs);
      deliveredSequence = gatewaySequence;
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      listener.onRefused(gatewaySequence, reason);
      deliveredSequence = gatewaySequence;
    }

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      synchronized (submitLock) {
        nextSequence = nextGatewaySequence;
      }
      epoch = client.getEpoch();
      listener.onLoggedOn(nextGatewaySequence);
    }

    @Override
    public void onOutcomesExpired(long firstGatewaySequence, long endGatewaySequence) {
      listener.onOutcomesExpired(firstGatewaySequence, endGatewaySequence);
    }

    @Override
    public boolean isReadyForStoredOutcomes() {
      return listener.isReadyForStoredOutcomes();
    }

    @Override
    public void onClockStatus(ClockStatus status) {
      listener.onClockStatus(status);
    }

    @Override
    public long getConfirmationLimit() {
      return listener.getConfirmationLimit();
    }

    @Override
    public void onStateChanged(GatewayState newState, String reason) {
      if (state.isFinal()) {
        return;
      }
      if (deliveredSequence >= nextOutcomeSequence) {
        nextOutcomeSequence = deliveredSequence + 1;
      }
      stateReason = reason;
      state = newState;
      updateLimit();
      listener.onStateChanged(newState, reason);
    }
  }
}
