package org.bilbrook.tools.load;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/**
 * A gateway whose application thread submits to a {@link GatewayClient}, which calls the listener
 * on its own thread. This object's monitor guards the application's state.
 */
final class ThreadedGateway extends GatewayApplication implements AutoCloseable {
  private static final long MAX_SLEEP_NS = 10_000_000;

  private final int gatewayId;
  private final Credentials credentials;
  private final ThreadContext context;
  private final ClientTimeline trueTimeline;
  private final OrderSink orderSink = this::submitOrder;
  private final Thread thread;

  private volatile @Nullable GatewayClient client;
  private volatile long nextArrivalNs = GatewaySchedule.END;
  private volatile boolean isClosed;
  private volatile boolean isRestartRequested;
  private Runnable recorderFlusher = () -> {};
  private long nextSequence;
  private long nextOutcomeSequence;

  ThreadedGateway(int gatewayId, Credentials credentials, ThreadContext context) {
    this(gatewayId, credentials, context, ClientTimeline.createDirect(context.getTrueClock()));
  }

  private ThreadedGateway(
      int gatewayId, Credentials credentials, ThreadContext context, ClientTimeline trueTimeline) {
    super(
        gatewayId,
        context,
        trueTimeline,
        context.getWorkload().createGatewayClock(gatewayId),
        new UnsafeBuffer(new byte[Limits.MAX_PAYLOAD_LENGTH]));
    this.gatewayId = gatewayId;
    this.credentials = credentials;
    this.context = context;
    this.trueTimeline = trueTimeline;
    thread =
        Thread.ofPlatform().name("application-" + gatewayId).daemon().start(this::runApplication);
  }

  @Override
  synchronized void startRecording(GatewayRecorder recorder) {
    super.startRecording(recorder);
    recorderFlusher = recorder::flush;
  }

  @Override
  synchronized void startLoad() {
    super.startLoad();
    nextArrivalNs = getNextArrivalNs();
  }

  ThreadContext getContext() {
    return context;
  }

  synchronized void setNetworkFaults(List<ActiveFault> faults) {
    trueTimeline.advanceTo(context.getTrueClock().nanoTime());
    setAvailable(faults.isEmpty());
    context.setDedicatedFaults(faults);
  }

  /** Makes the application thread close its client, and connect a new one. */
  void requestRestart() {
    isRestartRequested = true;
  }

  ClientStatus getStatus() {
    GatewayClient library = client;
    boolean isLoggedOn =
        library != null && !isRestartRequested && library.getState() == GatewayState.LOGGED_ON;
    synchronized (this) {
      return createStatus(
          credentials.ingresses().getFirst().node(),
          isLoggedOn,
          Math.max(0, nextSequence - nextOutcomeSequence));
    }
  }

  @Override
  public synchronized void onLoggedOn(long nextGatewaySequence) {
    trueTimeline.advanceTo(context.getTrueClock().nanoTime());
    nextSequence = Math.min(nextSequence, nextGatewaySequence);
    super.onLoggedOn(nextGatewaySequence);
  }

  @Override
  public synchronized void onAcknowledged(
      long gatewaySequence, long sequence, long declaredBoundNs) {
    recordOutcome(gatewaySequence);
    super.onAcknowledged(gatewaySequence, sequence, declaredBoundNs);
  }

  @Override
  public synchronized void onRefused(long gatewaySequence, RefusalReason reason) {
    recordOutcome(gatewaySequence);
    super.onRefused(gatewaySequence, reason);
  }

  @Override
  public synchronized void onClockStatus(ClockStatus status) {
    super.onClockStatus(status);
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (!isClosed && !isRestartRequested) {
      super.onStateChanged(state, reason);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runApplication() {
    try {
      do {
        runClient();
      } while (!isClosed);
    } catch (GatewayException | InterruptedException | RuntimeException e) {
      if (!isClosed) {
        context.reportClientError("gateway " + gatewayId + " failed: " + e);
      }
    }
  }

  private void runClient() throws GatewayException, InterruptedException {
    isRestartRequested = false;
    Workload workload = context.getWorkload();
    var timeline =
        ClientTimeline.createHolding(
            context.getTrueClock(),
            workload.createGatewayPath(gatewayId),
            workload.createGatewayRawOscillator(gatewayId));
    var clockSource = new FrameClockSource(workload.createGatewayClock(gatewayId), timeline);
    GatewaySettings settings =
        GatewaySettings.create(credentials)
            .withClockSource(clockSource)
            .withLogonTimeout(LocalCluster.START_TIMEOUT);
    try (var library =
        GatewayClient.connect(settings, this, context.createDedicatedNetwork(timeline))) {
      boolean isRestart = client != null;
      client = library;
      if (isRestart) {
        setScheduling(true);
      }
      while (!Thread.interrupted() && !isRestartRequested) {
        long nowNs = context.getTrueClock().nanoTime();
        submitDueOrders(nowNs);
        LockSupport.parkNanos(Math.min(MAX_SLEEP_NS, nextArrivalNs - nowNs));
      }
      if (isRestartRequested) {
        setScheduling(false);
      }
    }
  }

  /** A gateway schedules no orders while it restarts. */
  private synchronized void setScheduling(boolean isScheduling) {
    long nowNs = trueTimeline.advanceTo(context.getTrueClock().nanoTime());
    skipArrivals(nowNs);
    setAvailable(isScheduling);
    nextArrivalNs = isScheduling ? getNextArrivalNs() : GatewaySchedule.END;
  }

  private synchronized void submitDueOrders(long nowNs) {
    submitArrivals(nowNs, orderSink);
    nextArrivalNs = getNextArrivalNs();
    recorderFlusher.run();
  }

  private long submitOrder(long stampNs, DirectBuffer payload, int offset, int length) {
    try {
      long gatewaySequence =
          Objects.requireNonNull(client).submit(stampNs, payload, offset, length);
      nextSequence = Math.max(nextSequence, gatewaySequence + 1);
      return gatewaySequence;
    } catch (GatewayException e) {
      // The listener has reported the client's final state.
      return GatewayClient.BACKPRESSURE;
    }
  }

  private void recordOutcome(long gatewaySequence) {
    nextOutcomeSequence = gatewaySequence + 1;
    trueTimeline.advanceTo(context.getTrueClock().nanoTime());
  }

  /**
   * An order is stamped at its scheduled time, but the application thread wakes later. A frame that
   * read the clock in between would exclude that stamp, so its reading first submits such orders.
   */
  private final class FrameClockSource extends SimulatedClockSource {
    private final ClientTimeline timeline;

    FrameClockSource(SimulatedClock clock, ClientTimeline timeline) {
      super(clock, timeline, context);
      this.timeline = timeline;
    }

    @Override
    public long getTimeNs() {
      long readingNs = super.getTimeNs();
      if (nextArrivalNs <= timeline.getLastTimeNs()) {
        submitDueOrders(timeline.getLastTimeNs());
      }
      return readingNs;
    }
  }
}
