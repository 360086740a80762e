package org.bilbrook.checker;

import java.util.Locale;

/** The violation counters of the report. */
enum Violation {
  /** An acknowledged order is not in the feed with its payload. */
  LOST,
  /** An order is in the feed at another sequence number than its acknowledgement names. */
  MOVED,
  /** An order has two outcomes, or the feed has an order twice or one that was never submitted. */
  DUPLICATED,
  /** A participant's batches or sequence numbers are not consecutive. */
  GAP,
  /**
   * Two copies of a batch differ, the hash chain or epoch breaks, or an acknowledgement and the
   * feed declare different bounds.
   */
  DIVERGENT,
  /** A gateway's orders or outcomes are out of its own sequence. */
  GATEWAY_SEQUENCE,
  /** A pair is against true time although further apart than its declared bounds. */
  TRUE_TIME,
  /** A pair overrides a published probability that it must respect. */
  PROBABILITY,
  /** A refused or fenced order is in the feed. */
  REFUSED_BUT_SEQUENCED,
  /** A plaintext or an acknowledgement was obtained before the release time. */
  EARLY_RELEASE,
  /** A late delivery has no late mark. */
  UNMARKED_LATE,
  /** An order is in the feed although its window had closed. */
  LATE_ACCEPTED,
  /** Corrected times are outside their declared bounds. */
  DECLARED_BOUND,
  /** A publisher's result was refused, or a record is in the wrong part of its batch. */
  RESULT,
  /** A degraded clock is not flagged and penalized, or stays so after its recovery. */
  CLOCK_FLAG,
  /** One participant is reliably ahead of another. */
  FIRST_DELIVERY,
  /** A gateway was admitted beyond its rate limit, or limited within it or without having one. */
  RATE_LIMIT,
  /** Trading did not halt while the disks were full, or halted without a cause. */
  HALT,
  /** A revoked firm logged on, traded or received a batch, or was not told of its revocation. */
  REVOCATION,
  /** Healthy participants receive batches beyond the spread target, or marked late. */
  SPREAD,
  /** Two deliveries of a batch without the late mark are further apart than the spread target. */
  ON_TIME_SPREAD,
  /** Orders that were sent in time, with a usable clock, are refused without a cause. */
  PUNCTUAL_REFUSAL,
  /** A good clock is flagged. */
  FALSE_FLAG,
  /**
   * Good clocks' orders are against true time although further apart than their reported bounds.
   */
  REPORTED_BOUND,
  /** A gateway wins far more or fewer races than its clock's error explains. */
  WIN_RATIO,
  /** Most declared bounds of a healthy gateway are wider than its probes require. */
  LOOSE_BOUND;

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
