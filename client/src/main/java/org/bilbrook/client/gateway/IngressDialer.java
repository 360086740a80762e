package org.bilbrook.client.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bilbrook.client.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Connects to all ingress nodes concurrently while a gateway has no session, so that a silent node
 * delays no other. Each node has one link, which tries its workers in turn. The first node starts
 * at once, each failure starts one more, and after a delay all do. See journal/session-lease.md.
 */
final class IngressDialer {
  private final List<Endpoint> endpoints;
  private final Supplier<IngressLink> linkFactory;
  private final BiConsumer<IngressLink, String> failureListener;
  private final List<IngressLink> links = new ArrayList<>();
  private int startedCount;
  private int lastFailedPosition;
  private long concurrentStartNs;

  IngressDialer(
      List<Endpoint> endpoints,
      Supplier<IngressLink> linkFactory,
      BiConsumer<IngressLink, String> failureListener) {
    this.endpoints = endpoints;
    this.linkFactory = linkFactory;
    this.failureListener = failureListener;
  }

  boolean isDialing() {
    return !links.isEmpty();
  }

  /**
   * Starts with {@code link}, which keeps its backoff, and a new link for each other node.
   *
   * @param hasFailed whether the node of {@code link} starts last instead of first
   * @param concurrentStartNs the time from which every node is tried
   */
  void startDialing(IngressLink link, boolean hasFailed, long concurrentStartNs) {
    this.concurrentStartNs = concurrentStartNs;
    links.add(link);
    for (int distance = 1; distance < endpoints.size(); distance++) {
      int index = (link.getEndpointIndex() + distance) % endpoints.size();
      if (links.stream().noneMatch(other -> isOnNode(index, other))) {
        IngressLink created = linkFactory.get();
        created.setEndpointIndex(index);
        links.add(created);
      }
    }
    if (hasFailed) {
      selectNextWorker(link);
      links.add(links.remove(0));
    }
    startedCount = 1;
    lastFailedPosition = links.size() - 1;
  }

  /** Closes every link except the two that the caller keeps. */
  void stopDialing(IngressLink active, IngressLink standby) {
    for (IngressLink link : links) {
      if (!link.equals(active) && !link.equals(standby)) {
        link.close();
      }
    }
    links.clear();
  }

  /** Records that an attempt or connection of {@code link} has ended without a session. */
  void recordFailure(IngressLink link) {
    if (links.contains(link)) {
      lastFailedPosition = links.indexOf(link);
      startedCount = Math.min(links.size(), startedCount + 1);
      selectNextWorker(link);
    }
  }

  /** Searches from the link after the last failed one, so that every node gets its turn. */
  @Nullable IngressLink findLink(Predicate<IngressLink> condition) {
    for (int distance = 1; distance <= links.size(); distance++) {
      IngressLink link = links.get((lastFailedPosition + distance) % links.size());
      if (condition.test(link)) {
        return link;
      }
    }
    return null;
  }

  /** Checks the timeouts, and starts attempts unless {@code isLogonPending}. */
  int doWork(boolean isLogonPending, long nowNs) {
    if (nowNs - concurrentStartNs >= 0) {
      startedCount = links.size();
    }
    int workCount = 0;
    for (int position = 0; position < startedCount; position++) {
      IngressLink link = links.get(position);
      String failure = link.pollFailure();
      if (failure != null) {
        failureListener.accept(link, failure);
        recordFailure(link);
      }
      if (!isLogonPending || link.getConnection() != null) {
        workCount += link.doWork();
      }
    }
    return workCount;
  }

  private void selectNextWorker(IngressLink link) {
    int index = link.getEndpointIndex();
    do {
      index = (index + 1) % endpoints.size();
    } while (!isOnNode(index, link));
    link.setEndpointIndex(index);
  }

  private boolean isOnNode(int endpointIndex, IngressLink link) {
    return endpoints.get(endpointIndex).node().equals(link.getEndpoint().node());
  }
}
