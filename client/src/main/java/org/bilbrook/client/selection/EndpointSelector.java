package org.bilbrook.client.selection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.selection.Link.Health;
import org.jspecify.annotations.Nullable;

/**
 * Decides which servers a gateway or participant connects to, and which one carries its session. It
 * keeps an active connection, a standby on another node, and one to the preferred host if that is
 * neither. See journal/endpoint-selector.md.
 *
 * <p>It does no I/O. The {@code on} methods only record an event, and ignore an endpoint without a
 * connection. Call {@link #doWork} after events, and when the time that it returned has passed.
 * Python has the same class, and both run protocol/vectors/endpoint-selector.json.
 */
public final class EndpointSelector {
  /** Called only from {@link #doWork}. An action may report events, but not call that method. */
  public interface Actions {
    /** Connects, and authenticates as a standby. The first {@link #onStatus} completes that. */
    void openConnection(Endpoint endpoint);

    void closeConnection(Endpoint endpoint, String reason);

    /**
     * Starts a session on a standby connection. If another is active, that one continues until
     * {@link #onSessionStarted}.
     */
    void startSession(Endpoint endpoint, String reason);

    /** Ends or abandons a session, and keeps its connection as a standby. */
    void stopSession(Endpoint endpoint);
  }

  /**
   * Limits an attempt, a switch and the silence of a standby. Other attempts do not wait for it.
   */
  private static final long TIMEOUT_NS = SECONDS.toNanos(5);

  /** The longest backoff of a host while no server is active, for each four hosts in the list. */
  private static final long MAX_RECONNECT_DELAY_NS = MILLISECONDS.toNanos(250);

  private static final long MAX_STANDBY_DELAY_NS = SECONDS.toNanos(5);
  private static final long IMPAIRED_PERIOD_NS = SECONDS.toNanos(30);

  private final SelectorSettings settings;
  private final Actions actions;
  private final HostList hosts;
  private final List<Link> links = new ArrayList<>();
  private @Nullable Link active;

  /** The target of a switch, until its session has started. */
  private @Nullable Link candidate;

  /** The previously active link, until its session has been stopped. */
  private @Nullable Link replaced;

  private boolean hasActivated;
  private long activationTimeNs;
  private long lastDialTimeNs;

  /** Until this time, no server counts as draining. */
  private long drainIgnoreEndNs;

  /** Whether the next attempt replaces one that failed, and so does not wait for its interval. */
  private boolean isDialDue = true;

  /** Servers that this search found no better. Each doubles the interval between attempts. */
  private int discardedCount;

  private long receivedFrameSequence;
  private long frameProgressTimeNs;
  private long frameReportTimeNs;
  private boolean hasOutstandingFrames;

  /** {@code endpoints} are those of the credentials, whose first is the preferred one. */
  public EndpointSelector(
      List<Endpoint> endpoints, SelectorSettings settings, Actions actions, long nowNs) {
    this.settings = settings;
    this.actions = actions;
    hosts = new HostList(endpoints, settings.spreadKey(), nowNs);
    activationTimeNs = nowNs;
    lastDialTimeNs = nowNs;
    drainIgnoreEndNs = nowNs;
  }

  /** Returns whether {@code endpoint} is on the host to which this client would return. */
  public boolean isPreferred(Endpoint endpoint) {
    return hosts.getPreferred().workers.contains(endpoint);
  }

  /** Returns whether the active server still serves the client, so that a switch is not urgent. */
  public boolean isActiveServing(long nowNs) {
    return active != null && active.getHealth(nowNs).compareTo(Health.DRAINING) <= 0;
  }

  /** Replaces the endpoints that a server advertised before. */
  public void onEndpoints(List<Endpoint> advertised, long nowNs) {
    hosts.replaceAdvertised(advertised, nowNs);
  }

  public void onStatus(Endpoint endpoint, ServerProgress progress, boolean isDraining, long nowNs) {
    Link link = findLink(endpoint);
    if (link == null) {
      return;
    }
    ServerProgress best = progress;
    Link bestLink = link;
    for (Link other : links) {
      if (!other.equals(link) && other.progress != null && best.isBefore(other.progress)) {
        best = other.progress;
        bestLink = other;
      }
    }
    link.isDraining = isDraining && nowNs - drainIgnoreEndNs >= 0;
    link.recordProgress(progress, best, bestLink, settings.maxLagNs(), nowNs);
  }

