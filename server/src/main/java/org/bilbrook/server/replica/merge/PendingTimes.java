package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Selects each batch from the accepted orders that are in no batch yet. An order's key is its time
 * less its gateway's shape offset, plus its penalty; each batch takes the keys below a new horizon.
 *
 * <p>A gateway's times ascend, so a batch takes a prefix of its runs. The cost therefore follows
 * the selected runs, however many remain; see journal/leader-merge-cost.md.
 *
 * <p>A model change or a failover can leave a key below the previous horizon. It is clamped to that
 * horizon, and the distance widens its gateway's declared bound. {@link RunScanner} limits that
 * distance.
 */
public final class PendingTimes {
  /**
   * Half the format's limit, so that an entry fits even if every order has its own outcome block.
   */
  public static final int MAX_SELECTED_COUNT = Limits.MAX_BATCH_RECORD_COUNT / 2;

  public static final int MAX_SELECTED_BYTES = 1024 * 1024;

  private static final long MAX_SPAN_NS = 1L << 30;
  private static final long NO_TIME_NS = Long.MAX_VALUE / 2;

  /** An estimated span aims at this share of a batch, so that it rarely exceeds one. */
  private static final double TARGET_LOAD = 0.95;

  /** A span with this share of a batch is not worth another pass. */
  private static final double MIN_FULL_LOAD = 0.9;

  /** After this many interpolations, the search for a span bisects. */
  private static final int MAX_INTERPOLATION_COUNT = 3;

  private static final long MAX_FULL_SPAN_NS = 50_000_000;

  /** The weight that the earlier batches keep in the estimate of the order rate. */
  private static final double DECAY_FACTOR = 0.5;

  // By gateway: the key minus the time, and the first queued order's run and time.
  private final int[] shiftsNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final @Nullable Run[] headRuns = new Run[Limits.MAX_GATEWAY_COUNT];
  private final long[] headTimesNs = new long[Limits.MAX_GATEWAY_COUNT];

  private final int[] dueGatewayIds = new int[Limits.MAX_GATEWAY_COUNT + 1];
  private final RunBuffer runs;
  private final RunSelection selection;
  private final RandomGenerator seedSource;

  /** One more than the highest gateway id that has had an order. */
  private int gatewayIdLimit;

  private int count;
  private long baseTimeNs;
  private long horizonNs;
  private double recentSpanNs = MAX_FULL_SPAN_NS;
  private double recentLoad;

  // The last key whose orders exceeded one batch, and the seed that all of their batches share.
  private long splitKeyNs = Long.MIN_VALUE;
  private long splitTieSeed;

  PendingTimes(long horizonNs, RunBuffer runs, RandomGenerator seedSource) {
    this.runs = runs;
    selection = new RunSelection(runs, shiftsNs);
    this.seedSource = seedSource;
    this.baseTimeNs = horizonNs;
    this.horizonNs = horizonNs;
    Arrays.fill(headTimesNs, NO_TIME_NS);
  }

  void setModel(PreparedModel model) {
    for (int gatewayId = 0; gatewayId < shiftsNs.length; gatewayId++) {
      shiftsNs[gatewayId] = model.getPenaltyNs(gatewayId) - model.getShapeOffsetNs(gatewayId);
    }
  }

  int getCount() {
    return count;
  }

  boolean hasOrders(int gatewayId) {
    return headTimesNs[gatewayId] != NO_TIME_NS;
  }

  /** Adds a run of orders, which must also follow its gateway's earlier runs as their successor. */
  void addRun(Run run) {
    count += run.queuedCount;
    if (!hasOrders(run.gatewayId)) {
      setHeadRun(run.gatewayId, run);
      gatewayIdLimit = Math.max(gatewayIdLimit, run.gatewayId + 1);
    }
  }

  /** Returns whether {@code run} is its gateway's first, and then reads its first time again. */
  boolean tryRefreshHeadTime(Run run) {
    if (!run.equals(headRuns[run.gatewayId])) {
      return false;
    }
    setHeadRun(run.gatewayId, run);
    return true;
  }

