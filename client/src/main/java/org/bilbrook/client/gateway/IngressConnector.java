package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway logged on. Besides the active link it keeps a standby link to another node, so
 * that a failover needs no handshake. On request it logs on there while the session continues, and
 * then swaps the links: the old connection becomes the standby. See journal/gateway-handover.md.
 */
final class IngressConnector {

  private static final long SILENCE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

  private static final long CONNECT_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);

  /** A standby handshake starts after one to three times this, so that it delays no logon. */
  private static final long MIN_STANDBY_DELAY_NS = MILLISECONDS.toNanos(300);

  /** Away from its preferred worker, a gateway tries that one as its standby this often. */
  private static final long PREFERRED_RETRY_INTERVAL_NS = MILLISECONDS.toNanos(5000);

  /** A reconnection tries every node after this time, well within a session's lease. */
  private static final long CONCURRENT_DIAL_DELAY_NS = MILLISECONDS.toNanos(250);

  private static final int PREFERRED_INDEX = 0;
  private static final int NO_INDEX = -1;

  /** Receives the events of the active link. */
  interface Listener {
    void onStatus(StatusDecoder message, long receiveTimeNs);

    /** A session starts; it may directly replace the previous one. */
    void onLogonAccepted(LogonAcceptedDecoder message, long receiveTimeNs);

    /** Outcome blocks are in {@code buffer} from {@code offset} to {@code limit}. */
    void onOutcomes(DirectBuffer buffer, int offset, int limit);

    void onStoredOutcomes(
        Connection connection, long firstSequence, DirectBuffer buffer, int offset, int limit);

    void onStreamRequested(long receiveTimeNs);

    /** The next session continues where this one ends, so {@code connection} takes a last frame. */
    void onSessionEnding(Connection connection);

    void onSessionLost(String reason);

    /** The old ingress ended the session before the acceptance of a move had arrived. */
    void onSessionMoving();

    /** The service refused a logon or ended the session, and another attempt cannot succeed. */
    void onRejected(DisconnectCode code, String reason);
  }

  private enum State {
    /** Without a session. A failure leads to the standby link, or else to the dialer. */
    CONNECTING,
    LOGGED_ON,
    /** Logged on and told to leave: logs on as soon as a standby link is ready. */
    MOVING,
    CLOSED
  }

  private final List<Endpoint> endpoints;
  private final boolean hasOneNode;
  private final NanoClock clock;
  private final RandomGenerator random;
  private final Listener listener;
  private final long instanceId;
  private final IngressDialer dialer;
  private final LeaseRenewer renewer;

  private IngressLink active;
  private IngressLink standby;

  /**
   * Tries the preferred worker, and replaces {@link #standby} only once that has accepted it. On
   * the session's node it is no use in a failover, so it stays beside the standby link until a
   * Move.
   */
  private IngressLink candidate;

  private boolean isCandidateStarted;
  private long candidateEndNs;
  private long logonAttempt;
  private long epoch;
  private volatile String receipt;
  private long silenceTimeoutNs;
  private boolean hasLoggedOn;
  private boolean hasLease;
  private State state = State.CONNECTING;
  private long dueNs;
  private String lastFailure = "no connection attempt has ended";

  /** Whether the active link's open logon follows an eviction at {@link #evictionTimeNs}. */
  private boolean isLogonAfterEviction;

  private long evictionTimeNs;

  private boolean isStandbyStarted;
  private long standbyStartNs;

  /** The search for a standby endpoint continues after this index. */
  private int lastStandbyIndex = NO_INDEX;

  IngressConnector(
      GatewaySettings settings, Network network, RandomGenerator random, Listener listener) {
    this.random = random;
    this.listener = listener;
    endpoints = settings.ingresses();
    receipt = settings.receipt();
    hasOneNode = endpoints.stream().map(Endpoint::node).distinct().count() == 1;
    clock = network.getClock();
    instanceId = random.nextLong();
    renewer = new LeaseRenewer(settings, network, instanceId);
    var linkListener = new LinkListener();
    active = new IngressLink(settings, network, linkListener);
    standby = new IngressLink(settings, network, linkListener);
    candidate = new IngressLink(settings, network, linkListener);
    dueNs = clock.nanoTime();
    candidateEndNs = dueNs;
    dialer =
        new IngressDialer(
            endpoints,
            () -> {
              var link = new IngressLink(settings, network, linkListener);
              if (hasLoggedOn) {
                link.shortenTimeouts(silenceTimeoutNs);
              }
              return link;
            },
            this::recordFailure);
    // A first logon has no lease, and waits longer for the preferred worker.
    Duration delay =
        Collections.min(
            List.of(
                settings.logonTimeout().dividedBy(2),
                Duration.ofNanos(IngressLink.COLD_TIMEOUT_NS)));
    dialer.startDialing(active, false, dueNs + delay.toNanos());
  }

  /** Returns the active link's connection, or null. */
  @Nullable Connection getConnection() {
    return active.getConnection();
  }

  /** Returns the time at which {@link #doWork} next has work. */
  long getDueNs() {
    return dueNs;
  }

  String getIngressName() {
    return active.getEndpoint().node();
  }

  long getEpoch() {
    return epoch;
  }

  /** Thread-safe. */
  String getReceipt() {
    return receipt;
  }

  String getLastFailure() {
    return lastFailure;
  }

  String describeIngress() {
    return describeIngress(active.getEndpoint());
  }

  private static String describeIngress(Endpoint endpoint) {
    return "ingress " + endpoint.node() + " at " + endpoint.host() + ":" + endpoint.port();
  }

  /** Connects and checks the timeouts, if due at {@code nowNs}. */
  int doWork(long nowNs) {
    if (nowNs - dueNs < 0 || state == State.CLOSED) {
      return 0;
    }
    // A worker that only hears the leader keeps sending statuses, but completes no logon.
    if (isLogonAfterEviction
        && nowNs - evictionTimeNs > active.getLogonReplyTimeoutNs()
        && hasUsableStandby()) {
      replaceActiveIngress("the evicted worker did not accept the logon");
    }
    dueNs = nowNs + (hasSession() ? SILENCE_CHECK_INTERVAL_NS : CONNECT_CHECK_INTERVAL_NS);
    renewer.renewLease(hasLease && !hasSession(), endpoints, nowNs);
    return (dialer.isDialing() ? dialer.doWork(active.isLogonSent(), nowNs) : active.doWork())
        + (hasLoggedOn ? maintainStandby(nowNs) + maintainCandidate(nowNs) : 0);
  }

  void close() {
    state = State.CLOSED;
    dialer.stopDialing(active, standby);
    active.close();
    standby.close();
    candidate.close();
    renewer.close();
  }

  private boolean hasSession() {
    return state == State.LOGGED_ON || state == State.MOVING;
  }

  private boolean hasUsableStandby() {
    return standby.isLogonSent() || standby.isOnStandby();
  }

  private void replaceActiveIngress(String reason) {
    isLogonAfterEviction = false;
    state = State.CONNECTING;
    recordFailure(active, reason);
    if (hasUsableStandby()) {
      dialer.stopDialing(active, standby);
      swapLinks();
      if (standby.getConnection() == null) {
        postponeStandby();
      } else {
        sendStandby(standby);
      }
      if (active.isOnStandby()) {
        sendLogon(active);
      }
    } else if (dialer.isDialing()) {
      dialer.recordFailure(active);
      IngressLink connected = dialer.findLink(link -> link.getConnection() != null);
      if (connected != null) {
        active = connected;
        sendLogon(active);
      }
    } else {
      dialer.startDialing(active, true, clock.nanoTime() + CONCURRENT_DIAL_DELAY_NS);
    }
  }

  private void recordFailure(IngressLink link, String reason) {
    lastFailure = describeIngress(link.getEndpoint()) + ": " + reason;
  }

  /** Keeps a second connection of the dialer as the standby, which saves its handshake. */
  private void finishDialing() {
    if (!isStandbyStarted) {
      postponeStandby();
      IngressLink spare =
          dialer.findLink(
              link -> link.getConnection() != null && isStandbyCandidate(link.getEndpointIndex()));
      if (spare != null) {
        standby.close();
        standby = spare;
        isStandbyStarted = true;
        sendStandby(spare);
      }
    }
    dialer.stopDialing(active, standby);
  }

  private static void sendStandby(IngressLink link) {
    link.sendStandby(link.getEndpointIndex() == PREFERRED_INDEX);
  }

  private void swapLinks() {
    IngressLink previous = active;
    active = standby;
    standby = previous;
    lastStandbyIndex = NO_INDEX;
    active.shortenTimeouts(silenceTimeoutNs);
  }

  private int maintainStandby(long nowNs) {
    if (standby.pollFailure() != null) {
      postponeStandby();
    }
    if (!isStandbyStarted) {
      if (nowNs - standbyStartNs < 0 || dialer.isDialing()) {
        return 0;
      }
      lastStandbyIndex = findNextStandbyIndex();
      if (lastStandbyIndex == NO_INDEX) {
        postponeStandby();
        return 0;
      }
      isStandbyStarted = true;
      standby.setEndpointIndex(lastStandbyIndex);
    } else if (standby.isOnStandby() && !isStandbyCandidate(standby.getEndpointIndex())) {
      lastStandbyIndex = NO_INDEX;
      standby.disconnect("the standby connection moves to another ingress");
    }
    return standby.doWork();
  }

  private void postponeStandby() {
    isStandbyStarted = false;
    long delayNs = random.nextLong(MIN_STANDBY_DELAY_NS, 3 * MIN_STANDBY_DELAY_NS);
    standbyStartNs =
        clock.nanoTime() + (state == State.MOVING ? SILENCE_CHECK_INTERVAL_NS : delayNs);
  }

  private int maintainCandidate(long nowNs) {
    if (candidate.pollFailure() != null || !canReplaceStandby()) {
      stopCandidate(nowNs);
    } else if (!isCandidateStarted && nowNs - candidateEndNs > PREFERRED_RETRY_INTERVAL_NS) {
      isCandidateStarted = true;
      candidate.setEndpointIndex(PREFERRED_INDEX);
    }
    return isCandidateStarted ? candidate.doWork() : 0;
  }

  private boolean canReplaceStandby() {
    return standby.isOnStandby()
        && active.getEndpointIndex() != PREFERRED_INDEX
        && standby.getEndpointIndex() != PREFERRED_INDEX;
  }

  private void stopCandidate(long nowNs) {
    isCandidateStarted = false;
    candidateEndNs = nowNs;
    candidate.disconnect("the gateway has another standby connection");
  }

  private void adoptCandidate(long nowNs) {
    if (canReplaceStandby()) {
      IngressLink previous = standby;
      standby = candidate;
      candidate = previous;
      lastStandbyIndex = PREFERRED_INDEX;
    }
    stopCandidate(nowNs);
  }

  private int findNextStandbyIndex() {
    for (int distance = 1; distance <= endpoints.size(); distance++) {
      int index = (lastStandbyIndex + distance) % endpoints.size();
      if (isStandbyCandidate(index)) {
        return index;
      }
    }
    return NO_INDEX;
  }

  /**
   * The candidates are the first listed worker of each other node, or else the preferred worker.
   */
  private boolean isStandbyCandidate(int index) {
    String node = endpoints.get(index).node();
    for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
      if (endpoints.get(earlierIndex).node().equals(node)) {
        return false;
      }
    }
    return hasOneNode ? index != active.getEndpointIndex() : !node.equals(getIngressName());
  }

  private void sendLogon(IngressLink link) {
    link.sendLogon(instanceId, ++logonAttempt, epoch, receipt);
  }

  private void startMove() {
    if (hasSession() && standby.isOnStandby()) {
      sendLogon(standby);
    }
  }

  private void forwardStatus() {
    StatusDecoder status = active.getStatus();
    if (status != null) {
      silenceTimeoutNs = MILLISECONDS.toNanos(status.silenceTimeoutMs());
      listener.onStatus(status, active.getStatusReceiveTimeNs());
    }
  }

  private final class LinkListener implements IngressLink.Listener {
    @Override
    public void onConnected(IngressLink link) {
      if (link.equals(standby) || link.equals(candidate)) {
        sendStandby(link);
      } else if (!active.hasLogon()) {
        active = link;
        sendLogon(link);
      }
    }

    @Override
    public void onStandbyAccepted(IngressLink link, long marketTimeNs, long receiveTimeNs) {
      if (link.equals(candidate) && isStandbyCandidate(PREFERRED_INDEX)) {
        adoptCandidate(receiveTimeNs);
      }
      if (hasSession() && link.equals(standby)) {
        active.sendStandbyEcho(marketTimeNs, receiveTimeNs);
      }
      if (state == State.MOVING) {
        startMove();
      }
    }

    @Override
    public void onStreamRequested(IngressLink link, long receiveTimeNs) {
      if (link.equals(active)) {
        listener.onStreamRequested(receiveTimeNs);
      }
    }

    @Override
    public void onMove(IngressLink link) {
      if (link.equals(candidate)) {
        if (!hasSession() || !canReplaceStandby()) {
          return;
        }
        adoptCandidate(clock.nanoTime());
      }
      // A Move message can cross the logon with which this link became active.
      if (link.equals(active) && hasSession()) {
        state = State.MOVING;
        standbyStartNs = clock.nanoTime();
      }
      startMove();
    }

    @Override
    public void onStatus(IngressLink link) {
      if (link.equals(active)) {
        forwardStatus();
      }
    }

    @Override
    public void onLogonAccepted(
        IngressLink link, LogonAcceptedDecoder message, long receiveTimeNs) {
      if (hasLoggedOn && message.epoch() != epoch) {
        listener.onRejected(
            DisconnectCode.HISTORY_CHANGED,
            "the log has epoch %x, expected %x".formatted(message.epoch(), epoch));
        return;
      }
      epoch = message.epoch();
      hasLease = message.hasLease() != 0;
      if (link.equals(standby)) {
        Connection previous = active.getConnection();
        if (hasSession() && previous != null && message.canSkip() != 0) {
          listener.onSessionEnding(previous);
        }
        swapLinks();
        sendStandby(standby);
      }
      if (dialer.isDialing()) {
        finishDialing();
      }
      hasLoggedOn = true;
      isLogonAfterEviction = false;
      state = State.LOGGED_ON;
      // The status may have arrived while this link was the standby.
      forwardStatus();
      active.shortenTimeouts(silenceTimeoutNs);
      listener.onLogonAccepted(message, receiveTimeNs);
    }

    @Override
    public void onOutcomes(IngressLink link, DirectBuffer buffer, int offset, int limit) {
      if (!link.equals(active)) {
        throw new FormatException("outcomes arrived on a standby connection");
      }
      listener.onOutcomes(buffer, offset, limit);
    }

    @Override
    public void onReceipt(String latestReceipt) {
      receipt = latestReceipt;
    }

    @Override
    public void onStoredOutcomes(
        Connection connection, long firstSequence, DirectBuffer buffer, int offset, int limit) {
      listener.onStoredOutcomes(connection, firstSequence, buffer, offset, limit);
    }

    @Override
    public void onDisconnect(IngressLink link, DisconnectCode code, String reason) {
      if (!code.isRetryable() && link.isLogonSent()) {
        listener.onRejected(code, reason);
        return;
      }
      link.disconnect(reason);
    }

    @Override
    public void onSessionClosed(IngressLink link, DisconnectCode code, String reason) {
      if (!link.equals(active)) {
        // The move was rejected, and only another request repeats it.
        state = hasSession() ? State.LOGGED_ON : state;
        sendStandby(link);
      } else if (code == DisconnectCode.EVICTED && !standby.isLogonSent()) {
        // The worker runs again, and moving would overload the others.
        state = State.CONNECTING;
        isLogonAfterEviction = true;
        evictionTimeNs = clock.nanoTime();
        recordFailure(link, reason);
        sendLogon(link);
        listener.onSessionLost(lastFailure);
      } else {
        onSilence(link, reason);
      }
    }

    @Override
    public void onSilence(IngressLink link, String reason) {
      if (link.equals(active) && hasUsableStandby()) {
        leaveActiveIngress(reason);
      } else {
        link.disconnect(reason);
      }
    }

    @Override
    public void onClosed(IngressLink link, String reason) {
      if (state == State.CLOSED) {
        return;
      }
      if (link.equals(candidate)) {
        stopCandidate(clock.nanoTime());
        return;
      }
      if (link.equals(standby)) {
        postponeStandby();
        return;
      }
      if (!link.equals(active)) {
        dialer.recordFailure(link);
        return;
      }
      leaveActiveIngress(reason);
    }

    private void leaveActiveIngress(String reason) {
      dueNs = clock.nanoTime();
      boolean isMoving = hasSession() && standby.isLogonSent();
      replaceActiveIngress(reason);
      if (isMoving) {
        listener.onSessionMoving();
      } else {
        listener.onSessionLost(lastFailure);
      }
    }
  }
}
