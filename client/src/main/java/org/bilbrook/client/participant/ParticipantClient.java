package org.bilbrook.client.participant;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentTerminationException;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.TimeoutClock;
import org.jspecify.annotations.Nullable;

/**
 * Receives every batch exactly once and in order, each marked on time or late. It moves to another
 * relay and replays what it missed without help from the application.
 *
 * <p>{@link #start} runs the client on its own thread; its getters and {@link #close} are then
 * thread-safe. A client from the constructor is embedded: the caller polls the network and calls
 * {@link #doWork} and every other method on that one thread, for any number of clients.
 */
public final class ParticipantClient implements Agent, AutoCloseable {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_LOGON_TIMEOUT_FACTOR = 8;
  private static final int FIRST_LOGON_TIMEOUT_FACTOR = 5;

  /** A client away from its preferred relay tries to return after one to two of these. */
  private static final long RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  /** A client of a degraded relay tries another after one to two of these. */
  private static final long MOVE_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After a failed move, a client stays for this long on a degraded relay that sends batches. */
  private static final long FAILED_MOVE_BACKOFF_NS = TimeUnit.SECONDS.toNanos(30);

  /** An own thread polls instead of blocking when a held batch is due within this time. */
  private static final long POLLING_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The relay applies the same limit to the time at which it sends a key. */
  private static final long MAX_LIVE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Credentials credentials;
  private final ParticipantSettings settings;
  private final Network network;
  private final FeedListener listener;
  private final RelayList relays;
  private final Events events = new Events();
  private final RelaySession.Context context;
  private final TimeoutClock stallClock;

  private volatile @Nullable EventLoop eventLoop;
  private volatile FeedState state = FeedState.CONNECTING;
  private volatile long nextSequence;
  private volatile long nextBatchNumber;
  private volatile Endpoint relay;
  private volatile boolean isStopped;

  /** The relay of the last logon. */
  private Endpoint lastRelay;

  /** The state by the relay's flags alone. It decides moves, which cannot help a slow listener. */
  private FeedState relayState = FeedState.CONNECTING;

  /**
   * The remaining lag that the {@code LIVE} callback has caused. If it counted, a slow callback
   * would end the state {@code LIVE} each time.
   */
  private long callbackLagNs;

  private @Nullable RelaySession session;
  private @Nullable RelaySession candidate;

  /**
   * An attempt that has timed out, and continues while other relays are tried. Its relay may be
   * busy with the logons of a failed one, and a new handshake would wait behind them all again.
   */
  private @Nullable RelaySession overdueSession;

  /** Whether a full worker has just rejected the candidate, and its host has an untried worker. */
  private boolean hasUntriedCandidateWorker;

  private @Nullable RelayMove move;
  private long earliestMoveTimeNs;
  private long lastCloseTimeNs;
  private long lastBatchTimeNs;
  private long holdEndTimeNs;
  private long nextDeadlineNs;
  private int failureCount;
  private boolean hasLoggedOn;
  private boolean isUndoingMove;
  private boolean isStalled = true;
  private String lastCloseReason = "no reply";

  /**
   * Creates an embedded client, which connects in its first {@link #doWork}.
   *
   * @param network also supplies the monotonic clock; the client does not close it
   * @param decryptor shared by the clients of one thread
   */
  public ParticipantClient(
      Credentials credentials,
      ParticipantSettings settings,
      Network network,
      BatchDecryptor decryptor,
      FeedListener listener) {
    if (credentials.relays().isEmpty()) {
      throw new IllegalArgumentException(
          "the credentials of firm " + credentials.firm() + " list no relay");
    }
    this.credentials = credentials;
    this.settings = settings;
    this.network = network;
    this.listener = listener;
    relays = new RelayList(credentials.relays());
    relay = relays.getPreferred();
    lastRelay = relay;
    nextSequence = settings.startSequence();
    context =
        new RelaySession.Context(
            network,
            credentials,
            credentials.createTlsMaterial(),
            settings,
            decryptor,
            new FeedHistory(settings, decryptor),
            events);
    nextDeadlineNs = network.getClock().nanoTime();
    stallClock = new TimeoutClock(nextDeadlineNs);
    earliestMoveTimeNs = nextDeadlineNs;
    holdEndTimeNs = nextDeadlineNs;
    lastCloseTimeNs = nextDeadlineNs;
    lastBatchTimeNs = nextDeadlineNs;
  }

