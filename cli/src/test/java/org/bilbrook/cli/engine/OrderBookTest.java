package org.bilbrook.cli.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class OrderBookTest {
  private final OrderBook book = new OrderBook();

  @Test
  void cancelsOnlyOrdersOfEndedGateway() {
    var orderBook = new OrderBook();
    orderBook.matchOrder(1, 7, "SELL 1 10");
    orderBook.matchOrder(2, 8, "SELL 1 20");

    orderBook.cancelOrders(7);

    assertEquals(
        List.of("TRADE buy=3 sell=2 quantity=1 price=20"),
        formatTrades(orderBook.matchOrder(3, 9, "BUY 2 30")));
  }

  @Test
  void matchesByPriceAndThenBySequenceAtRestingPrice() {
    book.matchOrder(1, 0, "SELL 5 10");
    book.matchOrder(2, 0, "SELL 5 -3");
    book.matchOrder(3, 0, "SELL 5 10");

    assertEquals(
        List.of("TRADE buy=4 sell=2 quantity=5 price=-3", "TRADE buy=4 sell=1 quantity=2 price=10"),
        formatTrades(book.matchOrder(4, 0, "BUY 7 12")));
    assertEquals(
        List.of("TRADE buy=5 sell=1 quantity=3 price=10"),
        formatTrades(book.matchOrder(5, 0, "BUY 3 10")));
  }

  @Test
  void ignoresOtherTextAndPricesThatDoNotCross() {
    book.matchOrder(1, 0, "SELL 5 10");

    for (String text : List.of("BUY 5 9", "BUY 0 10", "BUY 99999999999 10", "buy 5 10", "")) {
      assertEquals(List.of(), book.matchOrder(2, 0, text), text);
    }
  }

  private static List<String> formatTrades(List<OrderBook.Trade> trades) {
    return trades.stream().map(OrderBook.Trade::formatTrade).toList();
  }
}
