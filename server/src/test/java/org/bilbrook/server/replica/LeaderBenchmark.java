package org.bilbrook.server.replica;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.time.HostMarketClock;

/**
 * Measures the CPU time of a leader's sequencer thread, without sockets, a disk or relays, on the
 * fragments of five {@link SyntheticSource}s. Run it with {@code bin/leader-benchmark}.
 */
final class LeaderBenchmark {
  private static final int ROUND_ORDER_COUNT = 4_000_000;
  private static final int ROUND_COUNT = Integer.getInteger("roundCount", 6);
  private static final long BACKLOG_AGE_NS = 50_000_000;
  private static final long SUMMARY_INTERVAL_NS = 1_000_000_000;

  /** The transport reads at most this from one connection in a duty cycle. */
  private static final int MAX_READ_LENGTH = 512 * 1024;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final CachedNanoClock clock = new CachedNanoClock();
  private final CountingDistributor distributor = new CountingDistributor();
  private final List<SyntheticSource> sources = new ArrayList<>();
  private final List<Runnable> modelTasks = new ArrayList<>();
  private final Sequencer sequencer;
  private final long batchIntervalNs;
  private long nextSummaryTimeNs;
  private long readCpuNs;
  private long workCpuNs;

  /** A {@code batchIntervalNs} of 0 selects a backlog, in which only flow control stops reading. */
  LeaderBenchmark(int gatewayCount, double ordersPerSecond, long batchIntervalNs) {
    this.batchIntervalNs = batchIntervalNs;
    sequencer =
        new Sequencer(
            new Sequencer.Services(
                SequencerSettings.DEFAULTS,
                new RingLog(),
                distributor,
                new HostMarketClock(clock, 0),
                clock,
                modelTasks::add,
                new SplittableRandom(1)));
    sequencer.doWork();
    for (int sourceId = 0; sourceId < SyntheticSource.SOURCE_COUNT; sourceId++) {
      sources.add(new SyntheticSource(sequencer, sourceId, gatewayCount, ordersPerSecond));
      sources.getLast().openSessions();
    }
    if (SyntheticPublisher.RESULTS_PER_SECOND > 0) {
      var _ = sequencer.compareAndSet(0, SyntheticPublisher.encodeFirms());
      sources.getFirst().addPublisher(new SyntheticPublisher(gatewayCount));
    }
  }

  /** The arguments are the gateway count, the orders a second, and the batch interval in ms. */
  public static void main(String[] arguments) {
    if (Boolean.getBoolean("warmUp")) {
      LeaderWarmUp.runWarmUp();
    }
    var benchmark =
        new LeaderBenchmark(
            Integer.parseInt(arguments[0]),
            Double.parseDouble(arguments[1]),
            (long) (1e6 * Double.parseDouble(arguments[2])));
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
  }

  /** Runs duty cycles until {@code orderCount} more orders are committed. */
  void sequenceOrders(long orderCount) {
    long endSequence = getCommittedSequence() + orderCount;
    while (getCommittedSequence() < endSequence) {
      if (clock.nanoTime() >= nextSummaryTimeNs) {
        nextSummaryTimeNs += SUMMARY_INTERVAL_NS;
        sources.forEach(SyntheticSource::sendClockSummaries);
      }
      sources.forEach(this::readFragments);
      long startNs = threads.getCurrentThreadCpuTime();
      sequencer.doWork();
      workCpuNs += threads.getCurrentThreadCpuTime() - startNs;
      modelTasks.forEach(Runnable::run);
      modelTasks.clear();
    }
  }

  long getCommittedSequence() {
    return sequencer.getCounters().committedSequence.get();
  }

  long getBatchCount() {
    return distributor.committedBatchNumber;
  }

  private void runRound() {
    long startSequence = getCommittedSequence();
    long startBatchCount = getBatchCount();
    long startRunCount = countRuns();
    readCpuNs = 0;
    workCpuNs = 0;
    sequenceOrders(ROUND_ORDER_COUNT);
    double orderCount = getCommittedSequence() - startSequence;
    System.out.printf(
        Locale.ROOT,
        "%.1f ns an order (read %.1f, duty cycle %.1f); %.0f orders a batch, %.1f a run; hash %x%n",
        (readCpuNs + workCpuNs) / orderCount,
        readCpuNs / orderCount,
        workCpuNs / orderCount,
        orderCount / (getBatchCount() - startBatchCount),
        orderCount / (countRuns() - startRunCount),
        distributor.historyHash);
  }

  private long countRuns() {
    return sources.stream().mapToLong(SyntheticSource::getRunCount).sum();
  }

  private void readFragments(SyntheticSource source) {
    boolean isBacklogged = batchIntervalNs == 0;
    int maxLength = isBacklogged ? MAX_READ_LENGTH : 1;
    for (int readLength = 0; readLength < maxLength && source.isReadEnabled(); ) {
      int length = source.writeFragment();
      readLength += length;
      long timeNs = source.getTimeNs() + (isBacklogged ? BACKLOG_AGE_NS : 0);
      clock.update(Math.max(clock.nanoTime(), timeNs));
      long startNs = threads.getCurrentThreadCpuTime();
      source.deliverMessage(length);
      readCpuNs += threads.getCurrentThreadCpuTime() - startNs;
    }
  }

  /** Releases each batch at its commit. */
  private final class CountingDistributor implements BatchDistributor {
    private long committedBatchNumber;
    private long historyHash;

    @Override
    public void onLeadershipGained(long term, long lastCommittedBatchNumber) {}

    @Override
    public void onLeadershipLost() {}

    @Override
    public void onProposed(
        long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer results) {}

    @Override
    public void onCommitted(long batchNumber, long logIndex) {
      committedBatchNumber = batchNumber;
    }

    @Override
    public void setCommittedHash(long batchNumber, long hash) {
      historyHash = hash;
    }

    @Override
    public long getReleasedBatchNumber() {
      return committedBatchNumber;
    }

    @Override
    public long getMinBatchIntervalNs() {
      return batchIntervalNs;
    }

    @Override
    public int doWork() {
      return 0;
    }

    @Override
    public String roleName() {
      return "distributor";
    }
  }
}