  /**
   * A message that the server sent at the market time {@code sendTimeNs} has arrived. The active or
   * preferred server is impaired if its path is lastingly {@code maxExtraTransitNs} slower than
   * another's.
   */
  public void onTimestamp(Endpoint endpoint, long sendTimeNs, long nowNs) {
    Link link = findLink(endpoint);
    if (link == null) {
      return;
    }
    link.recordTransit(sendTimeNs, nowNs);
    if ((link.equals(active) || link.host.equals(hosts.getPreferred()))
        && links.stream()
            .anyMatch(other -> link.hasSlowerPathThan(other, settings.maxExtraTransitNs()))) {
      onImpaired(endpoint, nowNs);
    }
  }

  /**
   * The active server has reported its progress on this client's frames. It is impaired while it
   * receives none of them for {@code maxLagNs}. A backlog that advances does not count.
   *
   * @param sentSequence the first sequence number that the client has not sent
   * @param receivedSequence the first that the server has not received
   */
  public void onFrameProgress(long sentSequence, long receivedSequence, long nowNs) {
    if (active == null) {
      return;
    }
    if (!hasOutstandingFrames || receivedSequence != receivedFrameSequence) {
      if (hasOutstandingFrames) {
        active.host.impairedEndNs = nowNs;
      }
      frameProgressTimeNs = nowNs;
    } else if (nowNs - frameReportTimeNs > settings.maxLagNs() / 4) {
      // A paused or saturated server reports rarely, and may not have read its socket.
      frameProgressTimeNs = nowNs;
    } else if (nowNs - frameProgressTimeNs > settings.maxLagNs()) {
      onImpaired(active.endpoint, nowNs);
    }
    frameReportTimeNs = nowNs;
    receivedFrameSequence = receivedSequence;
    hasOutstandingFrames = receivedSequence < sentSequence;
  }

