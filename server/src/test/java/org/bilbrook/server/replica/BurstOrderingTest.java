package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.SequencerFixture.FeedRecord;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The times that the leader gives a gateway's orders whose stamps are out of sequence. */
class BurstOrderingTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();
  private long timeNs;

  @BeforeEach
  void logOn() {
    fixture.logOn(source, 0);
    fixture.logOn(source, 1);
    timeNs = fixture.getTimeNs() + 1_000_000;
  }

  @Test
  void laterOrderWithEarlierStampDoesNotAdvanceFirstOrder() {
    OrderId first = source.addOrder(0, timeNs);
    OrderId second = source.addOrder(0, timeNs - 500_000);
    OrderId competitor = source.addOrder(1, timeNs - 1_000);
    // A batch ends between the two stamps.
    source.closeThrough(timeNs - 200_000);
    fixture.runMilliseconds(3);
    fixture.closeAllSlots();

    List<FeedRecord> feed = fixture.readFeed();
    assertEquals(List.of(competitor, first, second), feed.stream().map(FeedRecord::id).toList());
    assertEquals(timeNs, feed.get(1).correctedTimeNs());
    assertEquals(timeNs, feed.get(2).correctedTimeNs());
  }

  @Test
  void raisedOrderHasBoundOfOrderWhoseTimeItTakes() {
    source.addOrders(0, timeNs, 700_000, 1, 8);
    source.addOrders(0, timeNs - 500_000, 10_000, 1, 8);
    fixture.runMilliseconds(3);
    fixture.closeAllSlots();

    assertEquals(700_000, fixture.readFeed().getLast().declaredBoundNs());
  }

  /** The times are uncorrected stamps and the bounds are true reports, as in strict mode. */
  @Test
  @ExpectedFailure("journal/bugs/strict-bounds-at-repair.md")
  void orderAfterClockRepairPrecedesOrderThatIsLaterBeyondBothReports() {
    // The first order is 60 us fast, of which 20 are jitter, so the ingress lowers no stamp. The
    // other two have exact stamps, 45 us apart.
    source.addOrders(0, timeNs + 60_000, 70_000, 1, 8);
    source.addOrders(0, timeNs + 5_000, 20_000, 1, 8);
    source.addOrders(1, timeNs + 50_000, 20_000, 1, 8);
    fixture.runMilliseconds(3);
    fixture.closeAllSlots();

    assertEquals(
        List.of(0, 0, 1),
        fixture.readFeed().stream().map(order -> order.id().gatewayId()).toList());
  }
}
