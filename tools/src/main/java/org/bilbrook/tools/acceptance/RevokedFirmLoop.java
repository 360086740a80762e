package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.ExactChecks;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;

/**
 * A firm that trades and reads the feed, is revoked during the load, and then keeps starting new
 * clients at every endpoint until the recording stops. Each of its payloads is its true time.
 */
final class RevokedFirmLoop
    implements Callable<ExactChecks.Revocation>, GatewayListener, FeedListener {
  private static final long ORDER_INTERVAL_NS = 10_000_000;
  private static final long RESTART_INTERVAL_NS = 500_000_000;
  private static final long IDLE_TIMEOUT_NS = 200_000;
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  private final RecordingContext context;
  private final Credentials firm;
  private final ClusterConfig cluster;
  private final int gatewayId;
  private final TrueClock clock;
  private final FutureTask<Long> confirmationTimeNs = new FutureTask<>(this::revokeFirm);
  private volatile boolean isRevoking;
  private volatile boolean isStopped;
  private long gatewayStartNs;
  private long lastLogonNs = Long.MIN_VALUE;
  private long lastBatchNumber;
  private int rejectedGatewayCount;
  private int rejectedParticipantCount;

  RevokedFirmLoop(RecordingContext context, Credentials firm, ClusterConfig cluster) {
    this.context = context;
    this.firm = firm;
    this.cluster = cluster;
    gatewayId = firm.gatewayIds().getFirst();
    clock = context.getClock();
  }

  void stopLoop() {
    isStopped = true;
  }

  /** Runs until the recording stops, and at least until the revocation must have taken effect. */
  @Override
  public ExactChecks.Revocation call() throws InterruptedException, ExecutionException {
    Thread.ofPlatform().daemon().start(confirmationTimeNs);
    try (var network = new NioNetwork(clock)) {
      pollUntilStopped(network);
    }
    return new ExactChecks.Revocation(
        gatewayId,
        confirmationTimeNs.get(),
        lastLogonNs,
        lastBatchNumber,
        rejectedGatewayCount,
        rejectedParticipantCount);
  }

  private void pollUntilStopped(Network network) throws InterruptedException, ExecutionException {
    var decryptor = new BatchDecryptor();
    var payload = new UnsafeBuffer(new byte[Long.BYTES]);
    EmbeddedGatewayClient gateway = startGateway(network);
    ParticipantClient participant = startParticipant(network, decryptor);
    long nextOrderNs = clock.nanoTime();
    long nextRestartNs = nextOrderNs;
    while (!isComplete()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      long nowNs = clock.nanoTime();
      if (nowNs >= nextOrderNs && !context.isLoadOver()) {
        nextOrderNs = nowNs + ORDER_INTERVAL_NS;
        payload.putLong(0, nowNs, ByteOrder.LITTLE_ENDIAN);
        gateway.submit(payload, 0, Long.BYTES);
      }
      if (nowNs >= nextRestartNs) {
        nextRestartNs = nowNs + RESTART_INTERVAL_NS;
        if (gateway.getState().isFinal()) {
          gateway.close();
          gateway = startGateway(network);
        }
        if (participant.getState() == FeedState.CLOSED) {
          participant.close();
          participant = startParticipant(network, decryptor);
        }
      }
      int workCount = gateway.doWork(nowNs) + participant.doWork(nowNs);
      network.awaitAndPoll(workCount == 0 ? IDLE_TIMEOUT_NS : 0);
    }
    gateway.close();
    participant.close();
  }

  private boolean isComplete() throws InterruptedException, ExecutionException {
    return isStopped
        && confirmationTimeNs.isDone()
        && clock.nanoTime() > confirmationTimeNs.get() + 3 * ExactChecks.Revocation.TIMEOUT_NS;
  }

  private EmbeddedGatewayClient startGateway(Network network) {
    gatewayStartNs = clock.nanoTime();
    return new EmbeddedGatewayClient(
        GatewaySettings.create(rotateEndpoints(rejectedGatewayCount)),
        network,
        this,
        new SplittableRandom());
  }

  private ParticipantClient startParticipant(Network network, BatchDecryptor decryptor) {
    return new ParticipantClient(
        rotateEndpoints(rejectedParticipantCount),
        ParticipantSettings.createDefault(),
        network,
        decryptor,
        this);
  }

  private Credentials rotateEndpoints(int distance) {
    List<Endpoint> ingresses = new ArrayList<>(firm.ingresses());
    List<Endpoint> relays = new ArrayList<>(firm.relays());
    Collections.rotate(ingresses, distance);
    Collections.rotate(relays, distance);
    return new Credentials(
        firm.firm(), firm.token(), firm.caCertificate(), firm.gatewayIds(), ingresses, relays);
  }

  /** Repeats the revocation until every ingress and relay confirms it, and returns that time. */
  private long revokeFirm() throws IOException, InterruptedException {
    RecordOptions options = context.getOptions();
    Thread.sleep(
        options
            .duration()
            .multipliedBy(new SplittableRandom(options.seed()).nextInt(20, 60))
            .dividedBy(100));
    context.reportFault("revoke_firm " + firm.firm());
    isRevoking = true;
    long deadlineNs = clock.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    try (AdminClient client = AdminClient.open(cluster)) {
      for (String reason = tryRevoke(client); !reason.isEmpty(); reason = tryRevoke(client)) {
        if (clock.nanoTime() > deadlineNs) {
          context.reportFailure("the revocation was not confirmed: " + reason);
          break;
        }
        AdminClient.awaitRetry();
      }
    }
    return clock.nanoTime();
  }

  /** Returns why the revocation is unconfirmed, or an empty string. */
  private String tryRevoke(AdminClient client) {
    try {
      var manager = new FirmManager(client, ATTEMPT_TIMEOUT);
      manager.revokeFirm(firm.firm());
      return manager.awaitPropagation().stream()
          .filter(name -> cluster.getNode(name).role() != NodeRole.REPLICA)
          .collect(Collectors.joining(", "));
    } catch (IOException e) {
      return e.toString();
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    // The checker finds this firm's orders in the feed, since a revocation can cut off outcomes.
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    // A refusal gives the firm nothing.
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    lastLogonNs = gatewayStartNs;
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (state == GatewayState.REJECTED && isRevoking) {
      rejectedGatewayCount++;
    } else if (state == GatewayState.REJECTED || state == GatewayState.FENCED) {
      context.reportFailure("gateway " + gatewayId + " is " + state + ": " + reason);
    }
  }

  @Override
  public void onBatch(Delivery delivery) {
    lastBatchNumber = Math.max(lastBatchNumber, delivery.getBatch().getBatchNumber());
  }

  @Override
  public void onError(FeedException error) {
    if (error.getReason() == FeedException.Reason.UNAUTHORIZED && isRevoking) {
      rejectedParticipantCount++;
    } else {
      context.reportFailure("the participant of firm " + firm.firm() + " failed: " + error);
    }
  }
}
