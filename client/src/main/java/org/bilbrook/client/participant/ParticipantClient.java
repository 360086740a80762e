package org.bilbrook.client.participant;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentTerminationException;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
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

  /** An own thread polls instead of blocking when a held batch is due within this time. */
  private static final long POLLING_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Credentials credentials;
  private final ParticipantSettings settings;
  private final Network network;
  private final FeedListener listener;
  private final TlsMaterial tlsMaterial;
  private final Events events = new Events();
  private final FeedAssembler assembler;

  private volatile @Nullable EventLoop eventLoop;
  private volatile FeedState state = FeedState.CONNECTING;
  private volatile long nextSequence;
  private volatile int relayIndex;
  private @Nullable RelaySession session;
  private @Nullable RelaySession standby;
  private long returnTimeNs;
  private long nextDeadlineNs;
  private long disconnectTimeNs;
  private int failureCount;
  private boolean hasLoggedOn;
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
    tlsMaterial = credentials.createTlsMaterial();
    nextSequence = settings.startSequence();
    assembler = new FeedAssembler(nextSequence, decryptor, network.getClock(), events);
    nextDeadlineNs = network.getClock().nanoTime();
    disconnectTimeNs = nextDeadlineNs;
  }

  /** Starts a client on its own thread, on which {@code listener} is called. */
  public static ParticipantClient start(
      Credentials credentials, ParticipantSettings settings, FeedListener listener) {
    var decryptor = new BatchDecryptor(0);
    var network = new NioNetwork();
    ParticipantClient client;
    try {
      client = new ParticipantClient(credentials, settings, network, decryptor, listener);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    client.eventLoop =
        EventLoop.start(
            client.roleName(), network, IdlePolicy.LOW_LATENCY, client::failWith, List.of(client));
    return client;
  }

  public FeedState getState() {
    return state;
  }

  /** Returns the sequence number from which a new client would continue this one's feed. */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the name of the relay in use, or of the one being tried. */
  public String getRelayName() {
    return credentials.relays().get(relayIndex).node();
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
    boolean isHolding = assembler.getWaitNs(nowNs, POLLING_LEAD_NS) < POLLING_LEAD_NS;
    return workCount + (isHolding && eventLoop != null ? 1 : 0);
  }

  /** Runs the timers, given a recent reading of the network's clock. */
  public int doWork(long nowNs) {
    if (nowNs - nextDeadlineNs < 0 || state == FeedState.CLOSED) {
      return 0;
    }
    int workCount = assembler.deliverLiveBatches();
    // The timers wait for the next call, since other clients on this thread may hold the same
    // batch.
    if (workCount > 0 || state == FeedState.CLOSED) {
      return workCount;
    }
    long connectTimeoutNs = settings.connectTimeout().toNanos();
    if (!isLoggedOn() && connectTimeoutNs > 0 && nowNs - disconnectTimeNs > connectTimeoutNs) {
      events.onError(
          new FeedException(
              FeedException.Reason.TIMEOUT,
              "no relay accepted a logon within %d ms; last error: %s"
                  .formatted(settings.connectTimeout().toMillis(), lastCloseReason)));
      return 1;
    }
    if (session == null) {
      session = openSession(relayIndex, false);
      workCount++;
    }
    long waitNs = Math.min(session.runTimers(nowNs), returnToPreferredRelay(nowNs));
    nextDeadlineNs = nowNs + assembler.getWaitNs(nowNs, waitNs);
    updateState();
    return workCount;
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
    assembler.stopFeed();
    if (loop == null) {
      onClose();
    } else {
      loop.close();
    }
  }

  /**
   * Keeps the audience evenly spread after a relay has restarted, since the fullest worker sets
   * everyone's spread. Returns the time until it must run again.
   */
  private long returnToPreferredRelay(long nowNs) {
    if (standby == null && relayIndex != 0 && state == FeedState.LIVE && nowNs - returnTimeNs > 0) {
      standby = openSession(0, true);
    }
    return standby == null ? RETURN_DELAY_NS : standby.runTimers(nowNs);
  }

  private void closeStandby(String reason) {
    if (standby != null) {
      standby.close(reason);
      standby = null;
    }
  }

  private RelaySession openSession(int index, boolean isStandby) {
    Endpoint relay = credentials.relays().get(index);
    // A timeout that grows lets a logon finish while many clients compete for a relay's CPU.
    int timeoutFactor = Math.min(MAX_LOGON_TIMEOUT_FACTOR, Math.max(1, failureCount - 1));
    // Before its first logon a client has no feed to lose. Leaving a relay that is merely busy with
    // logons would unbalance the relays until the client returns.
    if (!hasLoggedOn) {
      timeoutFactor = Math.max(timeoutFactor, FIRST_LOGON_TIMEOUT_FACTOR);
    }
    return new RelaySession(
        network,
        credentials,
        settings,
        relay,
        Security.forClient(tlsMaterial, relay.node()),
        timeoutFactor * settings.idleTimeout().toNanos(),
        assembler,
        isStandby,
        events);
  }

  private boolean isLoggedOn() {
    return session != null && session.isLoggedOn();
  }

  private void updateState() {
    if (isLoggedOn() && assembler.hasWatermark()) {
      boolean isReplaying = assembler.isReplayNeeded();
      FeedState newState = isReplaying ? FeedState.REPLAYING : FeedState.LIVE;
      if (newState != state) {
        setState(newState, (isReplaying ? "replaying from " : "live on ") + getRelayName());
      }
    }
  }

  private void setState(FeedState newState, String reason) {
    if (state != newState && state != FeedState.CLOSED) {
      state = newState;
      listener.onStateChanged(newState, reason);
    }
  }

  private void closeFeed(String reason) {
    assembler.stopFeed();
    closeStandby(reason);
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

  private final class Events implements FeedAssembler.Sink, RelaySession.Observer {
    @Override
    public void onBatch(Delivery delivery) {
      try {
        listener.onBatch(delivery);
        nextSequence = assembler.getNextSequence();
      } catch (RuntimeException e) {
        failWith(e);
      }
    }

    @Override
    public void onError(FeedException error) {
      if (state != FeedState.CLOSED) {
        closeFeed(String.valueOf(error.getMessage()));
        listener.onError(error);
      }
    }

    @Override
    public void onRejected(Status status, String reason) {
      if (status == Status.UNAUTHORIZED) {
        onError(new FeedException(FeedException.Reason.UNAUTHORIZED, reason));
      } else if (status == Status.UNSUPPORTED_VERSION) {
        onError(new FeedException(FeedException.Reason.UNSUPPORTED_VERSION, reason));
      }
    }

    @Override
    public void onActivity(long nowNs) {
      boolean isUrgent = state != FeedState.LIVE || assembler.isReplayNeeded();
      nextDeadlineNs = nowNs + (isUrgent ? 0 : assembler.getWaitNs(nowNs, nextDeadlineNs - nowNs));
    }

    @Override
    public void onPromoted() {
      if (session != null) {
        session.close("returned to the preferred relay");
      }
      session = standby;
      standby = null;
      relayIndex = 0;
    }

    @Override
    public void onSessionClosed(RelaySession closed, String reason) {
      boolean wasActive = closed.equals(session);
      if (!wasActive && !closed.equals(standby)) {
        return;
      }
      long nowNs = network.getClock().nanoTime();
      closeStandby(reason);
      // Firms return at different times, so that their handshakes do not coincide.
      long jitterNs =
          Math.floorMod(Hashing.hash(credentials.firm().hashCode()), 1000) * RETURN_DELAY_NS / 1000;
      returnTimeNs = nowNs + RETURN_DELAY_NS + jitterNs;
      if (!wasActive) {
        return;
      }
      assembler.onRelayLost();
      lastCloseReason = getRelayName() + ": " + reason;
      if (isLoggedOn()) {
        disconnectTimeNs = nowNs;
        hasLoggedOn = true;
      }
      failureCount = state == FeedState.CONNECTING ? failureCount + 1 : 0;
      session = null;
      int relayCount = credentials.relays().size();
      relayIndex = (relayIndex + 1) % relayCount;
      boolean hasTriedAll = failureCount > 0 && failureCount % relayCount == 0;
      nextDeadlineNs = nowNs + (hasTriedAll ? RETRY_DELAY_NS : 0);
      setState(FeedState.CONNECTING, lastCloseReason);
    }
  }
}
