package org.bilbrook.checker;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
 * @param marketTimeOffsetNs market time minus true time, or {@link #UNKNOWN_OFFSET}
 * @param timeUncertaintyNs largest error of a comparison of times from two machines; 0 on one
 * @param exactChecks null for the benchmark's definitions
 */
public record RunDescription(
    String scenarioName,
    long loadStartNs,
    long measurementStartNs,
    long measurementEndNs,
    List<Gateway> gateways,
    List<Participant> participants,
    List<Fault> faults,
    Settings settings,
    long marketTimeOffsetNs,
    long timeUncertaintyNs,
    @Nullable ExactChecks exactChecks) {

  /** With {@link ExactChecks}, market time is then inferred from each batch's declared bounds. */
  public static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  /** The time of an event that does not occur. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The service's {@code spread_target} and {@code max_window}. */
  public record Settings(long spreadTargetNs, long maxWindowNs) {}

  /**
   * One gateway's health and clock events.
   *
   * @param namedByClockEvent whether it has a clock event at any time
   * @param undeclaredEventStartNs start of its first undeclared clock event, or {@link #NEVER}
   * @param backdatingStartNs start of its first {@code backdate} event, or {@link #NEVER}
   * @param backdatingEndNs when its backdating has returned to 0 for good, or {@link #NEVER}
   * @param degradations the intervals in which its error exceeds 150 microseconds, in time order
   * @param threaded whether it is the threaded client, in a process of its own
   * @param rateLimit its share of its firm's limit in orders a second, or 0
   * @param clockEvents when its clock events apply; null derives their start from the other
   *     components, without an end
   */
  public record Gateway(
      boolean healthy,
      boolean namedByClockEvent,
      long undeclaredEventStartNs,
      long backdatingStartNs,
      long backdatingEndNs,
      List<Degradation> degradations,
      boolean threaded,
      Role role,
      long rateLimit,
      InjectedPath path,
      @Nullable ClockEvents clockEvents) {

    /** The time in which the service must clear the flag and the penalty of a repaired clock. */
    static final long CLOCK_RECOVERY_DURATION_NS = 10 * RunPeriods.NANOS_PER_SECOND;

    /**
     * From the start of the first event until the last has restored the clock, or {@link #NEVER}.
     */
    public record ClockEvents(long startNs, long endNs) {}

    /** An identifier whose submissions were not recorded, so that its records are skipped. */
    public static final Gateway UNRECORDED =
        new Gateway(false, true, NEVER, NEVER, List.of(), false, Role.UNRECORDED, 0);

    /** What a gateway submits. */
    public enum Role {
      TRADER,
      PUBLISHER,
      UNRECORDED
    }

    /** Describes a gateway without injected delays. */
    public Gateway(
        boolean healthy,
        boolean namedByClockEvent,
        long undeclaredEventStartNs,
        long backdatingStartNs,
        List<Degradation> degradations,
        boolean threaded,
        Role role,
        long rateLimit) {
      this(
          healthy,
          namedByClockEvent,
          undeclaredEventStartNs,
          backdatingStartNs,
          NEVER,
          degradations,
          threaded,
          role,
          rateLimit,
          InjectedPath.DIRECT,
          null);
    }

    /** Describes an embedded client that trades without a rate limit. */
    public Gateway(
        boolean healthy,
        boolean namedByClockEvent,
        long undeclaredEventStartNs,
        long backdatingStartNs,
        List<Degradation> degradations) {
      this(
          healthy,
          namedByClockEvent,
          undeclaredEventStartNs,
          backdatingStartNs,
          degradations,
          false,
          Role.TRADER,
          0);
    }

    /** Returns whether a clock event, or the recovery from it, overlaps {@code [fromNs, toNs]}. */
    boolean hasClockEvent(long fromNs, long toNs) {
      if (!namedByClockEvent) {
        return false;
      } else if (clockEvents != null) {
        return toNs >= clockEvents.startNs()
            && fromNs - CLOCK_RECOVERY_DURATION_NS <= clockEvents.endNs();
      }
      return degradations.isEmpty()
          || toNs
              >= Math.min(
                  Math.min(undeclaredEventStartNs, backdatingStartNs),
                  degradations.getFirst().startNs());
    }

    boolean isBackdatingAt(long trueTimeNs) {
      return trueTimeNs >= backdatingStartNs && trueTimeNs < backdatingEndNs;
    }
  }

  /**
   * An interval in which a clock event keeps |mean error| + 2 standard deviations, or the
   * backdating amount, above 150 microseconds.
   *
   * @param endNs {@link #NEVER} if the error does not return
   * @param declared whether the client library was told; detection time covers undeclared ones
   */
  public record Degradation(long startNs, long endNs, boolean declared) {
    /** The error above which a clock is degraded. */
    public static final long MIN_ERROR_NS = 150_000;
  }

  /**
   * One participant's health.
   *
   * @param returnTimesNs the end of each fault that names it, and the start of each fault on its
   *     relay; catch-up time runs from each until its next delivery without the late mark
   * @param threaded whether it is the threaded client, in a process of its own
   * @param injectedRoundTripNs the delay that the run adds between it and its relay
   */
  public record Participant(
      boolean healthy, List<Long> returnTimesNs, boolean threaded, long injectedRoundTripNs) {
    /** Describes a participant without injected delays. */
    public Participant(boolean healthy, List<Long> returnTimesNs, boolean threaded) {
      this(healthy, returnTimesNs, threaded, 0);
    }

    /** Describes an embedded client. */
    public Participant(boolean healthy, List<Long> returnTimesNs) {
      this(healthy, returnTimesNs, false);
    }
  }

  /**
   * One fault.
   *
   * @param description kind and target, for reports
   * @param endNs time of the restart, resumption, healing or reconnection
   * @param windowEndNs end of the fault window that begins at {@code startNs}; equal to {@code
   *     startNs} if the target is neither a replica nor an ingress
   */
  public record Fault(
      String description,
      long startNs,
      long endNs,
      long windowEndNs,
      Effect effect,
      Set<Impairment> impairments) {
    /** The time after a fault's end in which its nodes restart and become ready. */
    public static final long RECOVERY_DURATION_NS = 7 * RunPeriods.NANOS_PER_SECOND;

    /** Describes a fault that the service must mask. */
    public Fault(String description, long startNs, long endNs, long windowEndNs, Effect effect) {
      this(description, startNs, endNs, windowEndNs, effect, Set.of());
    }

    /** What a correct service can fail to provide during a fault and the recovery from it. */
    public enum Impairment {
      /** Orders and probes can reach the leader late. */
      ORDER_ENTRY,
      /** Batches can reach healthy participants late. */
      DELIVERY,
      /** The leader can lose the reports of every edge relay, which halts trading. */
      RELAY_REPORTS
    }

    /** The consequence of a fault that a figure or a check depends on. */
    public enum Effect {
      /** The target is {@code all_replicas}. */
      FULL_RESTART,
      /** An ingress loses the state of its rate limiters. */
      INGRESS_RESTART,
      /** Trading must halt, as when the replicas' disks are full. */
      HALT,
      OTHER
    }

    boolean isFullRestart() {
      return effect == Effect.FULL_RESTART;
    }

    /** Returns whether the fault or the recovery from it overlaps {@code [fromNs, toNs]}. */
    public boolean overlapsWithRecovery(long fromNs, long toNs) {
      return toNs >= startNs && fromNs - RECOVERY_DURATION_NS <= endNs;
    }

    public boolean hasWindow() {
      return windowEndNs > startNs;
    }

    boolean isInWindow(long timeNs) {
      return timeNs >= startNs && timeNs < windowEndNs;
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
        settings,
        marketTimeOffsetNs,
        timeUncertaintyNs,
        exactChecks);
  }

  boolean hasExactChecks() {
    return exactChecks != null;
  }

  boolean hasAllFaults() {
    return exactChecks == null || exactChecks.hasAllFaults();
  }

  boolean hasMarketTimeOffset() {
    return marketTimeOffsetNs != UNKNOWN_OFFSET;
  }
}
