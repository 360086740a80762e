package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.Network;

/** One client of a gateway, and the record of its orders and outcomes. */
final class GatewayInstance implements GatewayListener, Closeable {
  private final RecordingContext context;
  private final int gatewayId;
  private final int instanceIndex;
  private final NoisyClock clock;
  private final EmbeddedGatewayClient client;
  private final RowWriter orders;
  private final RowWriter outcomes;
  private long lastSequence;
  private boolean hasLoggedOn;
  private boolean isReplaced;

  GatewayInstance(
      RecordingContext context,
      GatewaySettings settings,
      int instanceIndex,
      NoisyClock clock,
      Network network)
      throws IOException {
    this.context = context;
    this.instanceIndex = instanceIndex;
    this.clock = clock;
    gatewayId = settings.gatewayId();
    client =
        new EmbeddedGatewayClient(
            settings.withClockSource(clock), network, this, new SplittableRandom());
    Path directory = context.getOptions().outputDirectory();
    orders =
        context.createWriter(
            Manifest.getOrderFile(directory, gatewayId, instanceIndex),
            Manifest.ORDER_COLUMN_COUNT);
    outcomes =
        context.createWriter(
            Manifest.getOutcomeFile(directory, gatewayId, instanceIndex),
            Manifest.OUTCOME_COLUMN_COUNT);
  }

  EmbeddedGatewayClient getClient() {
    return client;
  }

  /** Returns the highest acknowledged sequence number. */
  long getLastSequence() {
    return lastSequence;
  }

  boolean hasLoggedOn() {
    return hasLoggedOn;
  }

  /** From now on, being fenced is no error. */
  void markReplaced() {
    isReplaced = true;
  }

  /** Submits an order whose true time is now. One that the client does not accept is no order. */
  void submitOrder(MutableDirectBuffer scratch) {
    int length =
        Payloads.writePayload(
            scratch,
            context.getOptions().seed(),
            gatewayId,
            instanceIndex,
            client.getNextGatewaySequence());
    long trueTimeNs = System.nanoTime();
    if (client.submit(clock.readClock(trueTimeNs), scratch, 0, length) > 0) {
      orders.appendValue(trueTimeNs);
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    lastSequence = Math.max(lastSequence, sequence);
    writeOutcome(gatewaySequence, sequence, declaredBoundNs);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    writeOutcome(gatewaySequence, -reason.getCode(), 0);
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    hasLoggedOn = true;
    if (instanceIndex > 0) {
      context.reportRestart(new Manifest.Restart(gatewayId, nextGatewaySequence));
    } else if (nextGatewaySequence != 1) {
      context.reportError("gateway " + gatewayId + " has submitted orders before; add new firms");
    }
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if ((state == GatewayState.FENCED && !isReplaced) || state == GatewayState.REJECTED) {
      context.reportError("gateway " + gatewayId + " is " + state + ": " + reason);
    }
  }

  @Override
  public void close() throws IOException {
    try (orders;
        outcomes) {
      client.close();
    }
  }

  private void writeOutcome(long gatewaySequence, long result, long boundNs) {
    outcomes.appendValue(gatewaySequence).appendValue(result);
    outcomes.appendValue(boundNs).appendValue(System.nanoTime());
  }
}
