package org.bilbrook.tools.simulate;

/** A way to order the orders of a window. */
@FunctionalInterface
interface OrderingRule {
  /**
   * Sets {@code ranks[i]}, in {@code [0, window.getCount())}, for each order. Orders that the rule
   * leaves unordered share a rank.
   */
  void rankOrders(OrderWindow window, int[] ranks);
}