  void removeGateway(int gatewayId) {
    for (Run run = headRuns[gatewayId]; run != null; run = run.next) {
      count -= run.queuedCount;
    }
    setHeadRun(gatewayId, null);
  }

  /**
   * Advances the horizon toward {@code targetNs}, as far as one batch can hold, and selects the
   * keys that it passes. {@link #removeSelection} must follow.
   */
  RunSelection selectKeys(long targetNs) {
    if (targetNs - horizonNs > MAX_SPAN_NS) {
      // After a long stop, steps of one span would take long to reach the first key.
      horizonNs = Math.clamp(findMinKeyNs(), horizonNs, targetNs);
    }
    long startNs = horizonNs;
    baseTimeNs = horizonNs;
    selection.clear();
    if (count == 0 || targetNs <= baseTimeNs) {
      horizonNs = Math.max(horizonNs, targetNs);
      baseTimeNs = horizonNs;
    } else if (isTieSplit() || !trySelectSpan(Math.min(targetNs - baseTimeNs, MAX_SPAN_NS))) {
      selectEqualKeys();
    }
    if (horizonNs > startNs) {
      recentSpanNs = DECAY_FACTOR * recentSpanNs + Math.min(horizonNs - startNs, MAX_FULL_SPAN_NS);
      recentLoad = DECAY_FACTOR * recentLoad + selection.getLoad();
    }
    return selection;
  }

  /** Removes the selected orders from their runs. */
  void removeSelection() {
    count -= selection.getOrderCount();
    for (int i = 0; i < selection.getRunCount(); i++) {
      Run run = selection.getRun(i);
      int selectedCount = selection.getCount(i);
      if (selectedCount > 0) {
        run.queuedCount -= selectedCount;
        run.position += (long) selectedCount * OrderIndex.ENTRY_LENGTH;
        run.recordsDistance -= selectedCount * OrderIndex.ENTRY_LENGTH;
        @Nullable Run head = run;
        while (head != null && head.queuedCount == 0) {
          head = head.next;
        }
        setHeadRun(run.gatewayId, head);
      }
    }
  }

  /** Returns the span that nearly fills a batch at the recent order rate, at most 50 ms. */
  long estimateFullSpanNs() {
    return TARGET_LOAD * recentSpanNs >= recentLoad * MAX_FULL_SPAN_NS
        ? MAX_FULL_SPAN_NS
        : 1 + (long) (TARGET_LOAD * recentSpanNs / recentLoad);
  }

  void continueSplitTie(long tieSeed) {
    splitKeyNs = horizonNs;
    splitTieSeed = tieSeed;
  }

  /** Returns the tie seed for the last selection: a new one, unless it is part of a split tie. */
  long drawTieSeed() {
    return selection.getOrderCount() > 0 && isTieSplit() ? splitTieSeed : seedSource.nextLong();
  }

  long getBaseTimeNs() {
    return baseTimeNs;
  }

  long getHorizonNs() {
    return horizonNs;
  }

  /** Returns the key minus the time of the orders of {@code gatewayId}. */
  int getShiftNs(int gatewayId) {
    return shiftsNs[gatewayId];
  }

  /** Returns how far the base time raises a key of {@code gatewayId}, before the removal. */
  long getClampNs(int gatewayId) {
    return Math.max(0, baseTimeNs - headTimesNs[gatewayId] - shiftsNs[gatewayId]);
  }

  private void setHeadRun(int gatewayId, @Nullable Run run) {
    headRuns[gatewayId] = run;
    headTimesNs[gatewayId] =
        run == null ? NO_TIME_NS : OrderIndex.getTimeNs(runs.getBytes(), runs.getOffset(run));
  }

