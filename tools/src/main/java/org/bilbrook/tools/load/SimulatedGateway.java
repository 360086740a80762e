package org.bilbrook.tools.load;

import java.util.Objects;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.jspecify.annotations.Nullable;

/** Runs a {@link GatewayApplication} on an embedded client, one of many on its thread. */
final class SimulatedGateway extends SimulatedClient {
  private static final int ORDERS_PER_GROUP = 64;
  private static final long MAX_DEFERRAL_NS = 5_000_000;

  private final long deferralNs;
  private final GatewaySettings settings;
  private final GatewayApplication application;
  private final GatewayApplication.OrderSink orderSink = this::submitOrder;

  private @Nullable EmbeddedGatewayClient client;
  private @Nullable ImpairedNetwork clientNetwork;

  /** The previous client, which keeps submitting until the service fences it. */
  private @Nullable EmbeddedGatewayClient predecessor;

  private boolean isSessionWithPredecessor;
  private long deferredUntilNs;
  private boolean hasHadFault;

  /** {@code payloadBuffer} is scratch space that the gateways of one thread share. */
  SimulatedGateway(
      int gatewayId, Credentials credentials, ThreadContext context, UnsafeBuffer payloadBuffer) {
    super(
        context,
        ClientTimeline.createLagging(
            context.getTrueClock(),
            context.getWorkload().createGatewayPath(gatewayId),
            context.getWorkload().createGatewayRawOscillator(gatewayId)));
    double groupNs = ORDERS_PER_GROUP * 1e9 / context.getWorkload().getOrdersPerSecond(gatewayId);
    deferralNs = Math.min(MAX_DEFERRAL_NS, (long) groupNs);
    SimulatedClock clock = context.getWorkload().createGatewayClock(gatewayId);
    application = new Application(gatewayId, clock, payloadBuffer);
    GatewaySettings traderSettings =
        GatewaySettings.create(credentials)
            .withClockSource(new SimulatedClockSource(clock, timeline, context));
    settings =
        context.getWorkload().isPublisher(gatewayId)
            ? traderSettings.asPublisher()
            : traderSettings;
  }

  GatewayApplication getApplication() {
    return application;
  }

  /** Starts a client whose logon must fence the current one, unless a restart is in progress. */
  void startSecondClient() {
    if (client != null && predecessor == null && application.hasLoggedOn()) {
      predecessor = client;
      isSessionWithPredecessor = true;
      startLibrary(Objects.requireNonNull(clientNetwork));
    }
  }

  @Override
  int doWork(long trueClockNs) {
    if (client == null || !isRunning()) {
      return 0;
    }
    long nowNs = timeline.advanceTo(trueClockNs);
    // After a restart, orders wait for the logon that supplies their sequence numbers.
    if (application.hasLoggedOn() && nowNs >= getNextSubmissionNs()) {
      application.submitArrivals(nowNs, orderSink);
      deferredUntilNs = nowNs + deferralNs;
    }
    long monotonicNs = timeline.toMonotonicNs(nowNs);
    long latenessNs = monotonicNs - client.getNextDeadlineNs();
    if (latenessNs >= 0 && !hasHadFault) {
      context.recordLateness(nowNs, latenessNs);
    }
    if (predecessor != null) {
      predecessor.doWork(monotonicNs);
      if (!isSessionWithPredecessor && predecessor.getState().isFinal()) {
        predecessor = null;
      }
    }
    if (client.getState() == GatewayState.LOGGED_ON) {
      application.setIngressName(client.getIngressName());
    }
    return client.doWork(monotonicNs);
  }

  @Override
  long computeDelayNs(long nowNs) {
    long libraryDelayNs =
        Objects.requireNonNull(client).getNextDeadlineNs() - timeline.toMonotonicNs(nowNs);
    return application.hasLoggedOn()
        ? Math.min(libraryDelayNs, getNextSubmissionNs() - nowNs)
        : libraryDelayNs;
  }

  @Override
  ClientStatus getStatus() {
    return application.createStatus(
        client == null ? "" : client.getIngressName(),
        client != null && predecessor == null && client.getState() == GatewayState.LOGGED_ON,
        client == null ? 0 : client.getOutstandingCount());
  }

  @Override
  void startLibrary(ImpairedNetwork network) {
    clientNetwork = network;
    // Not seeded: the instance identifier must differ from that of any earlier run.
    client = new EmbeddedGatewayClient(settings, network, application, new SplittableRandom());
    client.setOrderSupplier(this::submitBeforeFrame);
  }

  @Override
  void dropLibrary() {
    client = null;
    predecessor = null;
    isSessionWithPredecessor = false;
    application.onClientDropped();
  }

  /** A gateway that a fault has stopped schedules no orders. */
  @Override
  void beforeFaultChange() {
    long nowNs = timeline.getTimeNs();
    if (isRunning()) {
      application.submitArrivals(nowNs, orderSink);
      return;
    }
    application.skipArrivals(nowNs);
  }

  @Override
  void afterFaultChange() {
    hasHadFault = true;
    application.setAvailable(!hasActiveFault());
  }

  /**
   * A frame's first order is submitted on time if it can start the library's linger timer. The
   * others only have to be there when the frame leaves, and cost far less in groups than one by one
   * between other gateways' system calls; see journal/load-threads.md.
   */
  private long getNextSubmissionNs() {
    return Math.max(application.getNextArrivalNs(), deferredUntilNs);
  }

  private void submitBeforeFrame() {
    application.submitArrivals(timeline.getTimeNs(), orderSink);
    boolean isPeriodic = Objects.requireNonNull(client).isSendingPeriodically();
    deferredUntilNs = isPeriodic ? timeline.getLastTimeNs() + deferralNs : 0;
  }

  private long submitOrder(long stampNs, DirectBuffer payload, int offset, int length) {
    if (predecessor != null && isSessionWithPredecessor) {
      return predecessor.submit(stampNs, payload, offset, length);
    } else if (predecessor != null && length > 0) {
      // This payload is not recorded, so the checker reports it if it is in the feed.
      predecessor.submit(stampNs, payload, offset + 1, length - 1);
    }
    return Objects.requireNonNull(client).submit(stampNs, payload, offset, length);
  }

  /** Listens to both clients while one replaces the other. */
  private final class Application extends GatewayApplication {
    Application(int gatewayId, SimulatedClock clock, UnsafeBuffer payloadBuffer) {
      super(gatewayId, context, timeline, clock, payloadBuffer);
    }

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      isSessionWithPredecessor = false;
      super.onLoggedOn(nextGatewaySequence);
    }

    @Override
    public void onStateChanged(GatewayState state, String reason) {
      if (client != null && client.getState() == state) {
        super.onStateChanged(state, reason);
      }
    }
  }
}
