package org.bilbrook.core.ordering;

/**
 * Gives one gateway's orders ascending times by isotonic regression (pool adjacent violators),
 * under the limits of a {@link SequenceRule}. Consecutive orders with one time form a <i>block</i>.
 *
 * <p>A new order can lower earlier times. So after adding orders, the caller reads {@link
 * #startReading} times from the last order backwards. Before rounding, each time lies between the
 * lowest stamp from its order on and the highest stamp up to it, so it keeps their error bound.
 * Allocates nothing after construction. Not thread-safe.
 */
public final class IsotonicTimes {
  /** The most orders that can be added between two calls of {@link #startReading}. */
  public static final int MAX_ADDED_COUNT = 96;

  /** Limits the times that one added order can change. */
  private static final int MAX_BLOCK_ORDER_COUNT = 256;

  private static final int RETAINED_BLOCK_COUNT = 16;
  private static final int CAPACITY = 2 * RETAINED_BLOCK_COUNT + MAX_ADDED_COUNT;

  // By block. Block 0 is final, and stands for all orders before the retained blocks.
  private final long[] timesNs = new long[CAPACITY];
  private final long[] meansNs = new long[CAPACITY];
  private final long[] lowerLimitsNs = new long[CAPACITY];
  private final int[] stampCounts = new int[CAPACITY];
  private final int[] orderCounts = new int[CAPACITY];

  private SequenceRule rule = SequenceRule.RUNNING_MAXIMUM;
  private long minTimeNs;
  private long lastStampNs;
  private int lastIndex;

  /** The number of last orders whose times are new or have changed since the last reading. */
  private int changedCount;

  private int readIndex;
  private int unreadCount;
  private long readTimeNs;

  public IsotonicTimes() {
    restartSequence(rule, SequenceRule.NO_TIME_NS);
  }

  public SequenceRule getRule() {
    return rule;
  }

  /** Makes the earlier orders' times final. No later time will precede {@code previousNs}. */
  public void restartSequence(SequenceRule newRule, long previousNs) {
    rule = newRule;
    minTimeNs = previousNs;
    lastStampNs = SequenceRule.NO_TIME_NS;
    lastIndex = 0;
    changedCount = 0;
    timesNs[0] = SequenceRule.NO_TIME_NS;
    orderCounts[0] = MAX_BLOCK_ORDER_COUNT;
  }

  /** Adds the next order. Equal consecutive stamps, as of a basket, count as one clock reading. */
  public void addStamp(long stampNs) {
    if (lastIndex >= CAPACITY - MAX_ADDED_COUNT && changedCount == 0) {
      dropOldBlocks();
    }
    changedCount++;
    if (stampNs == lastStampNs) {
      orderCounts[lastIndex]++;
      return;
    }
    lastStampNs = stampNs;
    int index = lastIndex;
    long timeNs = stampNs;
    long meanNs = stampNs;
    long lowerLimitNs = stampNs - rule.maxLoweringNs();
    int stampCount = 1;
    int orderCount = 1;
    for (; timesNs[index] > timeNs; index--) {
      if (orderCounts[index] + orderCount > MAX_BLOCK_ORDER_COUNT) {
        lowerLimitNs = timesNs[index];
        timeNs = lowerLimitNs;
        break;
      }
      stampCount += stampCounts[index];
      meanNs += (meansNs[index] - meanNs) * stampCounts[index] / stampCount;
      orderCount += orderCounts[index];
      lowerLimitNs = Math.max(lowerLimitNs, lowerLimitsNs[index]);
      timeNs = Math.max(meanNs, lowerLimitNs);
    }
    lastIndex = ++index;
    timesNs[index] = timeNs;
    meansNs[index] = meanNs;
    lowerLimitsNs[index] = lowerLimitNs;
    stampCounts[index] = stampCount;
    orderCounts[index] = orderCount;
    changedCount = Math.max(changedCount, orderCount);
  }

  /** Returns how many times {@link #readPreviousTimeNs} has: those that are new or have changed. */
  public int startReading() {
    int count = changedCount;
    changedCount = 0;
    readIndex = lastIndex + 1;
    unreadCount = 0;
    return count;
  }

  /** Returns the last order's time, and then each time the preceding order's. */
  public long readPreviousTimeNs() {
    if (unreadCount == 0) {
      readIndex--;
      unreadCount = orderCounts[readIndex];
      readTimeNs = Math.max(minTimeNs, rule.roundTimeNs(timesNs[readIndex]));
    }
    unreadCount--;
    return readTimeNs;
  }

  private void dropOldBlocks() {
    int firstIndex = lastIndex + 1 - RETAINED_BLOCK_COUNT;
    timesNs[0] = timesNs[firstIndex - 1];
    System.arraycopy(timesNs, firstIndex, timesNs, 1, RETAINED_BLOCK_COUNT);
    System.arraycopy(meansNs, firstIndex, meansNs, 1, RETAINED_BLOCK_COUNT);
    System.arraycopy(lowerLimitsNs, firstIndex, lowerLimitsNs, 1, RETAINED_BLOCK_COUNT);
    System.arraycopy(stampCounts, firstIndex, stampCounts, 1, RETAINED_BLOCK_COUNT);
    System.arraycopy(orderCounts, firstIndex, orderCounts, 1, RETAINED_BLOCK_COUNT);
    lastIndex = RETAINED_BLOCK_COUNT;
  }
}
