package org.bilbrook.tools.scenario;

import java.util.List;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;

/** One term of a clock's error as clock events move it, and as the clock's owner reports it. */
final class ErrorTerm {
  private final double initialValue;
  private final ClockEvent[] events;
  private final double[] startValues;
  private final double[] reportedStartValues;

  /** {@code events} must be sorted by start time; each cuts off a ramp that is still running. */
  ErrorTerm(double initialValue, List<ClockEvent> events) {
    this.initialValue = initialValue;
    this.events = events.toArray(new ClockEvent[0]);
    startValues = new double[this.events.length];
    reportedStartValues = new double[this.events.length];
    for (int index = 0; index < this.events.length; index++) {
      startValues[index] = evaluateTerm(index - 1, this.events[index].startNs());
      reportedStartValues[index] = evaluateReported(index - 1, this.events[index].startNs());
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
    double sum = 0;
    for (int index = findEventIndex(timeNs); index >= 0; index--) {
      sum += events[index].rampNs() == 0 ? events[index].targetNs() - startValues[index] : 0;
    }
    return sum;
  }

  private int findEventIndex(long timeNs) {
    int index = events.length - 1;
    while (index >= 0 && events[index].startNs() > timeNs) {
      index--;
    }
    return index;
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
