package org.bilbrook.server.replica.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.junit.jupiter.api.Test;

class AnnouncedStateTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final Firm FIRM = new Firm(0, "acme", "", Set.of(FirmRole.GATEWAY), List.of(3, 4));

  private ReplicatedState state = new ReplicatedState();

  @Test
  void announcesTimeInEachHalfSecondUnlessHalted() {
    assertEquals(List.of("TIME 0"), writeChanges(999, false, FIRM, 1));
    assertEquals(List.of("TIME 0"), writeChanges(1000, false, FIRM, 1));
    assertEquals(List.of(), writeChanges(1499, false, FIRM, 1));
    assertEquals(List.of("HALT 0"), writeChanges(1500, true, FIRM, 1));
    assertEquals(List.of(), writeChanges(9000, true, FIRM, 1));
    assertEquals(List.of("TIME 0", "RESUME 0"), writeChanges(9001, false, FIRM, 1));
  }

  @Test
  void onlyResumptionDiscardsTimeThatIsOverOneDayAhead() {
    long hourMs = 3_600_000;
    assertEquals(List.of("TIME 0"), writeChanges(30 * hourMs, false, FIRM, 1));
    assertEquals(List.of(), writeChanges(hourMs, false, FIRM, 1));
    assertEquals(List.of("HALT 0"), writeChanges(7 * hourMs, true, FIRM, 1));
    assertEquals(List.of("RESUME 0"), writeChanges(7 * hourMs, false, FIRM, 1));
    assertEquals(List.of("HALT 0"), writeChanges(hourMs, true, FIRM, 1));

    assertEquals(List.of("TIME 0", "RESUME 0"), writeChanges(hourMs, false, FIRM, 1));

    assertEquals(hourMs * MILLISECOND_NS, state.getAnnouncedState().getLastTimeNs());
  }

  @Test
  void repeatsNothingAfterSnapshotOfLog() {
    Firm suspended = FIRM.withSuspended(true);
    assertEquals(List.of("HALT 0", "SUSPEND 3", "SUSPEND 4"), writeChanges(0, true, suspended, 1));

    state = ReplicatedState.decodeSnapshot(state.encodeSnapshot());

    assertEquals(List.of(), writeChanges(0, true, suspended, 1));
    assertEquals(List.of("REINSTATE 3", "REINSTATE 4"), writeChanges(0, true, FIRM, 2));
  }

  @Test
  void announcesResumptionThatIsUndoneBeforeNextBatch() {
    AnnouncedState announced = state.getAnnouncedState();
    var registry = new FirmRegistry(1, List.of(FIRM));
    announced.applyCommittedState(registry, new TradingDecision(0, true));
    var buffer = new ExpandableArrayBuffer();
    announced.writeChanges(buffer, 0, true);

    announced.applyCommittedState(registry, new TradingDecision(0, false));
    announced.applyCommittedState(registry, new TradingDecision(0, true));
    int length = announced.writeChanges(buffer, 0, true);

    assertEquals(
        List.of(MarketEvent.Kind.RESUME, MarketEvent.Kind.HALT),
        MarketEvent.decodeEvents(buffer, 0, length).stream().map(MarketEvent::kind).toList());
  }

  private List<String> writeChanges(long utcMs, boolean isHalted, Firm firm, long version) {
    var buffer = new ExpandableArrayBuffer();
    AnnouncedState announced = state.getAnnouncedState();
    announced.applyCommittedState(new FirmRegistry(version, List.of(firm)), TradingDecision.NONE);
    int length = announced.writeChanges(buffer, utcMs * MILLISECOND_NS, isHalted);
    return MarketEvent.decodeEvents(buffer, 0, length).stream()
        .map(event -> event.kind() + " " + event.gatewayId())
        .toList();
  }
}
