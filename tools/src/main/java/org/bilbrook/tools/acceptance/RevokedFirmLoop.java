package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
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
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;

/**
 * A firm that trades and reads the feed, is revoked during the load, and then keeps starting new
 * clients at every endpoint until the recording stops. Each of its payloads is its true time.
 */
final class RevokedFirmLoop
    implements Callable<Timeline.Revocation>, GatewayListener, FeedListener {
  private static final long ORDER_INTERVAL_NS = 10_000_000;
  private static final long RESTART_INTERVAL_NS = 500_000_000;
  private static final long IDLE_TIMEOUT_NS = 200_000;
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(2);

  private final RecordingContext context;
  private final Credentials firm;
  private final Path clusterFile;
  private final int gatewayId;
  private final NoisyClock clock;
  private final FutureTask<Long> confirmationTimeNs = new FutureTask<>(this::revokeFirm);
  private volatile boolean isRevoking;
  private long gatewayStartNs;
  private long lastLogonNs = Long.MIN_VALUE;
  private long lastBatchNumber;
  private int rejectedGatewayCount;
  private int rejectedParticipantCount;

  RevokedFirmLoop(RecordingContext context, Credentials firm, Path clusterFile) {
    this.context = context;
    this.firm = firm;
    this.clusterFile = clusterFile;
    gatewayId = firm.gatewayIds().getFirst();
    clock = context.createClock(gatewayId);
  }

  /** Runs until the recording stops, and at least until the revocation must have taken effect. */
  @Override
  public Timeline.Revocation call() throws InterruptedException, ExecutionException {
    Thread.ofPlatform().daemon().start(confirmationTimeNs);
    try (var network = new NioNetwork()) {
      pollUntilStopped(network);
    }
    return new Timeline.Revocation(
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
    long nextOrderNs = System.nanoTime();
    long nextRestartNs = nextOrderNs;
    while (!isComplete()) {
      long nowNs = System.nanoTime();
      if (nowNs >= nextOrderNs && context.getPhase() == RecordingContext.Phase.LOADING) {
        nextOrderNs = nowNs + ORDER_INTERVAL_NS;
        payload.putLong(0, nowNs, ByteOrder.LITTLE_ENDIAN);
        gateway.submit(clock.readClock(nowNs), payload, 0, Long.BYTES);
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
    return context.getPhase() == RecordingContext.Phase.STOPPED
        && confirmationTimeNs.isDone()
        && System.nanoTime() > confirmationTimeNs.get() + 3 * RevocationCheck.TIMEOUT_NS;
  }

  private EmbeddedGatewayClient startGateway(Network network) {
    gatewayStartNs = System.nanoTime();
    return new EmbeddedGatewayClient(
        GatewaySettings.create(rotateEndpoints(rejectedGatewayCount)).withClockSource(clock),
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

  /** Repeats the command until it names no node as unconfirmed, and returns that time. */
  private long revokeFirm() throws IOException, InterruptedException {
    RecordOptions options = context.getOptions();
    Thread.sleep(
        options
            .duration()
            .multipliedBy(new SplittableRandom(options.seed()).nextInt(20, 60))
            .dividedBy(100));
    context.reportFault("revoke_firm " + firm.firm());
    isRevoking = true;
    Path logFile = options.outputDirectory().resolve("revoke.log");
    ProcessBuilder command =
        ClusterNode.createCommand(options.outputDirectory(), "revoke", "firm revoke " + firm.firm())
            .redirectOutput(logFile.toFile());
    command.environment().put("BILBROOK_CONFIG", clusterFile.toAbsolutePath().toString());
    long deadlineNs = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    while (command.start().waitFor() != 0 || namesEndpoint(Files.readString(logFile))) {
      if (System.nanoTime() > deadlineNs) {
        context.reportError("the revocation was not confirmed: " + Files.readString(logFile));
        break;
      }
    }
    return System.nanoTime();
  }

  private boolean namesEndpoint(String output) {
    return Stream.concat(firm.ingresses().stream(), firm.relays().stream())
        .anyMatch(endpoint -> output.contains(endpoint.node()));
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
      context.reportError("gateway " + gatewayId + " is " + state + ": " + reason);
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
      context.reportError("the participant of firm " + firm.firm() + " failed: " + error);
    }
  }
}
