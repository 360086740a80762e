package org.bilbrook.checker;

import java.util.List;
import java.util.Objects;

/**
 * How much one host and its clients' threads delayed the run in an interval of true time. No figure
 * comes from a thread of the service.
 *
 * @param stallShare the largest steal share of one CPU, plus the share of the interval by which a
 *     sleeping probe woke late because of other programs or a pause; 1 if it cannot be measured
 * @param slowSyncShare the share of the interval in which a probe's disk syncs were slow
 * @param sources the stalls that ended in the interval
 */
public record HostDelay(
    long startNs, long endNs, double stallShare, double slowSyncShare, List<Source> sources) {

  /**
   * The stalls of one thread, or of the host if both lists of clients are empty.
   *
   * @param name unique among all hosts of the run, and the same in each interval
   * @param stalls in time order
   */
  public record Source(
      String name, List<Integer> gatewayIds, List<Integer> participantIndexes, List<Stall> stalls) {
    public static Source forHost(String name, List<Stall> stalls) {
      return new Source(name, List.of(), List.of(), stalls);
    }

    boolean isHost() {
      return gatewayIds.isEmpty() && participantIndexes.isEmpty();
    }
  }

  /** A manifest of 0.4.0 has no {@code sources}. */
  public HostDelay {
    sources = Objects.requireNonNullElse(sources, List.of());
  }
}
