package org.bilbrook.tools.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.bilbrook.tools.scenario.Scenario.Surge;

/** The arrival rate's multiplier as a step function of time, up to the end of the run. */
final class RateProfile {
  private final long[] segmentEndsNs;
  private final double[] multipliers;

  RateProfile(List<Surge> surges, long endNs) {
    LongStream edgesNs =
        surges.stream()
            .flatMapToLong(
                surge -> LongStream.of(surge.startNs(), surge.startNs() + surge.durationNs()));
    segmentEndsNs =
        LongStream.concat(edgesNs.filter(edgeNs -> edgeNs < endNs), LongStream.of(endNs))
            .distinct()
            .sorted()
            .toArray();
    multipliers =
        Arrays.stream(segmentEndsNs)
            .mapToDouble(segmentEndNs -> computeMultiplier(surges, segmentEndNs - 1))
            .toArray();
  }

  int getSegmentCount() {
    return segmentEndsNs.length;
  }

  long getSegmentEndNs(int segmentIndex) {
    return segmentEndsNs[segmentIndex];
  }

  double getMultiplier(int segmentIndex) {
    return multipliers[segmentIndex];
  }

  /** Returns the highest mean multiplier of any period of {@code periodNs}, warm-up included. */
  double computePeakMultiplier(long periodNs) {
    return Arrays.stream(segmentEndsNs)
        .flatMap(edgeNs -> LongStream.of(edgeNs - periodNs, edgeNs))
        .mapToDouble(startNs -> integrateMultiplier(startNs, startNs + periodNs) / periodNs)
        .reduce(1, Math::max);
  }

  private double integrateMultiplier(long startNs, long endNs) {
    double sum = 0;
    long timeNs = startNs;
    for (int index = 0; index < multipliers.length; index++) {
      long nextTimeNs = Math.clamp(segmentEndsNs[index], timeNs, endNs);
      sum += multipliers[index] * (nextTimeNs - timeNs);
      timeNs = nextTimeNs;
    }
    return sum;
  }

  private static double computeMultiplier(List<Surge> surges, long timeNs) {
    return surges.stream()
        .filter(surge -> timeNs >= surge.startNs() && timeNs < surge.startNs() + surge.durationNs())
        .mapToDouble(Surge::multiplier)
        .reduce(1, (product, multiplier) -> product * multiplier);
  }
}
