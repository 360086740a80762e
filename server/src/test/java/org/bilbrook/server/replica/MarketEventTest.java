package org.bilbrook.server.replica;

import static org.bilbrook.server.replica.SequencerFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The market events in a leader's log. */
class MarketEventTest {
  private static final Firm FIRM = new Firm(0, "acme", "", Set.of(FirmRole.GATEWAY), List.of(3));

  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {3_000_000, 60_000_000})
  void penalizedOrderPrecedesNoTimeEvent(int excessNs) {
    startTrading();
    int[] knotsNs = ClockSummary.createCold(0).jitterKnotsNs();
    source.reportClockSummary(
        new ClockSummary(0, ClockStatus.BACKDATING, knotsNs, 0, 1, excessNs, PathEvidence.NONE));

    tradeForMs(1600);

    assertTrue(fixture.readModels().getLast().getEntry(0).getPenaltyNs() >= excessNs);
    assertTrue(checkTimeEvents() >= 3);
    // The events themselves allow for the penalty, so each entry has the clock's offset.
    readEntries().forEach(entry -> assertEquals(0, entry.getUtcOffsetNs()));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "300, false", "1000, false", "1000, true"})
  void backwardStepOfUtcRewindsNoTime(long stepMs, boolean isLeaderReplaced) {
    startTrading();
    tradeForMs(1000);

    fixture.utcOffsetNs = -stepMs * MILLISECOND_NS;
    if (isLeaderReplaced) {
      fixture.replaceLeader(true);
      fixture.awaitResumption();
      source.reportObservedCommit(1, 0);
    }
    tradeForMs(1600);

    assertTrue(checkTimeEvents() >= 4);
    assertEquals(fixture.utcOffsetNs, readEntries().getLast().getUtcOffsetNs());
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -3_600_000})
  void timeEventsContinueAfterRepairOfStep(long stepMs) {
    startTrading();
    tradeForMs(600);
    fixture.utcOffsetNs = stepMs * MILLISECOND_NS;
    tradeForMs(2000);
    fixture.utcOffsetNs = 0;
    int eventCount = checkTimeEvents();

    tradeForMs(1600);

    assertTrue(checkTimeEvents() >= eventCount + 3);
    assertEquals(0, readEntries().getLast().getUtcOffsetNs());
  }

  @Test
  void timeEventsContinueAfterRepairOfStepDuringElection() {
    startTrading();
    tradeForMs(600);
    fixture.utcOffsetNs = 3_600_000 * MILLISECOND_NS;
    fixture.reelectLeader(200);
    fixture.awaitResumption();
    source.reportObservedCommit(1, 0);
    tradeForMs(2000);
    fixture.utcOffsetNs = 0;
    int eventCount = checkTimeEvents();

    tradeForMs(1600);

    assertTrue(checkTimeEvents() >= eventCount + 3);
    readEntries().forEach(entry -> assertEquals(0, entry.getUtcOffsetNs()));
  }

  @Test
  void filtersForwardStepAfterUtcHasPassedEarlierStep() {
    source.reportObservedCommit(1, 0);
    fixture.runMilliseconds(600);
    fixture.utcOffsetNs = -2000 * MILLISECOND_NS;
    fixture.runMilliseconds(33_000);

    fixture.utcOffsetNs = 0;
    fixture.runMilliseconds(2000);

    assertEquals(-2000 * MILLISECOND_NS, readEntries().getLast().getUtcOffsetNs());
  }

  @Test
  void timeEventsContinueAfterRepairOfStepThatLasted() {
    repairStepThatLasted();
    int entryCount = readEntries().size();
    fixture.runMilliseconds(1600);

    assertTrue(readEntries().size() >= entryCount + 3, "no entry with a time event");
    checkTimeEvents();
  }

  @Test
  @ExpectedFailure("journal/bugs/long-forward-step-holds-time.md")
  void logsUtcAfterRepairOfStepThatLasted() {
    repairStepThatLasted();
    fixture.runMilliseconds(1600);

    assertEquals(0, readEntries().getLast().getUtcOffsetNs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeEventsContinueAfterBackwardStep(boolean isLeaderReplaced) {
    startTrading();
    tradeForMs(1000);
    fixture.utcOffsetNs = -60_000 * MILLISECOND_NS;
    if (isLeaderReplaced) {
      fixture.replaceLeader(true);
      fixture.awaitResumption();
      source.reportObservedCommit(1, 0);
    }
    tradeForMs(100);
    int eventCount = checkTimeEvents();

    tradeForMs(2000);

    assertEquals(eventCount + 4, checkTimeEvents());
  }

  @Test
  void followsForwardStepThatLasts() {
    source.reportObservedCommit(1, 0);
    fixture.runMilliseconds(600);

    fixture.utcOffsetNs = 3_600_000 * MILLISECOND_NS;
    fixture.runMilliseconds(31_000);

    assertEquals(fixture.utcOffsetNs, readEntries().getLast().getUtcOffsetNs());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void announcesChangesThatAreUndoneWithoutIngress(boolean isLeaderReplaced, boolean hasSnapshot) {
    changeFirm(FIRM);
    fixture.haltTrading();
    changeFirm(FIRM.withRevoked(true));
    changeFirm(FIRM);
    resumeTrading();
    assertEquals(List.of(), listChanges());
    if (isLeaderReplaced) {
      fixture.replaceLeader(hasSnapshot);
      fixture.awaitResumption();
    }

    source.reportObservedCommit(1, 0);
    fixture.runMilliseconds(100);
    fixture.replaceLeader(false);
    fixture.awaitResumption();
    source.reportObservedCommit(1, 0);
    fixture.runMilliseconds(100);

    assertEquals(List.of("HALT", "REVOKE", "RESUME", "REINSTATE"), listChanges());
  }

  @Test
  void announcesEachChangeOnceWithIngress() {
    source.reportObservedCommit(1, 0);
    changeFirm(FIRM);
    changeFirm(FIRM.withRevoked(true));
    fixture.haltTrading();
    changeFirm(FIRM);
    resumeTrading();
    fixture.runMilliseconds(100);

    assertEquals(List.of("REVOKE", "HALT", "REINSTATE", "RESUME"), listChanges());
  }

  private void startTrading() {
    source.reportObservedCommit(1, 0);
    fixture.logOn(source, 0);
  }

  private void resumeTrading() {
    var result = fixture.sequencer.setHalted(false);
    fixture.runMilliseconds(10);
    assertTrue(result.resultNow());
  }

  private void tradeForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      source.addOrder(0, fixture.getTimeNs());
      source.closeThrough(fixture.getTimeNs());
      fixture.runMilliseconds(1);
    }
  }

  private void changeFirm(Firm firm) {
    var result =
        fixture.sequencer.compareAndSet(
            fixture.sequencer.getDocument().version(), RegistryCodec.encodeFirms(List.of(firm)));
    fixture.runMilliseconds(10);
    assertTrue(result.resultNow());
  }

  /** Checks that no event or order precedes an earlier time event, and returns their count. */
  private int checkTimeEvents() {
    int eventCount = 0;
    long lastTimeNs = 0;
    for (EntryView entry : readEntries().stream().filter(EntryView::hasBatch).toList()) {
      BatchView batch = entry.getBatch();
      for (MarketEvent event : batch.decodeEvents()) {
        assertTrue(event.utcNs() >= lastTimeNs, event::toString);
        lastTimeNs = event.utcNs();
        eventCount++;
      }
      for (int index = 0; index < batch.getOrderCount(); index++) {
        long leadNs = lastTimeNs - batch.getCorrectedTimeNs(index) - entry.getUtcOffsetNs();
        assertTrue(leadNs <= 0, "batch " + batch.getBatchNumber() + ", leadNs " + leadNs);
      }
    }
    return eventCount;
  }

  private void repairStepThatLasted() {
    source.reportObservedCommit(1, 0);
    fixture.runMilliseconds(600);
    fixture.utcOffsetNs = 3_600_000 * MILLISECOND_NS;
    fixture.runMilliseconds(31_000);
    fixture.utcOffsetNs = 0;
    fixture.runMilliseconds(2000);
  }

  private List<String> listChanges() {
    return readEntries().stream()
        .filter(EntryView::hasBatch)
        .flatMap(entry -> entry.getBatch().decodeEvents().stream())
        .filter(event -> event.kind() != MarketEvent.Kind.TIME)
        .map(event -> event.kind().name())
        .toList();
  }

  private List<EntryView> readEntries() {
    return fixture.log.committed.stream()
        .map(bytes -> new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length))
        .toList();
  }
}
