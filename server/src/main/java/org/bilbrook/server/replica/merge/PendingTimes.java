package org.bilbrook.server.replica.merge;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;

/**
 * The times of the accepted orders that are in no batch yet. A time's key is the time less its
 * gateway's shape offset, plus its penalty; each batch takes the keys below a new horizon.
 *
 * <p>A model change or a failover can leave a key below the previous horizon. It is clamped to that
 * horizon, and the distance widens its gateway's declared bound. {@link RunScanner} limits that
 * distance.
 *
 * <p>The times are normally unsorted, and a few passes select a batch. If they are too many, or the
 * passes cannot fill a batch, they move to {@link SortedTimes} until few remain. Its merge costs
 * several times as much for each key, so it selects only a batch that no estimated span fills.
 */
public final class PendingTimes {
  /**
   * Half the format's limit, so that an entry fits even if every order has its own outcome block.
   */
  public static final int MAX_SELECTED_COUNT = Limits.MAX_BATCH_RECORD_COUNT / 2;

  public static final int MAX_SELECTED_BYTES = 1024 * 1024;

  private static final long MAX_SPAN_NS = 1L << 30;
  private static final int MAX_UNSORTED_COUNT = 8 * MAX_SELECTED_COUNT;
  private static final int MAX_SPAN_ESTIMATE_COUNT = 3;

  /** An estimated span with fewer keys does not justify its passes over all times. */
  private static final int MIN_ESTIMATED_KEY_COUNT = MAX_SELECTED_COUNT / 4;

  private final long[] selectedKeys = new long[MAX_SELECTED_COUNT + 1];
  private final int[] shiftsNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final long[] clampsNs = new long[Limits.MAX_GATEWAY_COUNT];
  private final SortedTimes sorted = new SortedTimes(shiftsNs);
  private final long[] selectedTimesNs = new long[MAX_SELECTED_COUNT];
  private final PayloadLengthReader payloadLengths;
  private final IntUnaryOperator maxPayloadLengths;
  private final RandomGenerator seedSource;
  private long[] timesNs = new long[1024];
  private short[] gatewayIds = new short[1024];
  private int count;
  private int selectedCount;
  private long baseTimeNs;
  private long horizonNs;
  private boolean hasClamps;

  // The last key whose orders exceeded one batch, and the seed that all of their batches share.
  private long splitKeyNs = Long.MIN_VALUE;
  private long splitTieSeed;

  public PendingTimes(
      long horizonNs, PayloadLengthReader payloadLengths, RandomGenerator seedSource) {
    this.payloadLengths = payloadLengths;
    maxPayloadLengths = payloadLengths::getMaxLength;
    this.seedSource = seedSource;
    this.baseTimeNs = horizonNs;
    this.horizonNs = horizonNs;
  }

  void setModel(PreparedModel model) {
    for (int gatewayId = 0; gatewayId < shiftsNs.length; gatewayId++) {
      shiftsNs[gatewayId] = model.getPenaltyNs(gatewayId) - model.getShapeOffsetNs(gatewayId);
    }
  }

  int getCount() {
    return count + sorted.getCount();
  }

  /** Reserves space for {@code extraCount} calls of {@link #addTime}. */
  void ensureCapacity(int extraCount) {
    if (count + extraCount > timesNs.length) {
      timesNs = Arrays.copyOf(timesNs, 2 * (count + extraCount));
      gatewayIds = Arrays.copyOf(gatewayIds, timesNs.length);
    }
  }

  void addTime(int gatewayId, long timeNs) {
    timesNs[count] = timeNs;
    gatewayIds[count++] = (short) gatewayId;
  }

