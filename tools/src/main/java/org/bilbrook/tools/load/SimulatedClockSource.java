package org.bilbrook.tools.load;

import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.scenario.SimulatedClock;

/** Presents a {@link SimulatedClock} to the client library, which never sees true time. */
class SimulatedClockSource implements ClockSource {
  private final SimulatedClock clock;
  private final ClientTimeline timeline;
  private final ThreadContext context;

  /** Also slews the monotonic clock of {@code timeline}, if {@code clock} does that. */
  SimulatedClockSource(SimulatedClock clock, ClientTimeline timeline, ThreadContext context) {
    if (clock.slewsMonotonicClock()) {
      timeline.setMonotonicSlew(timeNs -> clock.getSlewedErrorNs(context.toScenarioTimeNs(timeNs)));
    }
    this.clock = clock;
    this.timeline = timeline;
    this.context = context;
  }

  /** Computes the error first, so that the time this takes does not look like uplink delay. */
  @Override
  public long getTimeNs() {
    long errorNs = clock.drawProbeErrorNs(getScenarioTimeNs());
    return timeline.getTimeNs() + errorNs;
  }

  @Override
  public long getBoundNs() {
    return clock.getReportedBoundNs(getScenarioTimeNs());
  }

  @Override
  public int getStepCount() {
    return clock.getStepCount(getScenarioTimeNs());
  }

  private long getScenarioTimeNs() {
    return context.toScenarioTimeNs(timeline.getLastTimeNs());
  }
}
