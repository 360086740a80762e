package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.IntCountsHistogram;

/** Each healthy participant's median lead over the audience's median delivery time. */
final class LeadStatistics {
  private static final long UNIT_NS = 64;
  private static final long MAX_MAGNITUDE = 1 << 24;

  // A histogram holds no negative value, so each sign has its own.
  private final IntCountsHistogram[] leads;
  private final IntCountsHistogram[] lags;

  LeadStatistics(int healthyCount) {
    leads = new IntCountsHistogram[healthyCount];
    lags = new IntCountsHistogram[healthyCount];
    Arrays.setAll(leads, _ -> new IntCountsHistogram(MAX_MAGNITUDE, 2));
    Arrays.setAll(lags, _ -> new IntCountsHistogram(MAX_MAGNITUDE, 2));
  }

  /** {@code deliveryTimesNs} starts with one time for each healthy participant. */
  void recordBatch(long[] deliveryTimesNs, long medianNs) {
    for (int i = 0; i < leads.length; i++) {
      long leadNs = medianNs - deliveryTimesNs[i];
      long magnitude = Math.min(MAX_MAGNITUDE, (Math.abs(leadNs) + UNIT_NS / 2) / UNIT_NS);
      (leadNs >= 0 ? leads : lags)[i].recordValue(magnitude);
    }
  }

  /** Returns nothing if no batch was recorded. */
  List<Double> getMedianLeadsUs() {
    List<Double> mediansUs = new ArrayList<>();
    for (int i = 0; i < leads.length; i++) {
      long leadCount = leads[i].getTotalCount();
      long lagCount = lags[i].getTotalCount();
      if (leadCount + lagCount > 0) {
        boolean isLeading = leadCount >= lagCount;
        double percentile = 50.0 * Math.abs(leadCount - lagCount) / Math.max(leadCount, lagCount);
        long magnitude = (isLeading ? leads : lags)[i].getValueAtPercentile(percentile);
        mediansUs.add(Math.round((isLeading ? magnitude : -magnitude) * UNIT_NS / 100.0) / 10.0);
      }
    }
    return mediansUs;
  }
}
