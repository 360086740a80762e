package org.bilbrook.cli.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A limit order book for one product, with price and then sequence priority. Deterministic. */
public final class OrderBook {
  /** Electricity prices can be negative. */
  private static final Pattern ORDER = Pattern.compile("(BUY|SELL) ([1-9]\\d{0,8}) (-?\\d{1,9})");

  private static final Pattern CANCELLATION = Pattern.compile("CANCEL (\\d{1,18})");

  /** An order with its remaining quantity. */
  public record Order(long sequence, int gatewayId, boolean isBuy, int quantity, int price) {}

  /** A match of two orders, at the price of the resting one. */
  public record Trade(Order buy, Order sell, int quantity, int price) {
    /** Returns text such as {@code TRADE buy=7 sell=3 quantity=10 price=4200}. */
    public String formatTrade() {
      return "TRADE buy="
          + buy.sequence()
          + " sell="
          + sell.sequence()
          + " quantity="
          + quantity
          + " price="
          + price;
    }
  }

  private record Level(boolean isBuy, int price) {}

  private static final Comparator<Level> LEVEL_ORDER =
      Comparator.comparing(Level::isBuy).thenComparingInt(Level::price);

  private final PriorityQueue<Order> bids =
      new PriorityQueue<>(
          Comparator.comparingInt(Order::price).reversed().thenComparingLong(Order::sequence));
  private final PriorityQueue<Order> asks =
      new PriorityQueue<>(Comparator.comparingInt(Order::price).thenComparingLong(Order::sequence));
  private final Map<Level, Long> quantities = new TreeMap<>(LEVEL_ORDER);

  /** The quantity that each level had before its first change since {@link #takeChangedLevels}. */
  private final Map<Level, Long> previousQuantities = new TreeMap<>(LEVEL_ORDER);

  static boolean isOrder(String text) {
    return ORDER.matcher(text).matches();
  }

  /**
   * Matches an order such as {@code BUY 10 4250} (side, quantity, price), or applies {@code CANCEL
   * 7} to the gateway's order with that sequence number. It ignores any other text.
   */
  public List<Trade> matchOrder(long sequence, int gatewayId, String text) {
    List<Trade> trades = new ArrayList<>();
    Matcher cancellation = CANCELLATION.matcher(text);
    if (cancellation.matches()) {
      long target = Long.parseLong(cancellation.group(1));
      removeOrders(order -> order.sequence() == target && order.gatewayId() == gatewayId);
    }
    Matcher fields = ORDER.matcher(text);
    if (!fields.matches()) {
      return trades;
    }
    addOrder(
        new Order(
            sequence,
            gatewayId,
            fields.group(1).equals("BUY"),
            Integer.parseInt(fields.group(2)),
            Integer.parseInt(fields.group(3))));
    while (!bids.isEmpty() && !asks.isEmpty() && bids.element().price() >= asks.element().price()) {
      Order bid = bids.remove();
      Order ask = asks.remove();
      int quantity = Math.min(bid.quantity(), ask.quantity());
      trades.add(
          new Trade(
              bid, ask, quantity, bid.sequence() < ask.sequence() ? bid.price() : ask.price()));
      restoreRemainder(bid, quantity);
      restoreRemainder(ask, quantity);
    }
    return trades;
  }

  /** Removes the resting orders of {@code gatewayId}. */
  public void cancelOrders(int gatewayId) {
    removeOrders(order -> order.gatewayId() == gatewayId);
  }

  /** Returns each level as {@code LEVEL BUY 10 4250} (side, total quantity, price). */
  List<String> formatLevels() {
    return quantities.keySet().stream().map(this::formatLevel).toList();
  }

  /** Like {@link #formatLevels}, for the levels that have changed since the last call. */
  List<String> takeChangedLevels() {
    previousQuantities
        .entrySet()
        .removeIf(entry -> entry.getValue() == getQuantity(entry.getKey()));
    List<String> levels = previousQuantities.keySet().stream().map(this::formatLevel).toList();
    previousQuantities.clear();
    return levels;
  }

  private String formatLevel(Level level) {
    return (level.isBuy() ? "LEVEL BUY " : "LEVEL SELL ")
        + getQuantity(level)
        + " "
        + level.price();
  }

  private long getQuantity(Level level) {
    return quantities.getOrDefault(level, 0L);
  }

  private void addOrder(Order order) {
    (order.isBuy() ? bids : asks).add(order);
    changeLevel(order, order.quantity());
  }

  private void removeOrders(Predicate<Order> filter) {
    for (PriorityQueue<Order> side : List.of(bids, asks)) {
      side.stream().filter(filter).forEach(order -> changeLevel(order, -order.quantity()));
      side.removeIf(filter);
    }
  }

  private void restoreRemainder(Order order, int tradedQuantity) {
    changeLevel(order, -order.quantity());
    if (order.quantity() > tradedQuantity) {
      addOrder(
          new Order(
              order.sequence(),
              order.gatewayId(),
              order.isBuy(),
              order.quantity() - tradedQuantity,
              order.price()));
    }
  }

  private void changeLevel(Order order, long difference) {
    var level = new Level(order.isBuy(), order.price());
    previousQuantities.putIfAbsent(level, getQuantity(level));
    quantities.merge(level, difference, (a, b) -> a + b == 0 ? null : a + b);
  }
}
