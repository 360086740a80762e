package org.bilbrook.server.replica;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;

/**
 * The unsorted times of the accepted orders that are in no batch yet. A time's key is the time less
 * its gateway's shape offset, plus its penalty; each batch takes the keys below a new horizon.
 *
 * <p>A model change or a failover can leave a key below the previous horizon. It is clamped to that
 * horizon, and the distance widens its gateway's declared bound. {@link RunScanner} limits that
 * distance.
 */
final class PendingTimes {
  /**
   * Half the format's limit, so that an entry fits even if every order has its own outcome block.
   */
  static final int MAX_SELECTED_COUNT = Limits.MAX_BATCH_RECORD_COUNT / 2;

  static final int MAX_SELECTED_BYTES = 1024 * 1024;

  private static final long MAX_SPAN_NS = 1L << 30;

  private final long[] selectedKeys = new long[MAX_SELECTED_COUNT + 1];
  private final int[] shiftsNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final long[] clampsNs = new long[Limits.MAX_GATEWAY_COUNT];
  private long[] timesNs = new long[1024];
  private short[] gatewayIds = new short[1024];
  private int count;
  private int selectedCount;
  private long baseTimeNs;
  private long horizonNs;
  private boolean hasClamps;

  PendingTimes(long horizonNs) {
    this.baseTimeNs = horizonNs;
    this.horizonNs = horizonNs;
  }

  void setModel(PreparedModel model) {
    for (int gatewayId = 0; gatewayId < shiftsNs.length; gatewayId++) {
      shiftsNs[gatewayId] = model.getPenaltyNs(gatewayId) - model.getShapeOffsetNs(gatewayId);
    }
  }

  int getCount() {
    return count;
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
   * @param maxPayloadLengths each gateway's longest pending payload
   */
  void selectKeys(long targetNs, int maxPayloadLength, IntUnaryOperator maxPayloadLengths) {
    // Equal keys that were split over batches keep their clamps until the horizon passes them.
    if (hasClamps && horizonNs > baseTimeNs) {
      Arrays.fill(clampsNs, 0);
      hasClamps = false;
    }
    baseTimeNs = horizonNs;
    selectedCount = 0;
    if (count == 0 || targetNs <= baseTimeNs) {
      horizonNs = Math.max(horizonNs, targetNs);
      baseTimeNs = horizonNs;
      return;
    }
    long spanNs = Math.min(targetNs - baseTimeNs, MAX_SPAN_NS);
    if (count > MAX_SELECTED_COUNT || (long) count * maxPayloadLength > MAX_SELECTED_BYTES) {
      for (double load = measureLoad(spanNs, maxPayloadLength, maxPayloadLengths);
          load > 1;
          load = measureLoad(spanNs, maxPayloadLength, maxPayloadLengths)) {
        if (spanNs == 1) {
          selectEqualKeys();
          return;
        }
        spanNs = Math.max(1, (long) (0.9 * spanNs / load));
      }
    }
    horizonNs = baseTimeNs + spanNs;
    selectSpan(spanNs);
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
    if (count == 0) {
      return Long.MAX_VALUE;
    }
    return horizonNs > baseTimeNs ? horizonNs - shiftsNs[gatewayId] : Long.MIN_VALUE;
  }

  /** Returns the share of a batch's capacity that the keys within {@code spanNs} may need. */
  private double measureLoad(
      long spanNs, int maxPayloadLength, IntUnaryOperator maxPayloadLengths) {
    long keyCount = 0;
    for (int i = 0; i < count; i++) {
      keyCount += (getKeyOffsetNs(i) - spanNs) >>> 63;
    }
    long byteCount = keyCount * maxPayloadLength;
    if (maxPayloadLength > MAX_SELECTED_BYTES / MAX_SELECTED_COUNT) {
      byteCount = 0;
      for (int i = 0; i < count; i++) {
        byteCount += getKeyOffsetNs(i) < spanNs ? maxPayloadLengths.applyAsInt(gatewayIds[i]) : 0;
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

  /** Selects as many keys at the horizon as always fit, and leaves the horizon where it is. */
  private void selectEqualKeys() {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      long offsetNs = getKeyOffsetNs(i);
      if (offsetNs < 0) {
        recordClamp(gatewayIds[i], -offsetNs);
      }
      if (offsetNs <= 0 && selectedCount < MAX_SELECTED_BYTES / Limits.MAX_PAYLOAD_LENGTH) {
        selectedKeys[selectedCount++] = BatchOrderer.packEntry(0, gatewayIds[i]);
      } else {
        timesNs[keptCount] = timesNs[i];
        gatewayIds[keptCount++] = gatewayIds[i];
      }
    }
    count = keptCount;
  }

  private long getKeyOffsetNs(int index) {
    return timesNs[index] + shiftsNs[gatewayIds[index]] - baseTimeNs;
  }

  private void recordClamp(int gatewayId, long distanceNs) {
    clampsNs[gatewayId] = Math.max(clampsNs[gatewayId], distanceNs);
    hasClamps = true;
  }
}
