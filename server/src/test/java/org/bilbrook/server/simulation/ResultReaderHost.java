package org.bilbrook.server.simulation;

import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A participant that reads results. After a restart it resumes, or starts at the snapshots again.
 */
final class ResultReaderHost extends SimulatedHost implements FeedListener {
  private final Credentials credentials;
  private final boolean isPublisher;
  private final List<String> topics;
  private final boolean isFromSnapshot;
  private ResultChecker.Reading reading;
  private ParticipantClient client;
  private FeedPosition position;

  /** {@code topics} is null for the full feed. */
  ResultReaderHost(
      SimulatedCluster cluster, int firmId, List<String> topics, boolean isFromSnapshot) {
    super(cluster, "reader-" + cluster.readers.size());
    credentials = cluster.createCredentials(firmId);
    isPublisher = firmId == cluster.gateways.size() - 1;
    this.topics = topics;
    this.isFromSnapshot = isFromSnapshot;
  }

  @Override
  void start() {
    ParticipantSettings settings = ParticipantSettings.createDefault().withStartSequence(1);
    settings = topics == null ? settings : settings.withTopics(topics);
    if (isFromSnapshot) {
      settings = settings.withStartAtLatestSnapshot();
    } else if (position != null) {
      settings = settings.withStartPosition(position);
    }
    reading =
        cluster.results.startReading(
            credentials.firm(), isPublisher, topics, settings.startSequence());
    SimulatedNetwork network = createNetwork();
    client = new ParticipantClient(credentials, settings, network, new BatchDecryptor(), this);
    network.addAgent(client);
  }

  long getNextSequence() {
    return client.getNextSequence();
  }

  @Override
  public void onBatch(Delivery delivery) {
    position = delivery.getPosition();
    cluster.results.recordDelivery(reading, delivery);
  }

  @Override
  public void onError(FeedException error) {
    boolean isGap = error.getReason() == FeedException.Reason.MISSING_RESULT;
    cluster.checker.reportViolation(
        isGap ? Violation.Kind.GAP_DETECTED_BY_CLIENT : Violation.Kind.WRONG_FEED,
        name + " stopped: " + error);
  }

  @Override
  long getMaxClockErrorNs() {
    return 100_000;
  }
}
