package org.bilbrook.bench.acceptance;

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

/** One gateway client, and the record of its orders and outcomes. */
final class RecordingGateway implements GatewayListener, Closeable {
  private final RecordingContext context;
  private final int gatewayId;
  private final NoisyClock clock;
  private final EmbeddedGatewayClient client;
  private final RowWriter orders;
  private final RowWriter outcomes;
  private long lastSequence;

  RecordingGateway(RecordingContext context, GatewaySettings settings, Network network)
      throws IOException {
    this.context = context;
    gatewayId = settings.gatewayId();
    clock =
        new NoisyClock(context.getOptions().seed(), gatewayId, context.getOptions().commonOffset());
    client =
        new EmbeddedGatewayClient(
            settings.withClockSource(clock), network, this, new SplittableRandom());
    Path directory = context.getOptions().outputDirectory();
    orders =
        context.createWriter(
            Manifest.getOrderFile(directory, gatewayId), Manifest.ORDER_COLUMN_COUNT);
    outcomes =
        context.createWriter(
            Manifest.getOutcomeFile(directory, gatewayId), Manifest.OUTCOME_COLUMN_COUNT);
  }

  EmbeddedGatewayClient getClient() {
    return client;
  }

  /** Returns the highest acknowledged sequence number. */
  long getLastSequence() {
    return lastSequence;
  }

  /** Submits an order whose true time is now. One that meets backpressure is not an order. */
  void submitOrder(MutableDirectBuffer scratch) {
    int length =
        Payloads.writePayload(
            scratch, context.getOptions().seed(), gatewayId, client.getNextGatewaySequence());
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
    if (nextGatewaySequence != 1) {
      context.reportError("gateway " + gatewayId + " has submitted orders before; add new firms");
    }
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (state == GatewayState.FENCED || state == GatewayState.REJECTED) {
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
