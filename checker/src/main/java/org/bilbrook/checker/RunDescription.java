package org.bilbrook.checker;

import java.util.List;

/**
 * What the checker knows about a run before the first order. Fault victims are drawn from the seed
 * and clients have logged on by then, so health is known for the whole run. Times are true time in
 * epoch nanoseconds.
 *
 * @param loadStartNs start of warm-up
 * @param measurementStartNs end of warm-up
 * @param measurementEndNs end of the load
 * @param gateways indexed by gateway identifier
 * @param participants indexed by participant index
 * @param spreadTargetNs the service's {@code spread_target}
 * @param marketTimeOffsetNs market time minus true time; 0 on one machine
 * @param timeUncertaintyNs largest error of a comparison of times from two machines; 0 on one
 */
public record RunDescription(
    String scenarioName,
    long loadStartNs,
    long measurementStartNs,
    long measurementEndNs,
    List<Gateway> gateways,
    List<Participant> participants,
    List<Fault> faults,
    long spreadTargetNs,
    long marketTimeOffsetNs,
    long timeUncertaintyNs) {

  /** The time of an event that does not occur. */
  public static final long NEVER = Long.MAX_VALUE;

  /**
   * One gateway's health and clock events.
   *
   * @param namedByClockEvent whether a flag on this gateway is legitimate
   * @param undeclaredEventStartNs start of its first undeclared clock event, or {@link #NEVER}
   * @param backdatingStartNs start of its first {@code backdate} event, or {@link #NEVER}
   * @param degradations the intervals in which its error exceeds 150 microseconds, in time order
   */
  public record Gateway(
      boolean healthy,
      boolean namedByClockEvent,
      long undeclaredEventStartNs,
      long backdatingStartNs,
      List<Degradation> degradations) {}

  /**
   * An interval in which a clock event keeps |mean error| + 2 standard deviations, or the
   * backdating amount, above 150 microseconds.
   *
   * @param endNs {@link #NEVER} if the error does not return
   * @param declared whether the client library was told; detection time covers undeclared ones
   */
  public record Degradation(long startNs, long endNs, boolean declared) {}

  /**
   * One participant's health.
   *
   * @param returnTimesNs the end of each fault that names it, and the start of each fault on its
   *     relay; catch-up time runs from each until its next delivery without the late mark
   */
  public record Participant(boolean healthy, List<Long> returnTimesNs) {}

  /**
   * One fault.
   *
   * @param description kind and target, for reports
   * @param endNs time of the restart, resumption, healing or reconnection
   * @param windowEndNs end of the fault window that begins at {@code startNs}; equal to {@code
   *     startNs} if the target is neither a replica nor an ingress
   * @param fullRestart whether the target is {@code all_replicas}
   */
  public record Fault(
      String description, long startNs, long endNs, long windowEndNs, boolean fullRestart) {
    boolean hasWindow() {
      return windowEndNs > startNs;
    }

    boolean overlapsWindow(long fromNs, long toNs) {
      return toNs >= startNs && fromNs < windowEndNs && hasWindow();
    }
  }

  /** Returns this description with {@code newFaults} in place of the scheduled faults. */
  public RunDescription withFaults(List<Fault> newFaults) {
    return new RunDescription(
        scenarioName,
        loadStartNs,
        measurementStartNs,
        measurementEndNs,
        gateways,
        participants,
        newFaults,
        spreadTargetNs,
        marketTimeOffsetNs,
        timeUncertaintyNs);
  }
}