  /** Starts a client on its own thread, on which {@code listener} is called. */
  public static ParticipantClient start(
      Credentials credentials, ParticipantSettings settings, FeedListener listener) {
    return start(credentials, settings, listener, new NioNetwork());
  }

  /** Starts a client on its own thread, which polls {@code network} and closes it at the end. */
  public static ParticipantClient start(
      Credentials credentials,
      ParticipantSettings settings,
      FeedListener listener,
      Network network) {
    var decryptor = new BatchDecryptor();
    ParticipantClient client;
    try {
      client = new ParticipantClient(credentials, settings, network, decryptor, listener);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    client.eventLoop =
        EventLoop.start(
            client.roleName(), network, IdlePolicy.EVENT_DRIVEN, client::failWith, List.of(client));
    return client;
  }

  public FeedState getState() {
    return state;
  }

  /** Returns the sequence number from which a new client would continue this one's feed. */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the first batch that the listener has not processed, or 0 before the stream starts. */
  public long getNextBatchNumber() {
    return nextBatchNumber;
  }

  /** Returns the name of the relay in use, or of the one being tried. */
  public String getRelayName() {
    return relay.node();
  }

  /** Returns the time on the network's clock before which {@link #doWork} has nothing to do. */
  public long getNextDeadlineNs() {
    return nextDeadlineNs;
  }

  @Override
  public int doWork() {
    if (state == FeedState.CLOSED && eventLoop != null) {
      throw new AgentTerminationException();
    }
    long nowNs = network.getClock().nanoTime();
    int workCount = doWork(nowNs);
    boolean isHolding = holdEndTimeNs - nowNs > 0 && holdEndTimeNs - nowNs < POLLING_LEAD_NS;
    return workCount + (isHolding && eventLoop != null ? 1 : 0);
  }

  /** Runs the timers, given a recent reading of the network's clock. */
  public int doWork(long nowNs) {
    if (nowNs - nextDeadlineNs < 0 || state == FeedState.CLOSED) {
      return 0;
    }
    long connectTimeoutNs = settings.connectTimeout().toNanos();
    if (isStalled && connectTimeoutNs > 0 && stallClock.checkExpiry(nowNs, connectTimeoutNs)) {
      events.onError(createTimeoutError());
      return 1;
    }
    long batchNumber = context.history().getNextBatchNumber();
    RelaySession active = session == null ? resumeOrOpenSession() : session;
    session = active;
    nextDeadlineNs = nowNs + RETURN_DELAY_NS;
    advanceDeadline(nowNs + Math.min(active.runTimers(nowNs), runCandidate(active, nowNs)));
    return (int) (context.history().getNextBatchNumber() - batchNumber);
  }

  @Override
  public String roleName() {
    return "participant-" + credentials.firm();
  }

  @Override
  public void onClose() {
    closeFeed("closed by the application");
  }

  /** Ends the feed. No batch is delivered after this call returns. */
  @Override
  public void close() {
    EventLoop loop = eventLoop;
    isStopped = true;
    if (loop == null) {
      onClose();
    } else {
      loop.close();
    }
  }

  private void advanceDeadline(long timeNs) {
    nextDeadlineNs = timeNs - nextDeadlineNs < 0 ? timeNs : nextDeadlineNs;
  }

  /**
   * Leaves a degraded relay, and otherwise returns to the preferred one, which keeps the audience
   * evenly spread. Returns the time until it must run again.
   */
  private long runCandidate(RelaySession active, long nowNs) {
    reviewMove(nowNs);
    boolean isRetryImmediate = hasUntriedCandidateWorker;
    hasUntriedCandidateWorker = false;
    if (candidate == null && active.isLoggedOn() && !isStopped) {
      // Firms move at different times, so that their handshakes do not coincide.
      double delayFactor =
          1 + Math.floorMod(Hashing.hash(credentials.firm().hashCode()), 1000) / 1000.0;
      double elapsedNs = (nowNs - lastCloseTimeNs) / delayFactor;
      boolean isMoveAllowed =
          nowNs - earliestMoveTimeNs >= 0
              || nowNs - lastBatchTimeNs > settings.idleTimeout().toNanos();
      if (move != null && hasMoveFailed()) {
        // The active session continues until the origin has proved that it supplies the feed.
        candidate = openSession(move.getOrigin(), true);
        isUndoingMove = true;
        move = null;
      } else if (active.isDegraded()
          && (isRetryImmediate || elapsedNs > MOVE_RETRY_DELAY_NS)
          && isMoveAllowed) {
        Endpoint backup = relays.selectBackup(relay);
        candidate = backup.node().equals(relay.node()) ? null : openSession(backup, true);
        move = new RelayMove(move == null ? relay : move.getOrigin(), nowNs);
      } else if (!relay.equals(relays.getPreferred()) && elapsedNs > RETURN_DELAY_NS) {
        candidate = openSession(relays.getPreferred(), true);
      }
    }
    if (candidate != null
        && isUndoingMove
        && (relayState == FeedState.LIVE || (isStalled && active.isDegraded()))) {
      candidate.close("the move is no longer the cause of a lag");
    } else if (candidate != null && candidate.isLeaderLost()) {
      candidate.close("the relay has no leader");
    } else if (candidate != null
        && !isUndoingMove
        && candidate.isDegraded()
        && !active.isLeaderLost()) {
      candidate.close("the relay is slow");
    }
    return candidate == null ? RETURN_DELAY_NS : candidate.runTimers(nowNs);
  }

  private boolean hasMoveFailed() {
    return move != null && move.hasFailed() && relayState == FeedState.REPLAYING;
  }

  /** Ends a move that has succeeded, or whose candidate session already delays the feed. */
  private void reviewMove(long nowNs) {
    if (move != null && relayState == FeedState.LIVE && move.hasTrialEnded(nowNs)) {
      move = null;
    } else if (move != null && hasMoveFailed() && relay.equals(move.getOrigin())) {
      move = null;
      earliestMoveTimeNs = nowNs + FAILED_MOVE_BACKOFF_NS;
      closeCandidate("the feed fell further behind during the move from " + relay.node());
    }
  }

  private void closeCandidate(String reason) {
    if (candidate != null) {
      candidate.close(reason);
      candidate = null;
      isUndoingMove = false;
    }
  }

  private RelaySession resumeOrOpenSession() {
    RelaySession overdue = overdueSession;
    if (overdue == null || !overdue.getRelay().node().equals(relay.node())) {
      return openSession(relay, false);
    }
    overdueSession = null;
    relay = overdue.getRelay();
    overdue.restartTimeout();
    return overdue;
  }

  private void closeOverdueSession(String reason) {
    if (overdueSession != null) {
      overdueSession.close(reason);
      overdueSession = null;
    }
  }

  private RelaySession openSession(Endpoint endpoint, boolean isCandidate) {
    // A timeout that grows lets a logon finish while many clients compete for a relay's CPU.
    int timeoutFactor = Math.min(MAX_LOGON_TIMEOUT_FACTOR, Math.max(1, failureCount - 1));
    // Before its first logon a client has no feed to lose. Leaving a relay that is merely busy with
    // logons would unbalance the relays until the client returns.
    if (!hasLoggedOn) {
      timeoutFactor = Math.max(timeoutFactor, FIRST_LOGON_TIMEOUT_FACTOR);
    }
    long timeoutNs = timeoutFactor * settings.idleTimeout().toNanos();
    // A backup gets half of connectTimeout, while the first attempt continues as overdueSession.
    // A silent candidate likewise leaves time for the next one.
    if (!hasLoggedOn && !settings.connectTimeout().isZero()) {
      timeoutNs = Math.min(timeoutNs, settings.connectTimeout().toNanos() / 2);
    }
    return new RelaySession(context, endpoint, timeoutNs, isCandidate);
  }

  private boolean isLoggedOn() {
    return session != null && session.isLoggedOn();
  }

  private boolean isLeaderLost() {
    return session != null && session.isLeaderLost();
  }

  private void setState(FeedState newState, String reason) {
    if (state != newState && state != FeedState.CLOSED) {
      state = newState;
      try {
        listener.onStateChanged(newState, reason);
      } catch (Throwable e) {
        if (state == FeedState.CLOSED) {
          throw e;
        }
        handleListenerFailure(e);
      }
    }
  }

  private void closeFeed(String reason) {
    isStopped = true;
    closeCandidate(reason);
    closeOverdueSession(reason);
    if (session != null) {
      session.close(reason);
    }
    setState(FeedState.CLOSED, reason);
  }

  private void failWith(Throwable cause) {
    var error = new FeedException(FeedException.Reason.LISTENER_FAILED, cause.toString());
    error.initCause(cause);
    events.onError(error);
  }

  /** An {@link Error} may concern the whole thread, so it also propagates. */
  private void handleListenerFailure(Throwable cause) {
    failWith(cause);
    if (cause instanceof Error error) {
      throw error;
    }
  }

  /** Starts the connect timeout, unless it is running. */
  private void recordStall() {
    if (!isStalled) {
      isStalled = true;
      stallClock.restartAt(network.getClock().nanoTime());
    }
  }

  private FeedException createTimeoutError() {
    long timeoutMs = settings.connectTimeout().toMillis();
    String lastError =
        relayState == FeedState.REPLAYING || isLeaderLost()
            ? getRelayName() + ": the relay has no leader, or cannot read the next batch"
            : lastCloseReason;
    String problem =
        hasLoggedOn || isLoggedOn() ? "no relay supplied the feed" : "no relay accepted a logon";
    return new FeedException(
        FeedException.Reason.TIMEOUT,
        problem + " within " + timeoutMs + " ms; last error: " + lastError);
  }

  private final class Events implements RelaySession.Observer {
    @Override
    public void onLocated(long startSequence) {
      nextSequence = startSequence;
    }

    @Override
    public void onBatch(Delivery delivery) {
      if (isStopped) {
        return;
      }
      if (move != null
          && (!relay.equals(move.getOrigin()) || (candidate != null && candidate.isLoggedOn()))) {
        move.recordLag(delivery.getDeliveryTimeNs() - delivery.getBatch().getBaseTimeNs());
      }
      lastBatchTimeNs = delivery.getDeliveryTimeNs();
      try {
        listener.onBatch(delivery);
        nextSequence = context.history().getNextSequence();
      } catch (Throwable e) {
        handleListenerFailure(e);
      }
    }

    @Override
    public void onStallChanged(RelaySession source, boolean isSourceStalled) {
      if (!source.equals(session)) {
        return;
      }
      if (isSourceStalled) {
        recordStall();
      } else {
        isStalled = false;
      }
    }

    @Override
    public void onError(FeedException error) {
      if (state != FeedState.CLOSED) {
        try {
          closeFeed(String.valueOf(error.getMessage()));
        } finally {
          listener.onError(error);
        }
      }
    }

    /**
     * A candidate's relay may be out of date. If it is right, the active relay follows, unless that
     * has no leader from which to learn of a changed history.
     */
    @Override
    public void onRejected(RelaySession rejected, FeedException error) {
      if (!rejected.equals(candidate)
          || (error.getReason() == FeedException.Reason.HISTORY_CHANGED
              && isLeaderLost()
              && !rejected.isLeaderLost())) {
        onError(error);
      }
    }

    @Override
    public void onLogonTimeout(RelaySession source, String reason) {
      long maxAgeNs = FIRST_LOGON_TIMEOUT_FACTOR * settings.idleTimeout().toNanos();
      if (source.equals(session) && overdueSession == null && source.getAgeNs() < maxAgeNs) {
        overdueSession = source;
        endActiveSession(source, reason, false);
      } else {
        source.close(reason);
      }
    }

    @Override
    public void onLogon(RelaySession source, String endpoints) {
      if (source.equals(overdueSession)) {
        overdueSession = session;
        session = source;
        relay = source.getRelay();
      }
      closeOverdueSession("logged on at " + getRelayName());
      relays.addDiscovered(endpoints);
      advanceDeadline(network.getClock().nanoTime());
    }

    @Override
    public void onHold(long timeNs) {
      holdEndTimeNs = timeNs;
      advanceDeadline(timeNs);
    }

    @Override
    public void onStreaming(RelaySession streaming, boolean isReplaying, long lagNs) {
      if (session != null && streaming.equals(candidate)) {
        if (isReplaying && relayState == FeedState.LIVE && !session.isDegraded()) {
          streaming.close("the relay is behind " + getRelayName());
          return;
        }
        session.close("moved to " + streaming.getRelay().node());
        session = streaming;
        candidate = null;
        relay = streaming.getRelay();
        lastCloseTimeNs = network.getClock().nanoTime();
        move =
            move == null || relay.equals(move.getOrigin())
                ? null
                : new RelayMove(move.getOrigin(), lastCloseTimeNs);
        if (isUndoingMove) {
          isUndoingMove = false;
          earliestMoveTimeNs = lastCloseTimeNs + FAILED_MOVE_BACKOFF_NS;
        }
      }
      if (!isStopped) {
        nextBatchNumber = context.history().getNextBatchNumber();
      }
      if (!streaming.equals(session)) {
        return;
      }
      relayState = isReplaying ? FeedState.REPLAYING : FeedState.LIVE;
      if (state != FeedState.LIVE) {
        callbackLagNs = 0;
      } else if (lagNs != RelayClock.UNKNOWN_LAG) {
        callbackLagNs = Math.min(callbackLagNs, lagNs);
      }
      FeedState newState =
          lagNs - callbackLagNs > MAX_LIVE_LAG_NS ? FeedState.REPLAYING : relayState;
      if (newState != state) {
        long startTimeNs = network.getClock().nanoTime();
        setState(
            newState,
            (newState == FeedState.LIVE ? "live on " : "replaying from ") + getRelayName());
        // The factor 2 is hysteresis: after a backlog, lagNs is just below MAX_LIVE_LAG_NS.
        callbackLagNs = 2 * (network.getClock().nanoTime() - startTimeNs);
      }
    }

    @Override
    public void onSessionClosed(RelaySession closed, String reason) {
      boolean hasUntriedWorker =
          closed.isWorkerFull() && relays.recordFullWorker(closed.getRelay());
      if (closed.equals(session)) {
        endActiveSession(closed, reason, hasUntriedWorker);
      } else if (closed.equals(candidate)) {
        closeCandidate(reason);
        lastCloseTimeNs = network.getClock().nanoTime();
        if (hasUntriedWorker) {
          hasUntriedCandidateWorker = true;
          advanceDeadline(lastCloseTimeNs);
        }
      } else if (closed.equals(overdueSession)) {
        overdueSession = null;
      }
    }

    private void endActiveSession(RelaySession ended, String reason, boolean hasUntriedWorker) {
      closeCandidate(reason);
      lastCloseTimeNs = network.getClock().nanoTime();
      session = null;
      move = null;
      lastCloseReason = getRelayName() + ": " + reason;
      recordStall();
      if (hasUntriedWorker
          && state == FeedState.CONNECTING
          && !relay.node().equals(lastRelay.node())) {
        // A backup's workers count as one attempt, since the last relay may cost a timeout.
        relay = relays.selectBackup(lastRelay);
        nextDeadlineNs = lastCloseTimeNs;
      } else if (hasUntriedWorker && state == FeedState.CONNECTING && relay.equals(lastRelay)) {
        // So do the last relay's workers, since a backup may cost a timeout.
        lastRelay = relays.selectWorker(lastRelay);
        relay = lastRelay;
        nextDeadlineNs = lastCloseTimeNs;
      } else {
        selectNextRelay(ended);
      }
      relayState = FeedState.CONNECTING;
      setState(FeedState.CONNECTING, lastCloseReason);
    }

    /**
     * Every second attempt goes to the last relay, since the fault may be this client's own. So
     * does the first, unless that relay fell silent or ended the session.
     */
    private void selectNextRelay(RelaySession closed) {
      failureCount = state == FeedState.CONNECTING ? failureCount + 1 : 0;
      if (failureCount == 0) {
        hasLoggedOn = true;
        lastRelay = relay;
      }
      boolean isLastRelayNext =
          failureCount == 0 ? !closed.isRelayAtFault() : !relay.equals(lastRelay);
      if (closed.isWorkerFull() && relay.equals(lastRelay)) {
        lastRelay = relays.selectWorker(lastRelay);
      }
      relay = isLastRelayNext ? lastRelay : relays.selectBackup(lastRelay);
      boolean hasTriedBoth = failureCount > 0 && failureCount % 2 == 0;
      nextDeadlineNs = lastCloseTimeNs + (hasTriedBoth ? RETRY_DELAY_NS : 0);
    }
  }
}
