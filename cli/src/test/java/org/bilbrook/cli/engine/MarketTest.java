package org.bilbrook.cli.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultLabel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketTest {
  private final List<String> results = new ArrayList<>();
  private final Market market =
      new Market(this::addResult, Map.of("Q50", Instant.ofEpochSecond(0, 100)));
  private final Map<String, String> subscriberBook = new TreeMap<>();
  private final Map<String, String> snapshotBook = new TreeMap<>();
  private int snapshotCount;

  @Test
  void publishesPrivateFillsAndAnonymousTrades() {
    market.applyOrder(1, 7, "Q48 SELL 5 10", false);
    market.applyOrder(2, 8, "Q49 BUY 5 10", false);
    market.applyOrder(3, 8, "Q48 BUY 2 11", false);
    market.applyOrder(4, 8, "Q48 CANCEL 1", false);
    market.applyOrder(5, 7, "Q48 CANCEL 1", false);
    market.cancelOrders(8);

    assertEquals(
        List.of(
            "Q48 LEVEL SELL 5 10",
            "Q49 LEVEL BUY 5 10",
            "Q48 gateway:8 FILL order=3 quantity=2 price=10",
            "Q48 gateway:7 FILL order=1 quantity=2 price=10",
            "Q48 TRADE quantity=2 price=10",
            "Q48 LEVEL SELL 3 10",
            "Q48 LEVEL SELL 0 10",
            "Q49 LEVEL BUY 0 10"),
        results);
  }

  @Test
  void eachSnapshotEqualsBookThatUpdatesBuild() {
    var random = new Random(1);

    for (int sequence = 1; sequence <= 20 * Market.SNAPSHOT_INTERVAL; sequence++) {
      String side = random.nextBoolean() ? "Q48 BUY " : "Q48 SELL ";
      market.applyOrder(
          sequence, 0, side + random.nextInt(1, 9) + " " + random.nextInt(200), false);
    }

    assertTrue(snapshotCount >= 20, "snapshotCount is " + snapshotCount);
  }

  @Test
  void followsEventsAndEnforcesCancelOnly() {
    market.applyOrder(1, 7, "Q50 SELL 5 10", false);
    market.applyOrder(2, 7, "Q50 SELL 5 11", false);
    market.applyEvent(new MarketEvent(MarketEvent.Kind.SUSPEND, 98, 7, true));
    market.applyOrder(3, 7, "Q50 BUY 5 10", true);
    market.applyOrder(4, 7, "Q50 CANCEL 1", true);
    market.applyEvent(new MarketEvent(MarketEvent.Kind.REVOKE, 99, 7, false));
    market.applyEvent(new MarketEvent(MarketEvent.Kind.TIME, 100, 0, false));
    market.applyOrder(5, 8, "Q50 BUY 5 10", false);

    assertEquals(
        List.of(
            "Q50 LEVEL SELL 5 10",
            "Q50 LEVEL SELL 5 11",
            "Q50 LEVEL SELL 0 10",
            "Q50 LEVEL SELL 0 11",
            "Q50 CLOSED"),
        results);
  }

  @ParameterizedTest
  @CsvSource({"REVOKE, REINSTATE", "SUSPEND, REINSTATE", "SUSPEND, SUSPEND"})
  void ignoresOrdersWhileFirmCannotCancel(MarketEvent.Kind startKind, MarketEvent.Kind endKind) {
    market.applyEvent(new MarketEvent(startKind, 1, 0, false));
    market.applyEvent(new MarketEvent(MarketEvent.Kind.TIME, 2, 0, false));
    market.applyOrder(1, 0, "Q48 BUY 5 10", false);
    market.applyOrder(2, 0, "BUY 5 10", false);
    market.applyOrder(3, 8, "SELL 5 10", false);
    market.applyEvent(new MarketEvent(endKind, 3, 0, endKind == MarketEvent.Kind.SUSPEND));
    market.applyOrder(4, 0, "Q48 BUY 1 10", false);

    assertEquals(List.of("Q48 LEVEL BUY 1 10"), results);
  }

  @Test
  void refusesClosureOfImpossibleProduct() {
    assertThrows(
        IllegalArgumentException.class,
        () -> new Market(this::addResult, Map.of(" Q48", Instant.EPOCH)));
  }

  private void addResult(ResultLabel label, String text) {
    var body = new ExpandableArrayBuffer();
    int length = label.writeBody(body, new UnsafeBuffer(new byte[0]), 0, 0);
    results.add(
        body.getStringWithoutLengthAscii(0, length).replaceAll("\\p{Cntrl}", " ").trim()
            + " "
            + text);
    int flags = label.getFlags();
    if ((flags & ResultBody.FIRST_PART_FLAG) != 0) {
      snapshotBook.clear();
    }
    text.lines()
        .filter(line -> line.startsWith("LEVEL"))
        .forEach(
            line ->
                applyLevel(
                    (flags & ResultBody.SNAPSHOT_FLAG) == 0 ? subscriberBook : snapshotBook,
                    line.split(" ", -1)));
    if ((flags & ResultBody.LAST_PART_FLAG) != 0) {
      assertEquals(subscriberBook, snapshotBook);
      snapshotCount++;
    }
  }

  private static void applyLevel(Map<String, String> book, String[] fields) {
    book.compute(fields[1] + fields[3], (_, _) -> fields[2].equals("0") ? null : fields[2]);
  }
}