  private long findMinKeyNs() {
    long minKeyNs = NO_TIME_NS;
    for (int gatewayId = 0; gatewayId < gatewayIdLimit; gatewayId++) {
      minKeyNs = Math.min(minKeyNs, headTimesNs[gatewayId] + shiftsNs[gatewayId]);
    }
    return minKeyNs;
  }

  private boolean isTieSplit() {
    return splitKeyNs == baseTimeNs;
  }

  /**
   * Selects {@code maxSpanNs} or a shorter span that fills a batch, or else the longest that fits.
   * Returns false, with the base time at the lowest key, if that key's orders exceed a batch.
   */
  private boolean trySelectSpan(long maxSpanNs) {
    long fittingSpanNs = 0;
    long excessiveSpanNs = maxSpanNs + 1;
    long estimateNs = estimateFullSpanNs();
    // The remainder of a slightly longer span would make a tiny batch.
    long spanNs =
        count <= MAX_SELECTED_COUNT || TARGET_LOAD * maxSpanNs <= estimateNs
            ? maxSpanNs
            : estimateNs;
    for (int passCount = 1; excessiveSpanNs - fittingSpanNs > 1; passCount++) {
      spanNs = Math.clamp(spanNs, fittingSpanNs + 1, excessiveSpanNs - 1);
      double load = selectSpan(spanNs);
      if (load > 1) {
        excessiveSpanNs = spanNs;
      } else if (load < MIN_FULL_LOAD && spanNs < maxSpanNs) {
        fittingSpanNs = spanNs;
      } else {
        return true;
      }
      spanNs =
          passCount <= MAX_INTERPOLATION_COUNT
              ? (long) (TARGET_LOAD * spanNs / load)
              : (fittingSpanNs + excessiveSpanNs) / 2;
    }
    if (fittingSpanNs > 0 && selectSpan(fittingSpanNs) > 0) {
      return true;
    }
    baseTimeNs += fittingSpanNs;
    return false;
  }

  /** Selects the keys within {@code spanNs} of the base time, and returns their load. */
  private double selectSpan(long spanNs) {
    horizonNs = baseTimeNs + spanNs;
    int dueCount = findDueGateways(horizonNs);
    selection.clear();
    for (int i = 0; i < dueCount; i++) {
      selection.addRun(requireNonNull(headRuns[dueGatewayIds[i]]));
    }
    selection.selectKeysBelow(horizonNs);
    return selection.getLoad();
  }

  /** Lists the gateways with a key below {@code limitNs}, and returns their count. */
  private int findDueGateways(long limitNs) {
    int dueCount = 0;
    for (int gatewayId = 0; gatewayId < gatewayIdLimit; gatewayId++) {
      // Writing always and advancing by 0 or 1 avoids an unpredictable branch.
      dueGatewayIds[dueCount] = gatewayId;
      dueCount += (int) ((headTimesNs[gatewayId] + shiftsNs[gatewayId] - limitNs) >>> 63);
    }
    return dueCount;
  }

  /**
   * Selects the keys at the base time that fit, in the order in which one large batch would have
   * them. The horizon passes them with the last.
   */
  private void selectEqualKeys() {
    if (!isTieSplit()) {
      splitKeyNs = baseTimeNs;
      splitTieSeed = seedSource.nextLong();
    }
    long[] ranks = new long[findDueGateways(splitKeyNs + 1)];
    for (int i = 0; i < ranks.length; i++) {
      long hash = BatchOrderer.computeTieHash(splitTieSeed, splitKeyNs, dueGatewayIds[i]);
      ranks[i] = BatchOrderer.packEntry(hash, dueGatewayIds[i]);
    }
    Arrays.sort(ranks);
    selection.clear();
    horizonNs = splitKeyNs;
    for (long rank : ranks) {
      Run run = requireNonNull(headRuns[BatchOrderer.getGatewayId(rank)]);
      if (!selection.tryAddGateway(run, splitKeyNs + 1)) {
        return;
      }
    }
    horizonNs = splitKeyNs + 1;
  }
}
