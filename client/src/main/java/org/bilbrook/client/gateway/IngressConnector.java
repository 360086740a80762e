package org.bilbrook.client.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.selection.EndpointSelector;
import org.bilbrook.client.selection.SelectorSettings;
import org.bilbrook.client.selection.ServerProgress;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway logged on: it performs the actions of an {@link EndpointSelector} on {@link
 * IngressLink}s, and reports their events to it. See journal/order-streams.md.
 */
final class IngressConnector {
  private static final long SILENCE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);
  private static final long CONNECT_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);
  private static final long DIAL_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /** A standby handshake starts after one to three times this, so that it delays no logon. */
  private static final long MIN_STANDBY_DELAY_NS = MILLISECONDS.toNanos(300);

  /** The leader handles a failed or slow ingress sooner, and knows whether others have capacity. */
  private static final long MAX_LAG_NS = MILLISECONDS.toNanos(500);

  /** On a host that is short of CPU, a session's messages wait longer than a standby's. */
  private static final long MAX_EXTRA_TRANSIT_NS = MILLISECONDS.toNanos(200);

  /** Receives the events of the session. */
  interface Listener {
    void onStatus(StatusDecoder message, long receiveTimeNs);

    void onLogonSent();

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

  private final List<IngressLink> links = new ArrayList<>();
  private final LinkListener linkListener = new LinkListener();
  private final GatewaySettings settings;
  private final Network network;
  private final NanoClock clock;
  private final Listener listener;
  private final long instanceId;
  private final EndpointSelector selector;
  private final LeaseRenewer renewer;

  /** The link of the latest session while that link is open, also if the session has ended. */
  private @Nullable IngressLink active;

  /** The ingress of the latest session, or of the latest attempt since its link closed. */
  private Endpoint currentEndpoint;

  private boolean hasSession;
  private boolean hasLease;
  private boolean isClosed;
  private long logonAttempt;
  private long logonTimeNs;
  private long epoch;
  private volatile String receipt;
  private long replyTimeoutNs = IngressLink.COLD_TIMEOUT_NS;
  private long dueNs;
  private String lastFailure = "no connection attempt has ended";
  private volatile List<Endpoint> advertisedEndpoints = List.of();

  IngressConnector(
      GatewaySettings settings, Network network, RandomGenerator random, Listener listener) {
    this.settings = settings;
    this.network = network;
    this.listener = listener;
    receipt = settings.receipt();
    currentEndpoint = settings.ingresses().get(0);
    clock = network.getClock();
    instanceId = random.nextLong();
    renewer = new LeaseRenewer(settings, network, instanceId);
    dueNs = clock.nanoTime();
    Duration firstDialDelay =
        Collections.min(
            List.of(
                settings.logonTimeout().dividedBy(2),
                Duration.ofNanos(IngressLink.COLD_TIMEOUT_NS)));
    long standbyDelayNs = random.nextLong(MIN_STANDBY_DELAY_NS, 3 * MIN_STANDBY_DELAY_NS);
    var selectorSettings =
        new SelectorSettings(
            "",
            firstDialDelay.toNanos(),
            DIAL_INTERVAL_NS,
            standbyDelayNs,
            MAX_LAG_NS,
            0,
            MAX_EXTRA_TRANSIT_NS);
    selector =
        new EndpointSelector(settings.ingresses(), selectorSettings, new SelectorActions(), dueNs);
  }

  /** Returns the session's connection, or null. */
  @Nullable Connection getConnection() {
    return hasSession && active != null && !active.getConnection().isClosed()
        ? active.getConnection()
        : null;
  }

  /** Returns the time at which {@link #doWork} next has work. */
  long getDueNs() {
    return dueNs;
  }

  /** Returns the node of a responsive session, or else that of a pending logon or an attempt. */
  String getIngressName() {
    IngressLink target =
        hasSession && !requireNonNull(active).isSilent() ? null : findSwitchTarget();
    return (target == null ? currentEndpoint : target.getEndpoint()).node();
  }

  long getEpoch() {
    return epoch;
  }

  /** Thread-safe. */
  String getReceipt() {
    return receipt;
  }

  /** Thread-safe. */
  List<Endpoint> getAdvertisedEndpoints() {
    return advertisedEndpoints;
  }

  String getLastFailure() {
    return lastFailure;
  }

  String describeIngress() {
    return describeIngress(currentEndpoint);
  }

  /** Reports the first order that the client has not sent, and the first that has not arrived. */
  void recordFrameProgress(long sentSequence, long receivedSequence, long nowNs) {
    selector.onFrameProgress(sentSequence, receivedSequence, nowNs);
  }

  /** Connects and checks the timeouts, if due at {@code nowNs}. */
  int doWork(long nowNs) {
    if (nowNs - dueNs < 0 || isClosed) {
      return 0;
    }
    dueNs = nowNs + (hasSession ? SILENCE_CHECK_INTERVAL_NS : CONNECT_CHECK_INTERVAL_NS);
    for (int index = 0; index < links.size(); index++) {
      links.get(index).checkTimeout(nowNs);
    }
    renewer.renewLease(hasLease && !hasSession, nowNs);
    runSelector();
    return 0;
  }

  void close() {
    isClosed = true;
    links.forEach(link -> link.getConnection().close("the client is closed"));
    renewer.close();
  }

  private static String describeIngress(Endpoint endpoint) {
    return "ingress " + endpoint.node() + " at " + endpoint.host() + ":" + endpoint.port();
  }

  /** An ingress that has ended a session gets the next logon, unless the selector moves away. */
  private void runSelector() {
    if (isClosed) {
      return;
    }
    selector.doWork(clock.nanoTime());
    if (active != null && !active.hasLogon() && !isSwitching()) {
      sendLogon(active);
    }
  }

  private boolean isSwitching() {
    return findSwitchTarget() != null;
  }

  private @Nullable IngressLink findSwitchTarget() {
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).hasLogon() && !links.get(index).equals(active)) {
        return links.get(index);
      }
    }
    return null;
  }

  private void sendLogon(IngressLink link) {
    logonTimeNs = clock.nanoTime();
    listener.onLogonSent();
    link.sendLogon(instanceId, ++logonAttempt, epoch, receipt);
  }

  private IngressLink getLink(Endpoint endpoint) {
    return links.stream()
        .filter(link -> link.getEndpoint().equals(endpoint))
        .findFirst()
        .orElseThrow();
  }

  private void recordFailure(IngressLink link, String reason) {
    if (!hasSession || link.equals(active)) {
      lastFailure = describeIngress(link.getEndpoint()) + ": " + reason;
    }
  }

  private void removeLink(IngressLink link, String reason) {
    links.remove(link);
    link.getConnection().close(reason);
    recordFailure(link, reason);
    if (link.equals(active)) {
      active = null;
      endSession(isSwitching() && !link.isSilent());
    } else if (!hasSession && !isSwitching()) {
      listener.onSessionLost(lastFailure);
    }
  }

  private void endSession(boolean isMoving) {
    hasSession = false;
    dueNs = clock.nanoTime();
    if (isMoving) {
      listener.onSessionMoving();
    } else {
      listener.onSessionLost(lastFailure);
    }
  }

  private void forwardStatus(IngressLink link) {
    StatusDecoder status = link.getStatus();
    if (status != null) {
      listener.onStatus(status, link.getStatusReceiveTimeNs());
    }
  }

  private final class SelectorActions implements EndpointSelector.Actions {
    @Override
    public void openConnection(Endpoint endpoint) {
      currentEndpoint = active == null ? endpoint : currentEndpoint;
      links.add(
          new IngressLink(
              settings,
              endpoint,
              selector.isPreferred(endpoint),
              replyTimeoutNs,
              network,
              linkListener));
    }

    @Override
    public void closeConnection(Endpoint endpoint, String reason) {
      removeLink(getLink(endpoint), reason);
    }

    @Override
    public void startSession(Endpoint endpoint, String reason) {
      sendLogon(getLink(endpoint));
    }

    @Override
    public void stopSession(Endpoint endpoint) {

      getLink(endpoint).sendStandby();
    }
  }

  private final class LinkListener implements IngressLink.Listener {
    @Override
    public boolean hasHadSession() {
      return epoch != 0;
    }

    /**
     * A session's ingress that ends its silence is ignored at the start of a switch. The leader may
     * already have ended that session, and abandoning the handover would refuse its orders.
     */
    @Override
    public void onServerStatus(IngressLink link, long receiveTimeNs) {
      ServerProgress progress = link.getProgress();
      boolean isIgnored =
          link.equals(active) && isSwitching() && receiveTimeNs - logonTimeNs < replyTimeoutNs;
      if (progress != null && !isIgnored) {
        selector.onStatus(link.getEndpoint(), progress, link.isDraining(), receiveTimeNs);
        runSelector();
      }
    }

    @Override
    public void onTimestamp(IngressLink link, long marketTimeNs, long receiveTimeNs) {
      selector.onTimestamp(link.getEndpoint(), marketTimeNs, receiveTimeNs);
    }

    @Override
    public void onEndpoints(List<Endpoint> endpoints, long receiveTimeNs) {
      selector.onEndpoints(endpoints, receiveTimeNs);
      renewer.setAdvertisedEndpoints(endpoints);
      advertisedEndpoints = List.copyOf(endpoints);
    }

    @Override
    public void onStreamRequested(IngressLink link, long receiveTimeNs) {
      if (link.equals(active)) {
        listener.onStreamRequested(receiveTimeNs);
      }
    }

    /** On the session's connection, the status before this message has reported the drain. */
    @Override
    public void onMove(IngressLink link) {
      if (!link.hasLogon()) {
        selector.onReturnRequested(link.getEndpoint());
        runSelector();
      }
    }

    @Override
    public void onStatus(IngressLink link) {
      if (hasSession && link.equals(active)) {
        forwardStatus(link);
      }
    }

    @Override
    public void onLogonAccepted(
        IngressLink link, LogonAcceptedDecoder message, long receiveTimeNs) {
      if (epoch != 0 && message.epoch() != epoch) {
        listener.onRejected(
            DisconnectCode.HISTORY_CHANGED,
            "the log has epoch %x, expected %x".formatted(message.epoch(), epoch));
        return;
      }
      Connection previous = getConnection();
      if (previous != null && message.canSkip() != 0 && !requireNonNull(active).isSilent()) {
        listener.onSessionEnding(previous);
      } else if (hasSession) {
        listener.onSessionMoving();
      }
      epoch = message.epoch();
      hasLease = message.hasLease() != 0;
      active = link;
      currentEndpoint = link.getEndpoint();
      hasSession = true;
      StatusDecoder status = link.getStatus();
      long silenceTimeoutNs = status == null ? 0 : MILLISECONDS.toNanos(status.silenceTimeoutMs());
      replyTimeoutNs = Math.max(IngressLink.MIN_RECONNECT_TIMEOUT_NS, silenceTimeoutNs);
      links.forEach(other -> other.setReplyTimeoutNs(replyTimeoutNs));
      selector.onSessionStarted(link.getEndpoint(), receiveTimeNs);
      runSelector();
      forwardStatus(link);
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

    /** Ignores the reply to a request of an ended session; the next session repeats the request. */
    @Override
    public void onStoredOutcomes(
        IngressLink link, long firstSequence, DirectBuffer buffer, int offset, int limit) {
      if (hasSession && link.equals(active)) {
        listener.onStoredOutcomes(link.getConnection(), firstSequence, buffer, offset, limit);
      }
    }

    /** A rejection of a standby is final only without a session, whose ingress would follow. */
    @Override
    public void onDisconnect(IngressLink link, DisconnectCode code, String reason) {
      if (!code.isRetryable() && (link.hasLogon() || !hasSession)) {
        listener.onRejected(code, reason);
      } else {
        link.getConnection().close(reason);
      }
    }

    @Override
    public void onSessionClosed(IngressLink link, DisconnectCode code, String reason) {
      if (hasSession && link.equals(active)) {
        recordFailure(link, reason);
        endSession(isSwitching());
        runSelector();
      } else if (code == DisconnectCode.EVICTED) {
        sendLogon(link);
      } else {
        link.getConnection().close(reason);
      }
    }

    @Override
    public void onSilence(IngressLink link) {
      selector.onSilence(link.getEndpoint());
    }

    @Override
    public void onClosed(IngressLink link, String reason) {
      if (!isClosed && links.contains(link)) {
        selector.onClosed(link.getEndpoint(), false, clock.nanoTime());
        removeLink(link, reason);
        runSelector();
      }
    }
  }
}
