package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.SimulatedNetwork;

/** A real client that compares each delivery with the log, and records its timing. */
final class RecordingParticipant implements FeedListener {
  /**
   * One delivery.
   *
   * @param modelThresholdPpm identifies the model in force; 0 without one
   */
  record Received(
      long batchNumber,
      int startIndex,
      boolean isLate,
      long timeNs,
      long releaseTimeNs,
      int compensationNs,
      int modelThresholdPpm) {}

  final String host;
  final SimulatedNetwork network;
  final ParticipantClient client;
  final List<Received> deliveries = new ArrayList<>();
  FeedException error;
  FeedPosition position;
  private final SimulatedTree tree;

  RecordingParticipant(
      SimulatedTree tree,
      SimulatedNetwork network,
      Credentials credentials,
      ParticipantSettings settings) {
    this(tree, network, network, credentials, settings);
  }

  /** {@code clientNetwork} is {@code network} or a decorator of it. */
  RecordingParticipant(
      SimulatedTree tree,
      SimulatedNetwork network,
      Network clientNetwork,
      Credentials credentials,
      ParticipantSettings settings) {
    this.tree = tree;
    this.network = network;
    host = network.getHost();
    client =
        new ParticipantClient(credentials, settings, clientNetwork, new BatchDecryptor(), this);
    network.addAgent(client);
  }

  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    long batchNumber = batch.getBatchNumber();
    assertTrue(batchNumber <= tree.log.getLastBatchNumber(), "batch is not committed");
    assertEquals(getBytes(tree.log.getBatch(batchNumber)), getBytes(batch));
    if (!deliveries.isEmpty()) {
      assertEquals(getLastBatchNumber() + 1, batchNumber);
    }
    position = delivery.getPosition();
    deliveries.add(
        new Received(
            batchNumber,
            delivery.getStartIndex(),
            delivery.isLate(),
            tree.getMarketTimeNs(),
            delivery.getReleaseTimeNs(),
            delivery.getPathCompensationNs(),
            delivery.hasModel() ? delivery.getModel().getThresholdPpm() : 0));
  }

  @Override
  public void onError(FeedException feedError) {
    error = feedError;
  }

  long getLastBatchNumber() {
    return deliveries.isEmpty() ? 0 : deliveries.getLast().batchNumber();
  }

  Received getDelivery(long batchNumber) {
    return deliveries.get((int) (batchNumber - deliveries.getFirst().batchNumber()));
  }

  /** Returns the number of late deliveries after {@code batchNumber}. */
  long countLateAfter(long batchNumber) {
    return deliveries.stream().filter(d -> d.batchNumber() > batchNumber && d.isLate()).count();
  }

  private static UnsafeBuffer getBytes(BatchView batch) {
    return new UnsafeBuffer(batch.getBuffer(), batch.getOffset(), batch.getLength());
  }
}
