package org.bilbrook.client.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.selection.EndpointSelector;
import org.bilbrook.client.selection.SelectorSettings;
import org.bilbrook.client.selection.ServerProgress;
import org.bilbrook.protocol.sbe.feed.ServerProgressDecoder;
import org.bilbrook.protocol.sbe.feed.ServerStatusDecoder;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TimeoutClock;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;

/** Connects a participant's {@link EndpointSelector} to its links, sessions and listener. */
final class RelayConnector
    implements EndpointSelector.Actions, RelayLink.Observer, RelaySession.Observer {
  /** A starting client has no feed to lose, and its first relay may be busy with other logons. */
  private static final long FIRST_DIAL_DELAY_NS = SECONDS.toNanos(5);

  private static final long DIAL_INTERVAL_NS = MILLISECONDS.toNanos(250);
  private static final long MIN_STANDBY_DELAY_NS = MILLISECONDS.toNanos(500);
  private static final long MAX_LAG_NS = MILLISECONDS.toNanos(500);
  private static final long MAX_EXTRA_TRANSIT_NS = 10_000_000;
  private static final long RETURN_INTERVAL_NS = SECONDS.toNanos(10);

  private final Credentials credentials;
  private final TlsMaterial tlsMaterial;
  private final NanoClock clock;
  private final RelaySession.Context context;
  private final FeedReporter reporter;
  private final EndpointSelector selector;
  private final List<RelayLink> links = new ArrayList<>();
  private final TimeoutClock stallClock;
  private final long connectTimeoutNs;

  private volatile String relayName;
  private @Nullable RelayLink active;

  /** Its session runs beside the active one until it is level with the client. */
  private @Nullable RelayLink candidate;

  /** Null unless a planned switch is in progress or recent. */
  private @Nullable LagGrowth lagGrowth;

  /** The part of the current stall that went to the transfer of long messages. */
  private long transferDurationNs;

  private long nextDeadlineNs;
  private long holdEndTimeNs;
  private boolean hasLoggedOn;
  private boolean isStalled = true;
  private String lastCloseReason = "no reply";

  RelayConnector(
      Credentials credentials,
      ParticipantSettings settings,
      Network network,
      BatchDecryptor decryptor,
      FeedHistory history,
      FeedReporter reporter) {
    this.credentials = credentials;
    this.reporter = reporter;
    tlsMaterial = credentials.createTlsMaterial();
    clock = network.getClock();
    context = new RelaySession.Context(network, settings, decryptor, history, this);
    connectTimeoutNs = settings.connectTimeout().toNanos();
    relayName = credentials.relays().get(0).node();
    nextDeadlineNs = clock.nanoTime();
    holdEndTimeNs = nextDeadlineNs;
    stallClock = new TimeoutClock(nextDeadlineNs);
    // Firms open their standbys at different times, so that their handshakes do not coincide.
    int jitterPermille = Math.floorMod(Hashing.hash(credentials.firm().hashCode()), 1000);
    var selectorSettings =
        new SelectorSettings(
            credentials.firm(),
            connectTimeoutNs == 0
                ? FIRST_DIAL_DELAY_NS
                : Math.min(FIRST_DIAL_DELAY_NS, connectTimeoutNs / 2),
            DIAL_INTERVAL_NS,
            MIN_STANDBY_DELAY_NS + MIN_STANDBY_DELAY_NS * jitterPermille / 1000,
            MAX_LAG_NS,
            RETURN_INTERVAL_NS,
            MAX_EXTRA_TRANSIT_NS);
    selector = new EndpointSelector(credentials.relays(), selectorSettings, this, nextDeadlineNs);
  }

  /** Thread-safe. */
  String getRelayName() {
    return relayName;
  }

  long getNextDeadlineNs() {
    return nextDeadlineNs;
  }

  long getHoldEndTimeNs() {
    return holdEndTimeNs;
  }

  void doWork(long nowNs) {
    if (isStalled
        && connectTimeoutNs > 0
        && stallClock.checkExpiry(nowNs, connectTimeoutNs + transferDurationNs)) {
      reporter.reportError(createTimeoutError());
      return;
    }
    // A TimeoutClock takes a longer interval for a pause of this thread.
    long timeoutNs = isStalled && connectTimeoutNs > 0 ? connectTimeoutNs : Long.MAX_VALUE;
    nextDeadlineNs = nowNs + Math.min(timeoutNs, RelayLink.SILENCE_TIMEOUT_NS) / 10;
    for (RelayLink link : links) {
      if (!link.checkSilence(nowNs)) {
        continue;
      }
      // A session that is logged on and receives nothing closes at its own idle timeout.
      if (!link.isLoggedOn()) {
        selector.onSilence(link.getEndpoint());
      } else if (link.isControlBacklogged()) {
        selector.onStatusOverdue(link.getEndpoint());
      }
    }
    long waitNs = selector.doWork(nowNs);
    for (int index = 0; index < links.size(); index++) {
      waitNs = Math.min(waitNs, links.get(index).runTimers(nowNs));
    }
    advanceDeadline(nowNs + waitNs);
  }

  void close(String reason) {
    links.forEach(link -> link.close(reason));
  }

  @Override
  public void openConnection(Endpoint endpoint) {
    if (reporter.getState() == FeedState.CLOSED) {
      return;
    }
    Security security = Security.forClient(tlsMaterial, endpoint.node());
    boolean isPreferred = selector.isPreferred(endpoint);
    links.add(new RelayLink(context, credentials, security, endpoint, isPreferred, this));
    relayName = active == null ? endpoint.node() : relayName;
  }

  @Override
  public void closeConnection(Endpoint endpoint, String reason) {
    RelayLink link = findLink(endpoint);
    if (link != null) {
      link.close(reason);
      removeLink(link, reason);
    }
  }

  /** Sessions overlap only if that can keep a batch from being late. */
  @Override
  public void startSession(Endpoint endpoint, String reason) {
    RelayLink link = findLink(endpoint);
    if (link == null) {
      return;
    }
    boolean isCandidate =
        active != null
            && context.history().hasPredecessor()
            && selector.isActiveServing(clock.nanoTime());
    link.startSession(isCandidate);
    lagGrowth = isCandidate ? new LagGrowth(clock.nanoTime()) : null;
    if (isCandidate) {
      candidate = link;
    } else {
      activateLink(link);
      recordStall();
      reporter.setState(FeedState.CONNECTING, reason);
    }
  }

  @Override
  public void stopSession(Endpoint endpoint) {
    RelayLink link = findLink(endpoint);
    if (link != null) {
      link.stopSession(clock.nanoTime());
      clearCandidate(link);
    }
  }

  @Override
  public void onStatus(RelayLink link, ServerStatusDecoder status, long receiveTimeNs) {
    ServerProgressDecoder progress = status.progress();
    selector.onStatus(
        link.getEndpoint(),
        new ServerProgress(progress.epoch(), progress.term(), progress.positionNs()),
        progress.isDraining() != 0,
        receiveTimeNs);
    selector.onLocality(link.getEndpoint(), status.isLocal() != 0);
    selector.onPathTolerance(link.getEndpoint(), status.pathToleranceNs());
    if (status.sendTimeNs() != 0) {
      selector.onTimestamp(link.getEndpoint(), status.sendTimeNs(), receiveTimeNs);
    }
    if (status.isReturnRequested() != 0) {
      selector.onReturnRequested(link.getEndpoint());
      if (active != null && candidate == null && reporter.getState() == FeedState.REPLAYING) {
        // The return interval protects a live session. This one may be on a path that is too slow.
        selector.onImpaired(active.getEndpoint(), receiveTimeNs);
      }
    }
    hasLoggedOn = true;
    advanceDeadline(receiveTimeNs);
  }

  @Override
  public void onEndpoints(String lines, long receiveTimeNs) {
    List<Endpoint> endpoints = List.copyOf(Endpoint.parseLines(lines));
    context.history().advertisedRelays = endpoints;
    selector.onEndpoints(endpoints, receiveTimeNs);
    advanceDeadline(receiveTimeNs);
  }

  /** Another relay than the active one may be out of date. If it is right, that one follows. */
  @Override
  public void onRejected(RelayLink link, FeedException error) {
    if (active == null || link.equals(active)) {
      reporter.reportError(error);
    } else if (link.equals(candidate)) {
      selector.onImpaired(link.getEndpoint(), clock.nanoTime());
    }
  }

  @Override
  public void onClosed(RelayLink link, String reason, boolean isWorkerFull) {
    if (links.contains(link)) {
      selector.onClosed(link.getEndpoint(), isWorkerFull, clock.nanoTime());
      removeLink(link, reason);
      advanceDeadline(clock.nanoTime());
    }
  }

  @Override
  public void onStreaming(RelaySession session, boolean isReplaying, long lagNs) {
    if (candidate != null
        && session.equals(candidate.getSession())
        && !(isReplaying && reporter.getState() == FeedState.LIVE)) {
      activateLink(candidate);
    }
    reporter.recordBatchNumber();
    if (isActive(session)) {
      reviewSwitch(isReplaying);
      reporter.reportStreaming(
          relayName, isReplaying || context.history().hasInitialBacklog(), lagNs);
    }
  }

  @Override
  public void onLocated(long startSequence) {
    reporter.recordStart(startSequence);
  }

  @Override
  public void onBatch(Delivery delivery) {
    if (lagGrowth != null) {
      lagGrowth.recordDelivery(delivery);
    }
    reporter.reportBatch(delivery);
  }

  @Override
  public void onStallChanged(RelaySession session, boolean isSessionStalled) {
    if (isActive(session) && isSessionStalled) {
      recordStall();
    } else if (isActive(session)) {
      isStalled = false;
    }
  }

  /** If a transfer restarted the connect timeout, each new session without keys could. */
  @Override
  public void onTransfer(RelaySession session, long durationNs) {
    transferDurationNs += isActive(session) ? durationNs : 0;
  }

  @Override
  public void onHold(long timeNs) {
    holdEndTimeNs = timeNs;
    advanceDeadline(timeNs);
  }

  @Override
  public void onError(FeedException error) {
    reporter.reportError(error);
  }

  /** It takes the relay's flag {@code isReplaying}, since a switch cannot help a slow listener. */
  private void reviewSwitch(boolean isReplaying) {
    RelayLink target = candidate == null ? active : candidate;
    if (lagGrowth == null || target == null) {
      return;
    }
    long nowNs = clock.nanoTime();
    if (isReplaying && lagGrowth.isExcessive()) {
      lagGrowth = null;
      selector.onSwitchFailed(target.getEndpoint(), nowNs);
      advanceDeadline(nowNs);
    } else if (!isReplaying && lagGrowth.hasPeriodEnded(nowNs)) {
      lagGrowth = null;
    }
  }

  private void clearCandidate(RelayLink link) {
    if (link.equals(candidate)) {
      candidate = null;
      lagGrowth = null;
    }
  }

  private void activateLink(RelayLink link) {
    long nowNs = clock.nanoTime();
    if (active != null) {
      active.stopSession(nowNs);
    }
    active = link;
    candidate = null;
    relayName = link.getEndpoint().node();
    selector.onSessionStarted(link.getEndpoint(), nowNs);
    RelaySession session = link.getSession();
    if (session != null) {
      session.takeOver();
    }
    advanceDeadline(nowNs);
  }

  private void removeLink(RelayLink link, String reason) {
    links.remove(link);
    clearCandidate(link);
    if (active == null || link.equals(active)) {
      active = null;
      lastCloseReason = link.getEndpoint().node() + ": " + reason;
      if (candidate != null) {
        activateLink(candidate);
      }
      recordStall();
      reporter.setState(FeedState.CONNECTING, lastCloseReason);
    }
  }

  private boolean isActive(RelaySession session) {
    return active != null && session.equals(active.getSession());
  }

  private @Nullable RelayLink findLink(Endpoint endpoint) {
    return links.stream().filter(it -> it.getEndpoint().equals(endpoint)).findAny().orElse(null);
  }

  private void advanceDeadline(long timeNs) {
    nextDeadlineNs = timeNs - nextDeadlineNs < 0 ? timeNs : nextDeadlineNs;
  }

  /** Starts the connect timeout, unless it is running. */
  private void recordStall() {
    if (!isStalled) {
      isStalled = true;
      transferDurationNs = 0;
      stallClock.restartAt(clock.nanoTime());
    }
  }

  private FeedException createTimeoutError() {
    String lastError =
        active != null && active.isLoggedOn()
            ? relayName + ": the relay has no leader, or cannot read the next batch"
            : lastCloseReason;
    String problem = hasLoggedOn ? "no relay supplied the feed" : "no relay accepted a logon";
    return new FeedException(
        FeedException.Reason.TIMEOUT,
        problem + " within " + connectTimeoutNs / 1_000_000 + " ms; last error: " + lastError);
  }
}
