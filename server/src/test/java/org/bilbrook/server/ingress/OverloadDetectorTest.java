package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control loop alone, against a leader with a fixed capacity and group commit. */
class OverloadDetectorTest {
  private static final long PERIOD_NS = MILLISECONDS.toNanos(5);
  private static final double CAPACITY_BYTES_PER_NS = 0.01;

  /** A write commits what the leader had processed when the write started. */
  private static final class GroupCommitLeader implements Backlog {
    private record Fragment(long endOffset, long sealTimeNs) {}

    private final ArrayDeque<Fragment> fragments = new ArrayDeque<>();
    private final long writeDurationNs;
    private long admittedLength;
    private long processedLength;
    private long writtenLength;
    private long resolvedLength;

    GroupCommitLeader(long writeDurationNs) {
      this.writeDurationNs = writeDurationNs;
    }

    /** Returns four times the median commit time, as a leader reports. */
    long getBaseDelayNs() {
      return 6 * writeDurationNs;
    }

    void runPeriod(double admittedBytesPerNs, long nowNs) {
      admittedLength += (long) (admittedBytesPerNs * PERIOD_NS);
      fragments.add(new Fragment(admittedLength, nowNs));
      processedLength =
          Math.min(admittedLength, processedLength + (long) (CAPACITY_BYTES_PER_NS * PERIOD_NS));
      if (nowNs % writeDurationNs == 0) {
        resolvedLength = writtenLength;
        writtenLength = processedLength;
        fragments.removeIf(fragment -> fragment.endOffset() <= resolvedLength);
      }
    }

    @Override
    public long getBacklogLength() {
      return admittedLength - resolvedLength;
    }

    @Override
    public long getResolvedLength() {
      return resolvedLength;
    }

    @Override
    public long getBacklogAgeNs(long nowNs) {
      return fragments.isEmpty() ? 0 : nowNs - fragments.element().sealTimeNs();
    }
  }

  private long nowNs;

  @ParameterizedTest
  @ValueSource(longs = {5, 50, 150, 300, 600})
  void admitsCapacitySteadilyForAnyWriteDuration(long writeDurationMs) {
    var leader = new GroupCommitLeader(MILLISECONDS.toNanos(writeDurationMs));
    var detector = new OverloadDetector(leader, nowNs);
    offerLoad(leader, detector, 0.25);
    offerLoad(leader, detector, 4);

    DoubleSummaryStatistics shares = offerLoad(leader, detector, 4);

    String message = "admitted shares of the capacity: " + shares;
    assertEquals(1, shares.getAverage(), 0.03, message);
    assertTrue(shares.getMin() >= 0.7 && shares.getMax() <= 1.3, message);
    long ageNs = leader.getBacklogAgeNs(nowNs);
    assertTrue(
        ageNs <= MILLISECONDS.toNanos(200 + 7 * writeDurationMs), "backlog age in ns: " + ageNs);
  }

  /** Offers {@code demandShare} of the capacity for 30 s, and returns the admitted shares. */
  private DoubleSummaryStatistics offerLoad(
      GroupCommitLeader leader, OverloadDetector detector, double demandShare) {
    var shares = new DoubleSummaryStatistics();
    double demandBytesPerNs = demandShare * CAPACITY_BYTES_PER_NS;
    long endNs = nowNs + SECONDS.toNanos(30);
    while (nowNs < endNs) {
      nowNs += PERIOD_NS;
      double admittedBytesPerNs =
          detector.isOverloaded()
              ? Math.min(demandBytesPerNs, detector.computeAdmittedBytesPerNs())
              : demandBytesPerNs;
      leader.runPeriod(admittedBytesPerNs, nowNs);
      detector.endPeriod(demandBytesPerNs, 0, leader.getBaseDelayNs(), nowNs);
      shares.accept(admittedBytesPerNs / CAPACITY_BYTES_PER_NS);
    }
    return shares;
  }
}
