package org.bilbrook.audit;

import java.util.OptionalLong;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.jspecify.annotations.Nullable;

/** What the log holds about one order or result. */
public sealed interface LoggedOutcome {
  /** Returns an order's corrected time, or the time at which a refusal or a result was logged. */
  long utcNs();

  /** Returns the gateway's owner at that time, or null if the history does not name it. */
  @Nullable Firm firm();

  int gatewayId();

  long gatewaySequence();

  /** What a record of the feed is. */
  enum Kind {
    ORDER,
    RESULT,
    SESSION_END
  }

  /** A record of the feed. Only an order has a stamp and a bound. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sequenced(
      long utcNs,
      @Nullable Firm firm,
      int gatewayId,
      long gatewaySequence,
      long sequence,
      long batchNumber,
      Kind kind,
      OptionalLong stampNs,
      int declaredBoundNs,
      byte[] payload)
      implements LoggedOutcome {}

  /**
   * A refused order, whose stamp and payload are not logged.
   *
   * @param maxOrdersPerSecond the firm's rate limit that the ingress applied; {@link
   *     Firm#NO_RATE_LIMIT} for another reason, or if the log does not record it
   * @param firmGatewayCount the number of gateways that shared that limit; 0 without one
   */
  record Refusal(
      long utcNs,
      @Nullable Firm firm,
      int gatewayId,
      long gatewaySequence,
      RefusalReason reason,
      long maxOrdersPerSecond,
      int firmGatewayCount)
      implements LoggedOutcome {}
}
