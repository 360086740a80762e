package org.bilbrook.tools.scenario;

import java.util.List;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;

/** One term of a clock's error as clock events move it, and as the clock's owner reports it. */
final class ErrorTerm {
  private final double initialValue;
  private final ClockEvent[] events;
  private final double[] startValues;
  private final double[] reportedStartValues;
  private final double[] stepSums;
  private int eventIndex = -1;

  /** {@code events} must be sorted by start time; each cuts off a ramp that is still running. */
  ErrorTerm(double initialValue, List<ClockEvent> events) {
    this.initialValue = initialValue;
    this.events = events.toArray(new ClockEvent[0]);
    startValues = new double[this.events.length];
    reportedStartValues = new double[this.events.length];
    stepSums = new double[this.events.length + 1];
    for (int index = 0; index < this.events.length; index++) {
      startValues[index] = evaluateTerm(index - 1, this.events[index].startNs());
      reportedStartValues[index] = evaluateReported(index - 1, this.events[index].startNs());
      ClockEvent event = this.events[index];
      stepSums[index + 1] =
          stepSums[index] + (event.rampNs() == 0 ? event.targetNs() - startValues[index] : 0);
    }
  }

  double getValue(long timeNs) {
    return evaluateTerm(findEventIndex(timeNs), timeNs);
  }

  /** Follows the value during and after a declared event; frozen during an undeclared one. */
  double getReportedValue(long timeNs) {
    return evaluateReported(findEventIndex(timeNs), timeNs);
  }

  /** Returns the sum of the instantaneous changes up to {@code timeNs}. */
  double sumSteps(long timeNs) {
    return stepSums[findEventIndex(timeNs) + 1];
  }

  /** Searches from the previous result, since successive times are close. */
  private int findEventIndex(long timeNs) {
    while (eventIndex + 1 < events.length && events[eventIndex + 1].startNs() <= timeNs) {
      eventIndex++;
    }
    while (eventIndex >= 0 && events[eventIndex].startNs() > timeNs) {
      eventIndex--;
    }
    return eventIndex;
  }

  private double evaluateReported(int index, long timeNs) {
    return index < 0 || events[index].declared()
        ? evaluateTerm(index, timeNs)
        : reportedStartValues[index];
  }

  private double evaluateTerm(int index, long timeNs) {
    if (index < 0) {
      return initialValue;
    }
    ClockEvent event = events[index];
    long elapsedNs = timeNs - event.startNs();
    if (elapsedNs >= event.rampNs()) {
      return event.targetNs();
    }
    return startValues[index]
        + (event.targetNs() - startValues[index]) * elapsedNs / event.rampNs();
  }
}