  /** The server reports its status, but refuses or fails to serve this client's session. */
  public void onImpaired(Endpoint endpoint, long nowNs) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.host.impairedEndNs = nowNs + IMPAIRED_PERIOD_NS;
    }
  }

  /**
   * A planned switch to {@code endpoint} has made the session worse. The cause may be the client's
   * own link, so for a while a draining server is as good as any other.
   */
  public void onSwitchFailed(Endpoint endpoint, long nowNs) {
    onImpaired(endpoint, nowNs);
    drainIgnoreEndNs = nowNs + IMPAIRED_PERIOD_NS;
    links.forEach(link -> link.isDraining = false);
  }

  /**
   * Sets whether the server is on this client's host. Such a server counts as healthy while it
   * advances, since the host's link could not carry the feeds of all its clients from elsewhere.
   * For the same reason the client redials it urgently, and returns without a request.
   */
  public void onLocality(Endpoint endpoint, boolean isLocal) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.isLocal = isLocal;
      link.host.isLocal = isLocal;
    }
  }

  /**
   * Sets the server's share of the difference in transit time at which the nearer of two healthy
   * servers is preferred; 0 disables that comparison.
   */
  public void onPathTolerance(Endpoint endpoint, long toleranceNs) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.pathToleranceNs = toleranceNs;
    }
  }

  /** The connection is open, but silent until the next {@link #onStatus}. */
  public void onSilence(Endpoint endpoint) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.isSilent = true;
    }
  }

  /** The session advances without statuses. The server is behind until a status shows otherwise. */
  public void onStatusOverdue(Endpoint endpoint) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.markBehind();
    }
  }

  /** A standby asks for the session. The request lapses unless the next {@link #doWork} obeys. */
  public void onReturnRequested(Endpoint endpoint) {
    Link link = findLink(endpoint);
    if (link != null) {
      link.isReturnRequested = true;
    }
  }

  /** The session on {@code endpoint} has taken over. */
  public void onSessionStarted(Endpoint endpoint, long nowNs) {
    Link link = findLink(endpoint);
    if (link != null && !link.equals(active)) {
      replaced = active;
      setActive(link, nowNs);
    }
  }

  /** A connection or an attempt has ended. After {@code isWorkerFull}, the next worker follows. */
  public void onClosed(Endpoint endpoint, boolean isWorkerFull, long nowNs) {
    Link link = findLink(endpoint);
    if (link != null) {
      removeLink(link, isWorkerFull, nowNs);
      isDialDue |= active == null || link.progress == null || link.host.hasUntriedWorker();
    }
  }

  /** Performs the actions that are due, and returns the time until it must run again. */
  public long doWork(long nowNs) {
    Link previous = replaced;
    replaced = null;
    if (previous != null && links.contains(previous)) {
      actions.stopSession(previous.endpoint);
    }
    long waitNs = closeExpiredLinks(nowNs);
    selectActive(nowNs);
    Link standby = findBestStandby(nowNs);
    boolean isSearching = standby == null || !standby.isHealthyAndAdvancing(nowNs);
    if (!isSearching) {
      discardedCount = 0;
    }
    closeSurplusLinks(standby, isSearching, nowNs);
    return Math.min(waitNs, dialNextHost(isSearching, nowNs));
  }

  private long closeExpiredLinks(long nowNs) {
    long waitNs = TIMEOUT_NS;
    for (int index = links.size() - 1; index >= 0; index--) {
      Link link = links.get(index);
      if (link.progress != null && !link.isSilent) {
        continue;
      }
      long remainingNs = link.statusTimeNs + TIMEOUT_NS - nowNs;
      if (remainingNs <= 0) {
        closeLink(link, "no reply for " + TIMEOUT_NS / 1_000_000 + " ms", nowNs);
      } else {
        waitNs = Math.min(waitNs, remainingNs);
      }
    }
    return waitNs;
  }

  private void selectActive(long nowNs) {
    Link best = findBestStandby(nowNs);
    if (active != null && active.isSilent && (best == null || best.isSilent)) {
      // The fault may be this connection's alone.
      closeLink(active, "the server is silent", nowNs);
      isDialDue = true;
    }
    if (active == null && candidate != null) {
      setActive(candidate, nowNs);
    } else if (active == null) {
      best = findBestStandby(nowNs);
      if (best != null && !best.isSilent) {
        setActive(best, nowNs);
        actions.startSession(best.endpoint, "no server is active");
      }
    } else if (best != null) {
      reviewSwitch(active, best, nowNs);
    }
    for (Link link : links) {
      link.isReturnRequested = false;
    }
  }

  private void reviewSwitch(Link current, Link best, long nowNs) {
    Health health = current.getHealth(nowNs);
    Link pending = candidate;
    if (pending != null) {
      boolean isOverdue = nowNs - activationTimeNs >= TIMEOUT_NS;
      if (isOverdue) {
        onImpaired(pending.endpoint, nowNs);
      }
      Health pendingHealth = pending.getHealth(nowNs);
      if (isOverdue
          || pendingHealth.compareTo(health) > 0
          || pendingHealth.compareTo(best.getHealth(nowNs)) > 0) {
        candidate = null;
        actions.stopSession(pending.endpoint);
      }
    } else if (best.getHealth(nowNs).compareTo(health) < 0) {
      String state = health.name().toLowerCase(Locale.ROOT);
      startSwitch(best, current.endpoint.node() + " is " + state, nowNs);
    } else if (best.isLocal && !current.isLocal && best.isHealthyAndAdvancing(nowNs)) {
      startSwitch(best, best.endpoint.node() + " is on this host", nowNs);
    } else if (!current.isLocal
        && best.isHealthyAndAdvancing(nowNs)
        && current.isAlwaysFartherThan(best)) {
      startSwitch(best, best.endpoint.node() + " is nearer", nowNs);
    } else if (best.isReturnRequested
        && (best.isLocal || !(current.isLocal || best.isFartherThan(current)))
        && best.isHealthyAndAdvancing(nowNs)
        && nowNs - activationTimeNs >= settings.returnIntervalNs()) {
      startSwitch(best, best.endpoint.node() + " requested a return", nowNs);
    }
  }

  private void startSwitch(Link target, String reason, long nowNs) {
    candidate = target;
    activationTimeNs = nowNs;
    actions.startSession(target.endpoint, reason);
  }

  private void setActive(Link link, long nowNs) {
    if (active == null) {
      // All hosts may have failed together, so that their backoff would only delay the standby.
      hosts.getHosts().forEach(Host::shortenBackoff);
    }
    active = link;
    candidate = null;
    hasActivated = true;
    activationTimeNs = nowNs;
    lastDialTimeNs = nowNs;
    isDialDue = false;
    hasOutstandingFrames = false;
  }

  /** Among equals it returns the preferred host, or else the oldest connection. */
  private @Nullable Link findBestStandby(long nowNs) {
    Link best = null;
    for (Link link : links) {
      if (link.progress != null
          && !isOnActiveNode(link.endpoint)
          && (best == null || isBetter(link, best, nowNs))) {
        best = link;
      }
    }
    return best;
  }

  private boolean isBetter(Link link, Link other, long nowNs) {
    int order = other.getHealth(nowNs).compareTo(link.getHealth(nowNs));
    if (order == 0) {
      order =
          Boolean.compare(link.isHealthyAndAdvancing(nowNs), other.isHealthyAndAdvancing(nowNs));
    }
    return order == 0 ? link.host.equals(hosts.getPreferred()) : order > 0;
  }

  private void closeSurplusLinks(@Nullable Link standby, boolean isSearching, long nowNs) {
    for (int index = links.size() - 1; index >= 0 && active != null; index--) {
      Link link = links.get(index);
      boolean isNeeded =
          link.equals(active)
              || link.equals(candidate)
              || link.equals(standby)
              || (!isOnActiveNode(link.endpoint)
                  && (link.host.equals(hosts.getPreferred())
                      || (isSearching && link.progress == null)));
      if (!isNeeded) {
        discardedCount++;
        closeLink(link, "the client has a better standby", nowNs);
      }
    }
  }

  private long dialNextHost(boolean isSearching, long nowNs) {
    if (!isSearching && hosts.getPreferred().isInUse) {
      return TIMEOUT_NS;
    }
    boolean isUrgent =
        active == null
            || (isSearching && !active.isHealthyAndAdvancing(nowNs))
            || (hosts.getPreferred().isLocal && !hosts.getPreferred().isInUse && !active.isLocal)
            || (links.size() == 1 && active.isStalled());
    long intervalNs = isUrgent ? settings.dialIntervalNs() : settings.standbyDelayNs();
    long pauseNs = intervalNs;
    if (active != null) {
      pauseNs = Host.computeBackoffNs(intervalNs, discardedCount, MAX_STANDBY_DELAY_NS);
    } else if (!hasActivated
        && links.size() == 1
        && hosts.getPreferred().failureCount == 0
        && links.get(0).host.equals(hosts.getPreferred())) {
      pauseNs = settings.firstDialDelayNs();
    }
    long waitNs = isDialDue && isUrgent ? 0 : lastDialTimeNs + pauseNs - nowNs;
    if (waitNs > 0) {
      return waitNs;
    }
    waitNs = TIMEOUT_NS;
    Host next = null;
    for (Host host : hosts.getHosts()) {
      boolean isPreferred = host.equals(hosts.getPreferred());
      if (host.isInUse || isOnActiveNode(host.getNextWorker()) || !(isSearching || isPreferred)) {
        continue;
      }
      int groupCount = isPreferred ? 1 : (hosts.getHosts().size() + 3) / 4;
      long hostWaitNs =
          active == null
              ? host.computeWaitNs(0, groupCount * MAX_RECONNECT_DELAY_NS, nowNs)
              : host.computeWaitNs(intervalNs, isUrgent ? intervalNs : MAX_STANDBY_DELAY_NS, nowNs);
      if (hostWaitNs > 0) {
        waitNs = Math.min(waitNs, hostWaitNs);
      } else if (next == null || getDialRank(host) < getDialRank(next)) {
        next = host;
      }
    }
    if (next == null) {
      return waitNs;
    }
    var link = new Link(next, nowNs);
    next.isInUse = true;
    links.add(link);
    lastDialTimeNs = nowNs;
    isDialDue = false;
    actions.openConnection(link.endpoint);
    return Math.min(settings.dialIntervalNs(), settings.firstDialDelayNs());
  }

  private static int getDialRank(Host host) {
    return host.hasUntriedWorker() ? -1 : host.failureCount;
  }

  private boolean isOnActiveNode(Endpoint endpoint) {
    return active != null && active.endpoint.node().equals(endpoint.node());
  }

  private @Nullable Link findLink(Endpoint endpoint) {
    for (Link link : links) {
      if (link.endpoint.equals(endpoint)) {
        return link;
      }
    }
    return null;
  }

  private void closeLink(Link link, String reason, long nowNs) {
    removeLink(link, false, nowNs);
    actions.closeConnection(link.endpoint, reason);
  }

  private void removeLink(Link link, boolean isWorkerFull, long nowNs) {
    links.remove(link);
    link.host.isInUse = false;
    if (!isWorkerFull && link.statusTimeNs - link.dialTimeNs >= TIMEOUT_NS) {
      link.host.recordLoss(nowNs);
    } else {
      link.host.recordFailure(isWorkerFull, nowNs);
    }
    active = link.equals(active) ? null : active;
    candidate = link.equals(candidate) ? null : candidate;
  }
}
