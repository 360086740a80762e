package org.bilbrook.cli.engine;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.ResultLabel;

/** The books of all products. Its results are a deterministic function of the feed. */
final class Market {
  /** A product gets a snapshot after this many results, or after as many as its book has levels. */
  static final int SNAPSHOT_INTERVAL = 100;

  private static final int LEVELS_PER_PART = 20;
  private static final String PRODUCT_NAME = "[\\w.-]{1,32}";
  private static final Pattern PRODUCT_ORDER =
      Pattern.compile("(" + PRODUCT_NAME + ") ((?:BUY|SELL|CANCEL) .*)");

  private static final class Product {
    final OrderBook book = new OrderBook();
    final ResultLabel label;
    int resultsUntilSnapshot = SNAPSHOT_INTERVAL;

    Product(String name) {
      label = ResultLabel.forTopic(name);
    }
  }

  private final BiConsumer<ResultLabel, String> publisher;
  private final Map<String, Instant> pendingClosures;
  private final Set<String> closedProducts = new HashSet<>();
  private final Map<String, Product> products = new TreeMap<>();

  /** Their firms cannot cancel. Orders that an ingress had accepted can still follow that event. */
  private final Set<Integer> blockedGatewayIds = new HashSet<>();

  /** For orders without a product. Its trades are public, and have no topic. */
  private final OrderBook defaultBook = new OrderBook();

  /** {@code closureTimes} has the gate closure of some products. */
  Market(BiConsumer<ResultLabel, String> publisher, Map<String, Instant> closureTimes) {
    for (String name : closureTimes.keySet()) {
      if (!name.matches(PRODUCT_NAME)) {
        throw new IllegalArgumentException(
            "the product \"%.80s\" of a gate closure does not match %s"
                .formatted(name, PRODUCT_NAME));
      }
    }
    pendingClosures = new TreeMap<>(closureTimes);
    this.publisher = publisher;
  }

  /** Closes the products that are due, and removes the orders of a firm that cannot cancel them. */
  void applyEvent(MarketEvent event) {
    if (event.kind() == MarketEvent.Kind.REVOKE
        || (event.kind() == MarketEvent.Kind.SUSPEND && !event.allowsCancels())) {
      blockedGatewayIds.add(event.gatewayId());
      cancelOrders(event.gatewayId());
    } else if (event.hasGateway()) {
      blockedGatewayIds.remove(event.gatewayId());
    }
    Instant now = Instant.ofEpochSecond(0, event.utcNs());
    pendingClosures.forEach(
        (name, time) -> {
          if (!now.isBefore(time)) {
            closedProducts.add(name);
            products.remove(name);
            publisher.accept(ResultLabel.forTopic(name).withSnapshotPart(true, true), "CLOSED");
          }
        });
    pendingClosures.keySet().removeAll(closedProducts);
  }

  /** Applies text such as {@code Q48 BUY 10 4250} or {@code Q48 CANCEL 7}. */
  void applyOrder(long sequence, int gatewayId, String text, boolean isCancelOnly) {
    Matcher fields = PRODUCT_ORDER.matcher(text);
    boolean hasProduct = fields.matches();
    if (blockedGatewayIds.contains(gatewayId)
        || (isCancelOnly && OrderBook.isOrder(hasProduct ? fields.group(2) : text))) {
      return;
    }
    if (!hasProduct) {
      defaultBook
          .matchOrder(sequence, gatewayId, text)
          .forEach(trade -> publisher.accept(ResultLabel.NONE, trade.formatTrade()));
      return;
    }
    String name = fields.group(1);
    Product product =
        OrderBook.isOrder(fields.group(2)) && !closedProducts.contains(name)
            ? products.computeIfAbsent(name, Product::new)
            : products.get(name);
    if (product == null) {
      return;
    }
    for (OrderBook.Trade trade : product.book.matchOrder(sequence, gatewayId, fields.group(2))) {
      String terms = "quantity=" + trade.quantity() + " price=" + trade.price();
      for (OrderBook.Order order : List.of(trade.buy(), trade.sell())) {
        publisher.accept(
            ResultLabel.forGateway(order.gatewayId()).withTopic(name),
            "FILL order=" + order.sequence() + " " + terms);
      }
      publishUpdate(product, "TRADE " + terms);
    }
    publishLevels(product);
  }

  /** Removes the resting orders of {@code gatewayId} from every book. */
  void cancelOrders(int gatewayId) {
    defaultBook.cancelOrders(gatewayId);
    for (Product product : products.values()) {
      product.book.cancelOrders(gatewayId);
      publishLevels(product);
    }
  }

  private void publishLevels(Product product) {
    product.book.takeChangedLevels().forEach(level -> publishUpdate(product, level));
    if (product.resultsUntilSnapshot > 0) {
      return;
    }
    List<String> levels = product.book.formatLevels();
    int partCount = Math.max(1, Math.ceilDiv(levels.size(), LEVELS_PER_PART));
    for (int index = 0; index < partCount; index++) {
      List<String> part =
          levels.subList(
              index * LEVELS_PER_PART, Math.min(levels.size(), (index + 1) * LEVELS_PER_PART));
      publisher.accept(
          product.label.withSnapshotPart(index == 0, index == partCount - 1),
          String.join("\n", part));
    }
    product.resultsUntilSnapshot = Math.max(SNAPSHOT_INTERVAL, levels.size());
  }

  private void publishUpdate(Product product, String text) {
    product.resultsUntilSnapshot--;
    publisher.accept(product.label, text);
  }
}
