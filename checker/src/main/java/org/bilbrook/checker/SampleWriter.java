package org.bilbrook.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;

/**
 * Writes sample.csv in sequence order: the orders of all measured races, and one run of consecutive
 * orders from the middle of the measurement period that holds 200,000 rows without a race.
 */
final class SampleWriter {
  static final String HEADER =
      "sequence,gateway_id,gateway_sequence,race_id,healthy,true_ns,stamp_ns,mean_error_ns,"
          + "reported_bound_ns,declared_bound_ns,corrected_ns,penalty_ns,model_version\n";

  private static final int CONSECUTIVE_ROW_COUNT = 200_000;

  /** Allows for error in the estimated rate when the run barely holds enough orders. */
  private static final double DURATION_MARGIN = 1.03;

  /** Earlier orders of the warm-up would show the models before they are learned. */
  private static final long MAX_WARM_UP_OVERLAP_NS = RunPeriods.NANOS_PER_SECOND / 2;

  private final RunDescription run;
  private final Writer writer;
  private final StringBuilder row = new StringBuilder();
  private final char[] rowChars = new char[512];
  private long baseLoadOrderCount;
  private int remainingRowCount = CONSECUTIVE_ROW_COUNT;
  private boolean hasStarted;

  SampleWriter(RunDescription run, Writer writer) throws IOException {
    this.run = run;
    this.writer = writer;
    writer.write(HEADER);
  }

  /** Starts the consecutive rows if, at the rate so far, they would be centred in the run. */
  void startBatch(long trueTimeNs) {
    if (!hasStarted && trueTimeNs >= run.measurementStartNs() - MAX_WARM_UP_OVERLAP_NS) {
      double nanosPerOrder =
          (double) (trueTimeNs - run.loadStartNs()) / Math.max(1, baseLoadOrderCount);
      long durationNs = (long) (DURATION_MARGIN * CONSECUTIVE_ROW_COUNT * nanosPerOrder);
      long remainingNs = run.measurementEndNs() - trueTimeNs;
      long measuredNs = run.measurementEndNs() - run.measurementStartNs();
      hasStarted = remainingNs <= Math.max(durationNs, measuredNs / 2 + durationNs / 2);
    }
  }

  void writeSample(SequencedOrder order, boolean isInMeasuredRace) {
    if (!isInMeasuredRace) {
      baseLoadOrderCount += order.raceId == GatewayRecorder.NO_RACE ? 1 : 0;
      if (!hasStarted || remainingRowCount == 0) {
        return;
      }
      remainingRowCount--;
    }
    row.setLength(0);
    row.append(order.sequence).append(',').append(order.gatewayId).append(',');
    row.append(order.gatewaySequence).append(',');
    if (isInMeasuredRace) {
      row.append(order.raceId);
    }
    row.append(order.isHealthy ? ",1," : ",0,").append(order.trueTimeNs).append(',');
    row.append(order.stampNs).append(',').append(order.meanErrorNs).append(',');
    row.append(order.reportedBoundNs).append(',').append(order.declaredBoundNs).append(',');
    row.append(order.correctedNs).append(',').append(order.penaltyNs).append(',');
    row.append(order.modelVersion).append('\n');
    row.getChars(0, row.length(), rowChars, 0);
    try {
      writer.write(rowChars, 0, row.length());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the sample: " + e.getMessage(), e);
    }
  }
}
