package org.bilbrook.client.participant;

import java.time.Duration;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.SystemClockSource;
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
 */
public record ParticipantSettings(
    long startSequence,
    Duration idleTimeout,
    Duration connectTimeout,
    ClockSource clockSource,
    @Nullable FeedPosition startPosition) {
  /** Value of {@code startSequence} that skips all released batches. */
  public static final long LIVE_END = 0;

  private static final Duration MIN_IDLE_TIMEOUT = Duration.ofMillis(300);

  /** Validates the fields. */
  public ParticipantSettings {
    if (startSequence < 0) {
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
    return new ParticipantSettings(sequence, idleTimeout, connectTimeout, clockSource);
  }

  /** Resumes after the batch whose {@link Delivery#getPosition} was saved. */
  public ParticipantSettings withStartPosition(FeedPosition position) {
    return new ParticipantSettings(
        position.nextSequence(), idleTimeout, connectTimeout, clockSource, position);
  }

  public ParticipantSettings withIdleTimeout(Duration timeout) {
    return new ParticipantSettings(
        startSequence, timeout, connectTimeout, clockSource, startPosition);
  }

  public ParticipantSettings withConnectTimeout(Duration timeout) {
    return new ParticipantSettings(startSequence, idleTimeout, timeout, clockSource, startPosition);
  }

  public ParticipantSettings withClockSource(ClockSource source) {
    return new ParticipantSettings(
        startSequence, idleTimeout, connectTimeout, source, startPosition);
  }
}
