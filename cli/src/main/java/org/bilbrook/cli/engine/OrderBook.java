package org.bilbrook.cli.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A limit order book for one product, with price and then sequence priority. Deterministic. */
public final class OrderBook {
  /** Electricity prices can be negative. */
  private static final Pattern ORDER = Pattern.compile("(BUY|SELL) ([1-9]\\d{0,8}) (-?\\d{1,9})");

  private record Order(long sequence, int gatewayId, int quantity, int price) {}

  private final PriorityQueue<Order> bids =
      new PriorityQueue<>(
          Comparator.comparingInt(Order::price).reversed().thenComparingLong(Order::sequence));
  private final PriorityQueue<Order> asks =
      new PriorityQueue<>(Comparator.comparingInt(Order::price).thenComparingLong(Order::sequence));

  /**
   * Matches an order such as {@code BUY 10 4250} (side, quantity, price), and ignores any other
   * text.
   *
   * @return its trades, such as {@code TRADE buy=7 sell=3 quantity=10 price=4200}
   */
  public List<String> matchOrder(long sequence, int gatewayId, String text) {
    List<String> trades = new ArrayList<>();
    Matcher fields = ORDER.matcher(text);
    if (!fields.matches()) {
      return trades;
    }
    var order =
        new Order(
            sequence,
            gatewayId,
            Integer.parseInt(fields.group(2)),
            Integer.parseInt(fields.group(3)));
    (fields.group(1).equals("BUY") ? bids : asks).add(order);
    while (!bids.isEmpty() && !asks.isEmpty() && bids.element().price() >= asks.element().price()) {
      Order bid = bids.remove();
      Order ask = asks.remove();
      int quantity = Math.min(bid.quantity(), ask.quantity());
      int restingPrice = bid.sequence() < ask.sequence() ? bid.price() : ask.price();
      trades.add(
          "TRADE buy="
              + bid.sequence()
              + " sell="
              + ask.sequence()
              + " quantity="
              + quantity
              + " price="
              + restingPrice);
      restoreRemainder(bids, bid, quantity);
      restoreRemainder(asks, ask, quantity);
    }
    return trades;
  }

  /** Removes the resting orders of {@code gatewayId}. */
  public void cancelOrders(int gatewayId) {
    bids.removeIf(order -> order.gatewayId() == gatewayId);
    asks.removeIf(order -> order.gatewayId() == gatewayId);
  }

  private static void restoreRemainder(PriorityQueue<Order> side, Order order, int tradedQuantity) {
    if (order.quantity() > tradedQuantity) {
      side.add(
          new Order(
              order.sequence(),
              order.gatewayId(),
              order.quantity() - tradedQuantity,
              order.price()));
    }
  }
}
