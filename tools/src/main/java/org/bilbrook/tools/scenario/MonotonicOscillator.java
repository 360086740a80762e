package org.bilbrook.tools.scenario;

/**
 * A client's monotonic clock: an arbitrary origin and the rate error of an undisciplined crystal,
 * so that it reveals nothing about true time.
 */
public record MonotonicOscillator(long originNs, double rateError) {
  private static final double MAX_RATE_ERROR = 50e-6;
  private static final long MIN_ORIGIN_NS = 1_000_000_000_000_000L;

  static MonotonicOscillator drawOscillator(SeededRandom random) {
    return new MonotonicOscillator(
        random.nextLong(MIN_ORIGIN_NS, 2 * MIN_ORIGIN_NS),
        random.nextDouble(-MAX_RATE_ERROR, MAX_RATE_ERROR));
  }

  /** Returns the reading after {@code elapsedNs} of true time. */
  public long toReadingNs(long elapsedNs) {
    return originNs + elapsedNs + (long) (elapsedNs * rateError);
  }

  /** Returns an elapsed true time, at most 3 ns too large, with at least that reading. */
  public long toElapsedNs(long readingNs) {
    if (readingNs >= Long.MAX_VALUE / 2) {
      return Long.MAX_VALUE / 2;
    }
    return readingNs <= 0 ? 0 : (long) ((readingNs - originNs) / (1 + rateError)) + 2;
  }
}
