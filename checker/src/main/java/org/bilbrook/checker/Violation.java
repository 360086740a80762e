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
  /** Two copies of a batch differ, or an acknowledgement and the feed declare different bounds. */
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
  UNMARKED_LATE;

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