  void removeGateway(int gatewayId) {
    if (count > MAX_SELECTED_COUNT) {
      // The gateways of a failed ingress are removed together, and each would cost a pass.
      sortTimes();
    }
    sorted.removeGateway(gatewayId);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (gatewayIds[i] != gatewayId) {
        timesNs[keptCount] = timesNs[i];
        gatewayIds[keptCount++] = gatewayIds[i];
      }
    }
    count = keptCount;
  }

  /**
   * Advances the horizon toward {@code targetNs}, as far as one batch can hold, and selects the
   * keys that it passes.
   *
   * @param maxPayloadLength the longest pending payload
   */
  void selectKeys(long targetNs, int maxPayloadLength) {
    if (targetNs - horizonNs > MAX_SPAN_NS) {
      // After a long stop, steps of one span would take long to reach the first key.
      horizonNs = Math.clamp(findMinKeyNs(), horizonNs, targetNs);
    }
    // Equal keys that were split over batches keep their clamps until the horizon passes them.
    if (hasClamps && horizonNs > baseTimeNs) {
      Arrays.fill(clampsNs, 0);
      hasClamps = false;
    }
    baseTimeNs = horizonNs;
    selectedCount = 0;
    if (getCount() == 0 || targetNs <= baseTimeNs) {
      horizonNs = Math.max(horizonNs, targetNs);
      baseTimeNs = horizonNs;
      return;
    }
    long spanNs = Math.min(targetNs - baseTimeNs, MAX_SPAN_NS);
    if (sorted.getCount() > 0 || count > MAX_UNSORTED_COUNT) {
      sortTimes();
    }
    long estimatedSpanNs = isTieSplit() ? 0 : estimateSpanNs(spanNs, maxPayloadLength);
    if (estimatedSpanNs > 0) {
      horizonNs = baseTimeNs + estimatedSpanNs;
      takeSortedTimes(horizonNs);
      selectSpan(estimatedSpanNs);
    } else {
      sortTimes();
      if (isTieSplit() || !trySelectSortedSpan(spanNs)) {
        selectEqualKeys();
      }
    }
    if (sorted.getCount() <= MAX_SELECTED_COUNT) {
      takeSortedTimes(Long.MAX_VALUE);
    }
  }

  void continueSplitTie(long tieSeed) {
    splitKeyNs = horizonNs;
    splitTieSeed = tieSeed;
  }

  /** Returns the tie seed for the last selection: a new one, unless it is part of a split tie. */
  long drawTieSeed() {
    return selectedCount > 0 && isTieSplit() ? splitTieSeed : seedSource.nextLong();
  }

  /** Returns the selected keys, packed for {@link BatchOrderer}. */
  long[] getSelectedKeys() {
    return selectedKeys;
  }

  int getSelectedCount() {
    return selectedCount;
  }

  long getBaseTimeNs() {
    return baseTimeNs;
  }

  long getHorizonNs() {
    return horizonNs;
  }

  /** Returns how far the last selection may have raised a key of {@code gatewayId}. */
  long getClampNs(int gatewayId) {
    return clampsNs[gatewayId];
  }

  /** Returns a time below which {@code gatewayId} has nothing pending. */
  long getMinPendingTimeNs(int gatewayId) {
    if (getCount() == 0) {
      return Long.MAX_VALUE;
    }
    return horizonNs > baseTimeNs ? horizonNs - shiftsNs[gatewayId] : Long.MIN_VALUE;
  }

  private void sortTimes() {
    for (int i = 0; i < count; i++) {
      sorted.addTime(gatewayIds[i], timesNs[i]);
    }
    count = 0;
  }

  /** Moves the sorted times with keys below {@code limitNs}, at most one batch, to the unsorted. */
  private void takeSortedTimes(long limitNs) {
    ensureCapacity(Math.min(sorted.getCount(), MAX_SELECTED_COUNT));
    count = sorted.moveTimes(limitNs, timesNs, gatewayIds, count);
  }

  private long findMinKeyNs() {
    long minKeyNs = sorted.findMinKeyNs();
    for (int i = 0; i < count; i++) {
      minKeyNs = Math.min(minKeyNs, timesNs[i] + shiftsNs[gatewayIds[i]]);
    }
    return minKeyNs;
  }

  private boolean isTieSplit() {
    return splitKeyNs == baseTimeNs;
  }

  /**
   * Returns {@code maxSpanNs} if its keys certainly fit a batch, else a shorter span whose keys
   * certainly fit and are not too few, else 0.
   */
  private long estimateSpanNs(long maxSpanNs, int maxPayloadLength) {
    if (getCount() <= MAX_SELECTED_COUNT
        && (long) getCount() * maxPayloadLength <= MAX_SELECTED_BYTES) {
      return maxSpanNs;
    }
    long spanNs = maxSpanNs;
    for (int attempt = 0; attempt < MAX_SPAN_ESTIMATE_COUNT && spanNs > 0; attempt++) {
      long keyCount = sorted.sumKeyWeights(baseTimeNs + spanNs, _ -> 1);
      for (int i = 0; i < count; i++) {
        keyCount += (getKeyOffsetNs(i) - spanNs) >>> 63;
      }
      double load = measureLoad(spanNs, keyCount, maxPayloadLength);
      if (load <= 1) {
        return attempt == 0 || keyCount >= MIN_ESTIMATED_KEY_COUNT ? spanNs : 0;
      }
      spanNs = (long) (0.9 * spanNs / load);
    }
    return 0;
  }

  /** Returns the share of a batch's capacity that the keys within {@code spanNs} may need. */
  private double measureLoad(long spanNs, long keyCount, int maxPayloadLength) {
    long byteCount = keyCount * maxPayloadLength;
    if (maxPayloadLength > MAX_SELECTED_BYTES / MAX_SELECTED_COUNT) {
      byteCount = sorted.sumKeyWeights(baseTimeNs + spanNs, maxPayloadLengths);
      for (int i = 0; i < count; i++) {
        byteCount += getKeyOffsetNs(i) < spanNs ? payloadLengths.getMaxLength(gatewayIds[i]) : 0;
      }
    }
    return Math.max(
        (double) keyCount / MAX_SELECTED_COUNT, (double) byteCount / MAX_SELECTED_BYTES);
  }

  private void selectSpan(long spanNs) {
    int keptCount = 0;
    int selected = 0;
    for (int i = 0; i < count; i++) {
      long timeNs = timesNs[i];
      short gatewayId = gatewayIds[i];
      long offsetNs = getKeyOffsetNs(i);
      if (offsetNs < 0) {
        recordClamp(gatewayId, -offsetNs);
        offsetNs = 0;
      }
      // Writing to both outputs and advancing one avoids an unpredictable branch.
      int selectedIncrement = (int) ((offsetNs - spanNs) >>> 63);
      selectedKeys[selected] = BatchOrderer.packEntry(offsetNs, gatewayId);
      timesNs[keptCount] = timeNs;
      gatewayIds[keptCount] = gatewayId;
      selected += selectedIncrement;
      keptCount += 1 - selectedIncrement;
    }
    count = keptCount;
    selectedCount = selected;
  }

  /**
   * Selects the lowest keys within {@code spanNs} that fit, without splitting a tie. Returns false,
   * with the base time at the lowest key, if the orders with that key alone exceed a batch.
   */
  private boolean trySelectSortedSpan(long spanNs) {
    sorted.startMerge(baseTimeNs, spanNs);
    selectMergedKeys();
    if (!sorted.hasNextKey()) {
      horizonNs = baseTimeNs + spanNs;
      return true;
    }
    long endOffsetNs = BatchOrderer.getKeyOffsetNs(sorted.getNextKey());
    horizonNs = baseTimeNs + endOffsetNs;
    for (; selectedCount > 0; selectedCount--) {
      long key = selectedKeys[selectedCount - 1];
      if (BatchOrderer.getKeyOffsetNs(key) < endOffsetNs) {
        return true;
      }
      sorted.addTime(BatchOrderer.getGatewayId(key), selectedTimesNs[selectedCount - 1]);
    }
    baseTimeNs = horizonNs;
    return false;
  }

  /**
   * Selects the keys at the horizon that fit, in the order in which one large batch would have
   * them. The horizon passes them with the last.
   */
  private void selectEqualKeys() {
    if (!isTieSplit()) {
      splitKeyNs = baseTimeNs;
      splitTieSeed = seedSource.nextLong();
    }
    sorted.startTieMerge(splitKeyNs, splitTieSeed);
    selectMergedKeys();
    horizonNs = sorted.hasNextKey() ? splitKeyNs : splitKeyNs + 1;
  }

  /** Selects keys from the started merge until it ends or the batch is full. */
  private void selectMergedKeys() {
    payloadLengths.startPass();
    for (int byteCount = 0; selectedCount < MAX_SELECTED_COUNT && sorted.hasNextKey(); ) {
      long key = sorted.getNextKey();
      int gatewayId = BatchOrderer.getGatewayId(key);
      byteCount += payloadLengths.readLength(gatewayId);
      if (byteCount > MAX_SELECTED_BYTES) {
        return;
      }
      long timeNs = sorted.removeNextTime();
      long clampNs = baseTimeNs - timeNs - shiftsNs[gatewayId];
      if (clampNs > 0) {
        recordClamp(gatewayId, clampNs);
      }
      selectedTimesNs[selectedCount] = timeNs;
      selectedKeys[selectedCount++] = key;
    }
  }

  private long getKeyOffsetNs(int index) {
    return timesNs[index] + shiftsNs[gatewayIds[index]] - baseTimeNs;
  }

  private void recordClamp(int gatewayId, long distanceNs) {
    clampsNs[gatewayId] = Math.max(clampsNs[gatewayId], distanceNs);
    hasClamps = true;
  }
}
