package org.bilbrook.client.participant;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.SystemClockSource;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.protocol.feed.FeedCodec;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@link ParticipantClient}.
 *
 * @param startSequence the feed starts with the batch that holds this sequence number, or with the
 *     next batch to be released for {@link #LIVE_END}
 * @param idleTimeout the client moves to its next relay after this long without a message
 * @param connectTimeout the feed ends with an error after this long without a relay that supplies
 *     it; zero retries without limit
 * @param clockSource the host's clock; if it reports a bound, the relay can also compensate an
 *     asymmetric path
 * @param startPosition a saved position that the history must continue, or null
 * @param topics the feed has only these topics' results and the private ones; null for all records
 * @param includesEvents whether the feed starts with the events that precede its first record
 * @param includesOrdering whether a results-only firm gets the orders too, without their payloads
 */
public record ParticipantSettings(
    long startSequence,
    Duration idleTimeout,
    Duration connectTimeout,
    ClockSource clockSource,
    @Nullable FeedPosition startPosition,
    @Nullable List<String> topics,
    boolean includesEvents,
    boolean includesOrdering) {
  /** Value of {@code startSequence} that skips all released batches. */
  public static final long LIVE_END = 0;

  /** Value of {@code startSequence} that starts each topic at its latest complete snapshot. */
  public static final long LATEST_SNAPSHOT = FeedCodec.LATEST_SNAPSHOTS;

  private static final Duration MIN_IDLE_TIMEOUT = Duration.ofMillis(300);

  /** Validates the fields. */
  public ParticipantSettings {
    if (topics != null) {
      topics = List.copyOf(new LinkedHashSet<>(topics));
      StreamNames.encodeTopics(topics);
    }
    if (startSequence == LATEST_SNAPSHOT && (topics == null || topics.isEmpty())) {
      throw new IllegalArgumentException(
          "startSequence -1, the latest snapshot, needs topics; call withTopics first");
    }
    if (startSequence < LATEST_SNAPSHOT) {
      throw new IllegalArgumentException("startSequence is negative: " + startSequence);
    }
    if (idleTimeout.compareTo(MIN_IDLE_TIMEOUT) < 0) {
      throw new IllegalArgumentException(
          "idleTimeout must be at least " + MIN_IDLE_TIMEOUT + ", but is " + idleTimeout);
    }
    if (startPosition != null && startPosition.nextSequence() != startSequence) {
      throw new IllegalArgumentException(
          "startSequence " + startSequence + " contradicts " + startPosition);
    }
    if (connectTimeout.isNegative()) {
      throw new IllegalArgumentException("connectTimeout is negative: " + connectTimeout);
    }
  }

  /** Creates settings for all records. */
  public ParticipantSettings(
      long startSequence,
      Duration idleTimeout,
      Duration connectTimeout,
      ClockSource clockSource,
      @Nullable FeedPosition startPosition) {
    this(
        startSequence, idleTimeout, connectTimeout, clockSource, startPosition, null, false, false);
  }

  /** Creates settings without a saved position. */
  public ParticipantSettings(
      long startSequence, Duration idleTimeout, Duration connectTimeout, ClockSource clockSource) {
    this(startSequence, idleTimeout, connectTimeout, clockSource, null);
  }

  /** Returns settings that start at the live end, time out after 1 s and retry without limit. */
  public static ParticipantSettings createDefault() {
    return new ParticipantSettings(
        LIVE_END, Duration.ofSeconds(1), Duration.ZERO, SystemClockSource.createWithoutBound());
  }

  public ParticipantSettings withStartSequence(long sequence) {
    return new ParticipantSettings(
        sequence,
        idleTimeout,
        connectTimeout,
        clockSource,
        null,
        topics,
        includesEvents,
        includesOrdering);
  }

  /**
   * Limits the feed to the results of {@code names}, which may be empty, and the private results.
   * Batches then have no records; read {@link Delivery#getResults}.
   */
  public ParticipantSettings withTopics(Collection<String> names) {
    return new ParticipantSettings(
        startSequence,
        idleTimeout,
        connectTimeout,
        clockSource,
        startPosition,
        List.copyOf(names),
        includesEvents,
        includesOrdering);
  }

  /** Starts each topic at its latest complete snapshot, or without one at its first result. */
  public ParticipantSettings withStartAtLatestSnapshot() {
    return withStartSequence(LATEST_SNAPSHOT);
  }

  /** Resumes after the batch whose {@link Delivery#getPosition} was saved. */
  public ParticipantSettings withStartPosition(FeedPosition position) {
    return new ParticipantSettings(
        position.nextSequence(),
        idleTimeout,
        connectTimeout,
        clockSource,
        position,
        topics,
        includesEvents,
        includesOrdering);
  }

  /** Starts with the market events before the first record, instead of with that record's batch. */
  public ParticipantSettings withEvents() {
    return new ParticipantSettings(
        startSequence,
        idleTimeout,
        connectTimeout,
        clockSource,
        startPosition,
        topics,
        true,
        includesOrdering);
  }

  /**
   * Gives a firm with only the role {@code results} the models, and the orders with empty payloads,
   * which it needs for a recording. It has no effect on the full feed, or with topics.
   */
  public ParticipantSettings withOrdering() {
    return new ParticipantSettings(
        startSequence,
        idleTimeout,
        connectTimeout,
        clockSource,
        startPosition,
        topics,
        includesEvents,
        true);
  }

  public ParticipantSettings withIdleTimeout(Duration timeout) {
    return new ParticipantSettings(
        startSequence,
        timeout,
        connectTimeout,
        clockSource,
        startPosition,
        topics,
        includesEvents,
        includesOrdering);
  }

  public ParticipantSettings withConnectTimeout(Duration timeout) {
    return new ParticipantSettings(
        startSequence,
        idleTimeout,
        timeout,
        clockSource,
        startPosition,
        topics,
        includesEvents,
        includesOrdering);
  }

  public ParticipantSettings withClockSource(ClockSource source) {
    return new ParticipantSettings(
        startSequence,
        idleTimeout,
        connectTimeout,
        source,
        startPosition,
        topics,
        includesEvents,
        includesOrdering);
  }
}
