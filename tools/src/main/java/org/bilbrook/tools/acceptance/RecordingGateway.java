package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/** One gateway, and the clients that succeed each other as that gateway. */
final class RecordingGateway implements Closeable {
  private final RecordingContext context;
  private final GatewaySettings settings;
  private final int rateLimit;
  private final Network network;
  private final NoisyClock clock;
  private final List<GatewayInstance> instances = new ArrayList<>();
  private final List<Long> moveTimesNs = new ArrayList<>();
  private final List<Long> firstUseTimesNs = new ArrayList<>();
  private final Map<String, Integer> generationsByIngress = new HashMap<>();
  private GatewayInstance current;
  private String ingressName = "";

  /** The previous client, which keeps submitting until the service fences it. */
  private @Nullable GatewayInstance predecessor;

  RecordingGateway(
      RecordingContext context, GatewaySettings settings, int rateLimit, Network network)
      throws IOException {
    this.context = context;
    this.settings = settings;
    this.rateLimit = rateLimit;
    this.network = network;
    clock = context.createClock(settings.gatewayId());
    current = new GatewayInstance(context, settings, 0, clock, network);
    instances.add(current);
  }

  boolean hasFixedRate() {
    return settings.isPublisher() || rateLimit > 0;
  }

  /** Returns whether only one client runs, and it is logged on with no outstanding order. */
  boolean isIdle() {
    return predecessor == null
        && current.getClient().getState() == GatewayState.LOGGED_ON
        && current.getClient().getOutstandingCount() == 0;
  }

  /** Returns the highest acknowledged sequence number. */
  long getLastSequence() {
    return instances.stream().mapToLong(GatewayInstance::getLastSequence).max().orElseThrow();
  }

  void submitOrder(MutableDirectBuffer scratch) {
    current.submitOrder(scratch);
    if (predecessor != null) {
      predecessor.submitOrder(scratch);
    }
  }

  int doWork(long nowNs) {
    if (rateLimit > 0) {
      recordMove(nowNs);
    }
    int workCount = current.getClient().doWork(nowNs);
    GatewayInstance replaced = predecessor;
    if (replaced != null) {
      workCount += replaced.getClient().doWork(nowNs);
      if (replaced.getClient().getState().isFinal()) {
        predecessor = null;
      }
    }
    return workCount;
  }

  /**
   * Starts a new client, unless the previous restart is still in progress.
   *
   * @param isFencing whether the old client keeps running, instead of being closed first
   */
  void restartClient(boolean isFencing) throws IOException {
    if (predecessor != null || !current.hasLoggedOn()) {
      return;
    }
    context.reportFault(
        (isFencing ? "fence_" : "restart_")
            + (settings.isPublisher() ? "publisher " : "gateway ")
            + settings.gatewayId());
    current.markReplaced();
    if (isFencing) {
      predecessor = current;
    } else {
      current.getClient().close();
    }
    current = new GatewayInstance(context, settings, instances.size(), clock, network);
    instances.add(current);
  }

  @Override
  public void close() {
    if (rateLimit > 0) {
      context.reportRateLimit(
          new Timeline.RateLimit(
              settings.gatewayId(),
              rateLimit,
              generationsByIngress.size(),
              List.copyOf(moveTimesNs),
              List.copyOf(firstUseTimesNs)));
    }
    CloseHelper.closeAll(instances);
  }

  private void recordMove(long nowNs) {
    EmbeddedGatewayClient client = current.getClient();
    if (client.getState() == GatewayState.LOGGED_ON
        && !ingressName.equals(client.getIngressName())) {
      ingressName = client.getIngressName();
      moveTimesNs.add(nowNs);
      Integer generation = context.getIngressGeneration();
      if (!generation.equals(generationsByIngress.put(ingressName, generation))) {
        firstUseTimesNs.add(nowNs);
      }
    }
  }
}
