package org.bilbrook.tools.acceptance;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.bilbrook.tools.scenario.FaultKind;

/**
 * The parameters of one recording.
 *
 * @param outputDirectory must not hold an earlier record
 * @param spreadTarget the cluster's {@code spread_target}, used if its file is not given
 * @param commonOffset how far the gateways' common time source is ahead of this host's clock
 */
public record RecordOptions(
    Path outputDirectory,
    long seed,
    int ordersPerSecond,
    Duration duration,
    int gatewayThreadCount,
    Duration spreadTarget,
    Duration commonOffset,
    Set<FaultKind> faultKinds) {
  /** Validates the values. */
  public RecordOptions {
    if (ordersPerSecond < 1 || gatewayThreadCount < 1 || !duration.isPositive()) {
      throw new IllegalArgumentException(
          "the order rate, thread count and duration must be positive, but are %d, %d and %s"
              .formatted(ordersPerSecond, gatewayThreadCount, duration));
    }
  }
}
