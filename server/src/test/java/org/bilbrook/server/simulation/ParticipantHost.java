package org.bilbrook.server.simulation;

import org.bilbrook.client.Credentials;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.transport.SimulatedNetwork;

/** A participant that reads the feed from its start, and after a restart from its last position. */
final class ParticipantHost extends SimulatedHost implements FeedListener, ClockSource {
  private static final long CLOCK_BOUND_NS = 100_000;

  private final Credentials credentials;
  private ParticipantClient client;
  private long nextSequence = 1;
  private long lastBatchNumber;
  private long lastOnTimeTrueTimeNs;

  ParticipantHost(SimulatedCluster cluster, int firmId) {
    super(cluster, "participant-" + firmId);
    credentials = cluster.createCredentials(firmId);
  }

  @Override
  void start() {
    lastBatchNumber = 0;
    ParticipantSettings settings =
        ParticipantSettings.createDefault().withStartSequence(nextSequence).withClockSource(this);
    SimulatedNetwork network = createNetwork();
    client = new ParticipantClient(credentials, settings, network, new BatchDecryptor(), this);
    network.addAgent(client);
  }

  String getRelayName() {
    return client.getRelayName();
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the true time of the last delivery without the late mark. */
  long getLastOnTimeTrueTimeNs() {
    return lastOnTimeTrueTimeNs;
  }

  String describeState() {
    return "%s: %s at %s, next sequence %d, last on-time delivery at %d ns"
        .formatted(
            name, client.getState(), client.getRelayName(), nextSequence, lastOnTimeTrueTimeNs);
  }

  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    if (batch.getFirstSequence() + delivery.getStartIndex() != nextSequence
        || (lastBatchNumber != 0 && batch.getBatchNumber() != lastBatchNumber + 1)) {
      cluster.checker.reportViolation(
          Violation.Kind.WRONG_FEED,
          "%s expected sequence %d after batch %d, but received sequence %d in batch %d"
              .formatted(
                  name,
                  nextSequence,
                  lastBatchNumber,
                  batch.getFirstSequence(),
                  batch.getBatchNumber()));
    }
    lastBatchNumber = batch.getBatchNumber();
    nextSequence = batch.getNextSequence();
    if (!delivery.isLate()) {
      lastOnTimeTrueTimeNs = simulation.getTimeNs();
    }
    cluster.checker.recordDelivery(name, delivery);
  }

  @Override
  public void onError(FeedException error) {
    cluster.checker.reportViolation(Violation.Kind.WRONG_FEED, name + " stopped: " + error);
  }

  @Override
  long getMaxClockErrorNs() {
    return CLOCK_BOUND_NS;
  }

  @Override
  public long getTimeNs() {
    return getRealTimeNs();
  }

  @Override
  public long getBoundNs() {
    return CLOCK_BOUND_NS;
  }
}
