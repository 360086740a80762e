package org.bilbrook.tools.scenario;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.ClockEvent.Kind;
import org.bilbrook.tools.scenario.Scenario.ClockGroup;

/**
 * One client's clock error as a function of scenario time: offset + drift + wander + jitter. Read
 * it at approximately non-decreasing times. Not thread-safe; no method allocates.
 */
public final class SimulatedClock {
  private final List<ClockEvent> events;
  private final boolean hasEvents;
  private final boolean slewsMonotonicClock;
  private final long[] declaredStepTimesNs;
  private final ErrorTerm offset;
  private final ErrorTerm jitterDeviation;
  private final ErrorTerm backdating;
  private final Drift drift;
  private final Wander wander;
  private final double maxWanderNs;
  private final JitterShape jitterShape;
  private final double boundMargin;
  private final long initialBoundNs;
  private final SeededRandom stampRandom;
  private final SeededRandom probeRandom;

  /** Draws the parameters from {@code random}. {@code events} must be sorted by start time. */
  SimulatedClock(ClockGroup group, List<ClockEvent> events, long startNs, SeededRandom random) {
    this.events = events;
    slewsMonotonicClock = group.slewsMonotonicClock();
    hasEvents = !events.isEmpty();
    declaredStepTimesNs =
        events.stream()
            .filter(event -> event.kind() == Kind.OFFSET_STEP && event.declared())
            .mapToLong(ClockEvent::startNs)
            .distinct()
            .toArray();
    offset =
        createTerm(group.offsetNs().draw(random), EnumSet.of(Kind.OFFSET_RAMP, Kind.OFFSET_STEP));
    jitterDeviation = createTerm(group.jitterNs().draw(random), EnumSet.of(Kind.JITTER_RAMP));
    backdating = createTerm(0, EnumSet.of(Kind.BACKDATE));
    long resyncIntervalNs = Math.round(group.resyncIntervalNs().draw(random));
    drift =
        new Drift(
            group.driftPpm().draw(random), resyncIntervalNs, random.nextLong(resyncIntervalNs));
    double wanderNs = group.wanderNs().draw(random);
    maxWanderNs = Wander.CLIP_DEVIATIONS * wanderNs;
    long streamSeed = random.nextLong();
    wander =
        new Wander(
            wanderNs,
            group.wanderTimeNs().draw(random),
            startNs,
            new SeededRandom(streamSeed, "wander", 0));
    jitterShape = group.jitterShape();
    boundMargin = group.boundMargin().draw(random);
    stampRandom = new SeededRandom(streamSeed, "stamp jitter", 0);
    probeRandom = new SeededRandom(streamSeed, "probe jitter", 0);
    initialBoundNs = computeBoundNs(Long.MIN_VALUE);
  }

  /** Returns the error apart from jitter and backdating. */
  public long getMeanErrorNs(long timeNs) {
    return Math.round(
        offset.getValue(timeNs) + drift.getErrorNs(timeNs) + wander.getErrorNs(timeNs));
  }

  public boolean slewsMonotonicClock() {
    return slewsMonotonicClock;
  }

  /** Returns the continuous part of the mean error, which a slewed monotonic clock shares. */
  public long getSlewedErrorNs(long timeNs) {
    return getMeanErrorNs(timeNs) - Math.round(offset.sumSteps(timeNs));
  }

  /** Draws what an order's stamp adds to the mean error: jitter and backdating. */
  public long drawStampDeviationNs(long timeNs) {
    return Math.round(
        jitterDeviation.getValue(timeNs) * jitterShape.drawJitter(stampRandom)
            + backdating.getValue(timeNs));
  }

  /** Draws the whole error of a reading that is not an order's stamp. */
  public long drawProbeErrorNs(long timeNs) {
    return getMeanErrorNs(timeNs)
        + Math.round(jitterDeviation.getValue(timeNs) * jitterShape.drawJitter(probeRandom));
  }

  /** Returns the margin times the largest error that the clock can reach, as far as declared. */
  public long getReportedBoundNs(long timeNs) {
    return hasEvents ? computeBoundNs(timeNs) : initialBoundNs;
  }

  /** Returns the number of declared steps up to {@code timeNs}. */
  public int getStepCount(long timeNs) {
    return Math.abs(Arrays.binarySearch(declaredStepTimesNs, timeNs) + 1);
  }

  /** Returns |mean error| + 2 standard deviations, or the backdating amount if that is larger. */
  public double getErrorMagnitudeNs(long timeNs) {
    return Math.max(
        Math.abs(getMeanErrorNs(timeNs)) + 2 * jitterDeviation.getValue(timeNs),
        Math.abs(backdating.getValue(timeNs)));
  }

  /** Returns the events that name this clock, sorted by start time. */
  public List<ClockEvent> getEvents() {
    return events;
  }

  private ErrorTerm createTerm(double initialValue, Set<Kind> kinds) {
    return new ErrorTerm(
        initialValue, events.stream().filter(event -> kinds.contains(event.kind())).toList());
  }

  private long computeBoundNs(long timeNs) {
    double offsetNs = offset.getReportedValue(timeNs);
    double deviationNs = jitterDeviation.getReportedValue(timeNs);
    double backdatingNs = backdating.getReportedValue(timeNs);
    double highestNs =
        offsetNs
            + Math.max(0, drift.getPeakNs())
            + maxWanderNs
            + deviationNs * jitterShape.getMaximum()
            + Math.max(0, backdatingNs);
    double lowestNs =
        offsetNs
            + Math.min(0, drift.getPeakNs())
            - maxWanderNs
            + deviationNs * jitterShape.getMinimum()
            + Math.min(0, backdatingNs);
    return (long) Math.ceil(boundMargin * Math.max(highestNs, -lowestNs));
  }
}
