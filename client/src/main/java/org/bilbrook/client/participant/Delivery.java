package org.bilbrook.client.participant;

import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.core.ordering.PairProbability;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;
import org.jspecify.annotations.Nullable;

/** One batch and the circumstances of its delivery. Valid only during the listener's call. */
public final class Delivery {
  private final BatchView batch = new BatchView();
  private final ResultStreams streams;
  private final StreamSection section = new StreamSection();
  private final ResultCursor cursor = new ResultCursor();
  private final ResultList mergedResults = new ResultList();
  private final ResultList deliveredResults = new ResultList();
  private DirectBuffer attachedResults = ResultList.NO_RECORDS;
  private @Nullable PublishedModel model;
  private long startSequence;
  private int startIndex;
  private long epoch;
  private long hash;
  private boolean isResultsOnly;
  private boolean hasInitialBacklog;
  private boolean hasEarlierRecord;
  private List<Endpoint> advertisedRelays = List.of();
  private boolean isLate;
  private long releaseTimeNs;
  private int pathCompensationNs;
  private int relayClockBoundNs;
  private long deliveryTimeNs;

  Delivery(ResultStreams streams) {
    this.streams = streams;
  }

  /**
   * Returns a cursor before the first of the results that this client can read, in sequence: the
   * public ones, or those of its topics, and the private ones that its firm receives or has
   * published. It omits those before the start. Each call resets the same cursor.
   */
  public ResultCursor getResults() {
    DirectBuffer records = attachedResults;
    if (!streams.isFiltered()) {
      mergedResults.clear();
      section.mergeResults(batch, attachedResults, mergedResults);
      records = mergedResults.getRecords();
    }
    deliveredResults.clear();
    for (cursor.wrap(records); cursor.next(); ) {
      if (cursor.getSequence() >= startSequence && !streams.isBeforeTopicStart(cursor)) {
        deliveredResults.appendResult(cursor);
      }
    }
    return cursor.wrap(deliveredResults.getRecords());
  }

  /**
   * Returns the batch, which is byte-identical for every participant. A private result has an empty
   * payload there. With topics, the batch has no records.
   */
  public BatchView getBatch() {
    return batch;
  }

  /** Returns the batch's events, unless they precede a record from before the start. */
  public List<MarketEvent> getEvents() {
    return startIndex > 0 || hasEarlierRecord ? List.of() : batch.decodeEvents();
  }

  /** Returns the relays that the service last advertised to this feed. The list is immutable. */
  public List<Endpoint> getAdvertisedRelays() {
    return advertisedRelays;
  }

  /** Returns whether this feed omits the orders or, with {@code withOrdering}, their payloads. */
  public boolean isResultsOnly() {
    return isResultsOnly;
  }

  /** Returns the encoded results that came beside the batch, as a recording stores them. */
  public DirectBuffer getAttachedResults() {
    return attachedResults;
  }

  /** Returns the index of the record with the start sequence number, and 0 in later batches. */
  public int getStartIndex() {
    return startIndex;
  }

  /** Returns the position after this batch. It is immutable, and may be kept. */
  public FeedPosition getPosition() {
    long nextSequence = batch.getNextSequence();
    return new FeedPosition(
        batch.getBatchNumber() + 1,
        nextSequence,
        epoch,
        hash,
        streams.getPendingStarts(nextSequence));
  }

  /**
   * Returns whether the relay sent this batch live, and the client now has every batch that was
   * released when it started, and so every snapshot at which it starts.
   */
  public boolean isAtLiveEnd() {
    return releaseTimeNs != 0 && !hasInitialBacklog;
  }

  /** Returns whether other participants may have had this batch over the spread target earlier. */
  public boolean isLate() {
    return isLate;
  }

  /** Returns the release time in market time, or 0 for a replayed batch. */
  public long getReleaseTimeNs() {
    return releaseTimeNs;
  }

  /** Returns how much earlier the relay sent the key because of this participant's path. */
  public int getPathCompensationNs() {
    return pathCompensationNs;
  }

  /** Returns how far the relay's clock may have been from market time. */
  public int getRelayClockBoundNs() {
    return relayClockBoundNs;
  }

  /** Returns the monotonic time, read after decryption, to which {@link #isLate} refers. */
  public long getDeliveryTimeNs() {
    return deliveryTimeNs;
  }

  /** Returns false in the results-only feed, or if the model's batch is no longer retained. */
  public boolean hasModel() {
    return model != null;
  }

  /**
   * Returns the model under which this batch was ordered. It is immutable, and may be kept.
   *
   * @throws IllegalStateException unless {@link #hasModel}
   */
  public Model getModel() {
    if (model == null) {
      throw new IllegalStateException(
          "model version " + batch.getModelVersion() + " is not retained");
    }
    return model.getModel();
  }

  /**
   * Returns the published probability that order {@code indexA} of this batch truly came before
   * order {@code indexB}, race penalties included. The orders must be of different gateways.
   */
  public double computeProbabilityFirst(int indexA, int indexB) {
    return PairProbability.computeProbabilityFirst(
        getModel(),
        batch.getGatewayId(Objects.checkIndex(indexA, batch.getOrderCount())),
        batch.getCorrectedTimeNs(indexA),
        batch.getGatewayId(Objects.checkIndex(indexB, batch.getOrderCount())),
        batch.getCorrectedTimeNs(indexB));
  }

  void setBatch(
      BatchView source,
      long startSequence,
      @Nullable PublishedModel modelInForce,
      long sessionEpoch,
      long batchHash) {
    this.startSequence = startSequence;
    epoch = sessionEpoch;
    hash = batchHash;
    batch.wrap(source.getBuffer(), source.getOffset(), source.getLength());
    startIndex = (int) Math.max(0, startSequence - source.getFirstSequence());
    model = modelInForce;
  }

  void setFeedState(boolean hasBacklog, boolean hasRecordBeforeStart, List<Endpoint> relays) {
    hasInitialBacklog = hasBacklog;
    hasEarlierRecord = hasRecordBeforeStart;
    advertisedRelays = relays;
  }

  void setView(DirectBuffer records, boolean isResultsOnlyFeed) {
    attachedResults = records;
    isResultsOnly = isResultsOnlyFeed;
  }

  void setTiming(PendingBatch key, boolean late, long nowNs) {
    isLate = late;
    releaseTimeNs = key.releaseTimeNs;
    pathCompensationNs = key.pathCompensationNs;
    relayClockBoundNs = key.clockBoundNs;
    deliveryTimeNs = nowNs;
  }
}
