package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.ScriptedSource.RateLimit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 2);
  private final ScriptedSource first = fixture.sources.get(0);
  private final ScriptedSource second = fixture.sources.get(1);
  private long timeNs;

  @BeforeEach
  void logOnOneGatewayPerSource() {
    fixture.logOn(first, 0);
    fixture.logOn(second, 1);
    timeNs = fixture.getTimeNs();
  }

  @Test
  void waitsForEverySourceAndOrdersByTime() {
    OrderId later = first.addOrder(0, timeNs + 200);
    first.closeThrough(timeNs + 1000);
    fixture.runMilliseconds(10);
    assertEquals(List.of(), fixture.readOrderIds());

    OrderId earlier = second.addOrder(1, timeNs + 100);
    fixture.closeAllSlots();

    assertEquals(List.of(earlier, later), fixture.readOrderIds());
    assertEquals(2, first.outcomes.get(later).sequence());
    assertEquals(timeNs + 107, fixture.readFeed().getFirst().stampNs());
    assertEquals(Map.of(), first.retainedFragments);
  }

  @Test
  void raisesTimeToThatOfPreviousOrderInGatewaySequence() {
    OrderId firstOrder = first.addOrders(0, timeNs + 300, 5000, 1, 8);
    OrderId secondOrder = first.addOrders(0, timeNs + 100, 1000, 1, 8);
    OrderId otherOrder = second.addOrder(1, timeNs + 200);
    fixture.closeAllSlots();

    assertEquals(List.of(otherOrder, firstOrder, secondOrder), fixture.readOrderIds());
    assertEquals(timeNs + 300, fixture.readFeed().getLast().correctedTimeNs());
    assertEquals(5000, first.outcomes.get(secondOrder).declaredBoundNs());
  }

  @Test
  void sendsNoOutcomeBeforeCommitAndRelease() {
    fixture.log.isCommitting = false;
    fixture.isReleasing = false;
    OrderId order = first.addOrder(0, timeNs);
    fixture.closeAllSlots();
    assertEquals(Map.of(), first.outcomes);
    assertFalse(first.retainedFragments.isEmpty());

    fixture.log.isCommitting = true;
    fixture.runMilliseconds(10);
    assertEquals(List.of(order), fixture.readOrderIds());
    assertEquals(Map.of(), first.outcomes);

    fixture.isReleasing = true;
    fixture.runMilliseconds(1);
    assertEquals(1, first.outcomes.get(order).sequence());
  }

  @Test
  void consecutiveRefusalsKeepTheirRateLimits() {
    Map<OrderId, RateLimit> expectedLimits = new HashMap<>();
    for (RateLimit limit :
        List.of(new RateLimit(100, 1), new RateLimit(5000, 1), new RateLimit(5000, 4))) {
      expectedLimits.put(first.addRateLimitRefusal(0, limit), limit);
      expectedLimits.put(first.addRateLimitRefusal(0, limit), limit);
    }

    fixture.closeAllSlots();

    assertEquals(expectedLimits, first.rateLimitsByRefusal);
  }

  @Test
  void refusalDoesNotOvertakeWaitingOrder() {
    OrderId waiting = first.addOrder(0, timeNs + 500);
    OrderId refused = first.addRefusal(0, RefusalReason.RATE_LIMITED);
    first.closeThrough(timeNs);
    second.closeThrough(timeNs);
    fixture.runMilliseconds(10);
    assertEquals(Map.of(), first.outcomes);

    fixture.closeAllSlots();

    assertEquals(RefusalReason.RATE_LIMITED, first.outcomes.get(refused).refusalReason());
    assertEquals(List.of(waiting), fixture.readOrderIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverNeitherLosesNorRepeatsOrders(boolean isFromSnapshot) {
    fixture.isReleasing = false;
    OrderId committed = first.addOrder(0, timeNs);
    fixture.closeAllSlots();
    fixture.log.isCommitting = false;
    OrderId uncommitted = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    fixture.replaceLeader(isFromSnapshot);
    fixture.log.isCommitting = true;
    fixture.isReleasing = true;
    fixture.runMilliseconds(20);

    assertEquals(List.of(committed, uncommitted), fixture.readOrderIds());
    assertEquals(Set.of(committed, uncommitted), first.outcomes.keySet());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedLeaderOrdersUnderLoggedModel(boolean isFromSnapshot) {
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    Arrays.setAll(knotsNs, index -> (index - 16) * 1000);
    first.reportClockSummary(
        new ClockSummary(0, ClockStatus.BACKDATING, knotsNs, 0, 0, 50_000, PathEvidence.NONE));
    fixture.runMilliseconds(10);
    first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    Model loggedModel = fixture.readModels().getLast();
    assertTrue(loggedModel.getEntry(0).getPenaltyNs() >= 50_000);

    fixture.replaceLeader(isFromSnapshot);
    fixture.awaitResumption();
    first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(2, fixture.readFeed().size());
    assertEquals(loggedModel, fixture.readModels().getLast());
  }

  @Test
  void logonFencesOldSessionAndReturnsUnconfirmedOutcomes() {
    first.addOrder(0, timeNs);
    fixture.closeAllSlots();
    first.confirmOutcomes(1);
    OrderId unconfirmed = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    first.addOrder(0, fixture.getTimeNs());
    first.closeThrough(fixture.getTimeNs());
    fixture.runMilliseconds(1);

    second.requestLogon(0, 77, 2, 1);
    fixture.runMilliseconds(10);
    first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(3, second.nextSequencesBySession.get(77L));
    assertEquals(Set.of(unconfirmed), second.outcomes.keySet());
    assertEquals(CloseReason.REPLACED, first.closeReasonsBySession.get(1L));
    assertEquals(2, fixture.readFeed().size());
  }

  @Test
  void rejectsStaleLogonAndReconnectionOfReplacedInstance() {
    second.requestLogon(0, 70, 1, 3);
    fixture.runMilliseconds(10);
    first.requestLogon(0, 71, 1, 2);
    first.requestLogon(0, 72, 9, 2);
    fixture.runMilliseconds(10);

    assertEquals(CloseReason.STALE, first.closeReasonsBySession.get(71L));
    assertEquals(CloseReason.REPLACED, first.closeReasonsBySession.get(72L));
    assertNull(second.closeReasonsBySession.get(70L));
  }

  @Test
  void defersOnlyTheLatestLogonOfEachGateway() {
    second.closeThrough(timeNs);
    second.isPublisher = false;
    second.requestLogon(0, 70, 1, 2);
    second.requestLogon(0, 72, 1, 4);
    second.requestLogon(0, 71, 1, 3);
    fixture.runMilliseconds(10);

    assertEquals(
        Map.of(70L, CloseReason.STALE, 71L, CloseReason.STALE), second.closeReasonsBySession);
  }

  @Test
  void evictedSourceCannotAddToClosedSlots() {
    OrderId healthy = first.addOrder(0, timeNs + 500);
    for (int i = 0; i < 30; i++) {
      first.closeThrough(fixture.getTimeNs());
      fixture.runMilliseconds(10);
    }
    second.addOrder(1, timeNs + 100);
    fixture.closeAllSlots();

    assertEquals(List.of(healthy), fixture.readOrderIds());
    assertEquals(CloseReason.EVICTED, second.closeReasonsBySession.get(2L));
    assertEquals(Map.of(), first.closeReasonsBySession);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void refusesOrderBelowTheHorizonWhateverItsBound(int latenessMs) {
    OrderId timely = first.addOrder(0, timeNs);
    fixture.closeAllSlots();
    OrderId late = second.addOrders(1, timeNs - latenessMs * 1_000_000L, 600_000_000, 1, 8);
    fixture.closeAllSlots();

    assertEquals(List.of(timely), fixture.readOrderIds());
    assertEquals(RefusalReason.WINDOW_CLOSED, second.outcomes.get(late).refusalReason());
  }

  @Test
  void stopsWaitingForHandoverFragmentWhenMemoryIsFull() {
    first.lastHandoverFragmentNumber = Long.MAX_VALUE;
    fixture.replaceLeader(false);
    fixture.awaitResumption();
    OrderId order = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertEquals(Map.of(), first.outcomes);

    for (int i = 0; i < 60; i++) {
      first.addOrders(0, fixture.getTimeNs(), 1000, 900, Limits.MAX_PAYLOAD_LENGTH);
      fixture.closeAllSlots();
    }

    assertEquals(1, first.outcomes.get(order).sequence());
  }

  @Test
  void sequencesFirstOrderAtOnceAfterStopOfThreeDays() {
    fixture.closeAllSlots();
    fixture.simulation.advanceTime(TimeUnit.DAYS.toNanos(3));
    fixture.replaceLeader(false);
    fixture.awaitResumption();
    OrderId order = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(List.of(order), fixture.readOrderIds());
  }

  @Test
  void gapInGatewaySequenceClosesSession() {
    first.skipSequence(0);
    first.addOrder(0, timeNs);
    fixture.closeAllSlots();

    assertEquals(List.of(), fixture.readOrderIds());
    assertEquals(CloseReason.EVICTED, first.closeReasonsBySession.get(1L));
  }

  /** The result would be sequenced first, and its gateway's outcomes would lose their order. */
  @Test
  void resultBehindQueuedOrderClosesSession() {
    OrderId orderId = first.addOrder(0, timeNs + 5000);
    first.addResult(0);
    first.closeThrough(timeNs);
    fixture.runMilliseconds(10);
    fixture.closeAllSlots();

    assertEquals(List.of(orderId), fixture.readOrderIds());
    assertEquals(CloseReason.EVICTED, first.closeReasonsBySession.get(1L));
  }

  @Test
  void splitsEqualTimesOverBatchesWithinLimits() {
    for (int i = 0; i < 5; i++) {
      first.addOrders(0, timeNs + 5000, 1000, 900, Limits.MAX_PAYLOAD_LENGTH);
      first.closeThrough(timeNs);
      second.addOrders(1, timeNs + 5000, 1000, 12_000, 8);
      second.closeThrough(timeNs);
    }
    fixture.closeAllSlots();
    fixture.runMilliseconds(40);

    assertEquals(5 * 12_900, fixture.readFeed().size());
    assertEquals(5 * 900, first.outcomes.size());
    assertTrue(fixture.log.committed.stream().allMatch(e -> e.length < Limits.MAX_BATCH_LENGTH));
  }

  @Test
  void laggingSourceCatchesUpInLargeBatches() {
    int slotCount = 200;
    long slotNs = 500_000;
    fixture.runMilliseconds(110);
    for (ScriptedSource source : List.of(first, second)) {
      for (int slot = 1; slot <= slotCount; slot++) {
        source.addOrders(source == first ? 0 : 1, timeNs + slot * slotNs, 1000, 500, 8);
        source.closeThrough(timeNs + slot * slotNs);
      }
      fixture.minBatchIntervalNs = 3_000_000;
      fixture.runMilliseconds(20);
    }
    fixture.closeAllSlots();
    fixture.runMilliseconds(30);

    assertEquals(2 * slotCount * 500, fixture.readFeed().size());
  }

  /** Otherwise a backlog grows permanently once a commit takes that long. */
  @Test
  void proposesABacklogOf100MillisecondsWithinOneCommit() {
    int slotCount = 200;
    long slotNs = 500_000;
    fixture.runMilliseconds(110);
    fixture.log.isCommitting = false;
    for (ScriptedSource source : List.of(first, second)) {
      for (int slot = 1; slot <= slotCount; slot++) {
        source.addOrders(source == first ? 0 : 1, timeNs + slot * slotNs, 1000, 500, 8);
        source.closeThrough(timeNs + slot * slotNs);
      }
      fixture.minBatchIntervalNs = 3_000_000;
      fixture.runMilliseconds(20);
    }
    fixture.closeAllSlots();

    int proposedCount =
        fixture.log.uncommitted.stream()
            .mapToInt(
                bytes ->
                    new EntryView()
                        .wrap(new UnsafeBuffer(bytes), 0, bytes.length)
                        .getBatch()
                        .getRecordCount())
            .sum();
    assertEquals(2 * slotCount * 500, proposedCount);
  }

  @Test
  void keepsUpWhileEachCommitTakes300Milliseconds() {
    int commitMs = 300;
    int ordersPerMs = 1000;
    InMemoryLog log = fixture.log;
    log.isCommitting = false;
    var commitTimesMs = new ArrayDeque<Integer>();
    int durationMs = 2500;
    for (int timeMs = 0; timeMs < durationMs; timeMs++) {
      for (ScriptedSource source : List.of(first, second)) {
        source.addOrders(source == first ? 0 : 1, fixture.getTimeNs(), 1000, ordersPerMs / 2, 8);
        source.closeThrough(fixture.getTimeNs());
      }
      fixture.runMilliseconds(1);
      while (commitTimesMs.size() < log.uncommitted.size()) {
        commitTimesMs.add(timeMs + commitMs);
      }
      while (!commitTimesMs.isEmpty() && commitTimesMs.element() <= timeMs) {
        commitTimesMs.remove();
        log.committed.add(log.uncommitted.removeFirst());
      }
    }

    long lagMs = durationMs - fixture.sequencer.getCounters().committedSequence.get() / ordersPerMs;
    assertTrue(lagMs <= 2L * commitMs, "lagMs is " + lagMs);
  }

  @Test
  void keepsConnectionWhileReadingIsPausedBeyondIdleTimeout() {
    fixture.log.isCommitting = false;
    int maxEntryCount = SequencerSettings.DEFAULTS.maxEntriesInFlight();
    while (fixture.log.uncommitted.size() < maxEntryCount) {
      first.addOrder(0, fixture.getTimeNs());
      fixture.closeAllSlots();
    }
    for (int slot = 0; slot < 100; slot++) {
      for (ScriptedSource source : List.of(first, second)) {
        source.addOrders(source == first ? 0 : 1, fixture.getTimeNs(), 1000, 500, 8);
        source.closeThrough(fixture.getTimeNs());
      }
      fixture.runMilliseconds(1);
    }
    OrderId lastOrder = first.addOrder(0, fixture.getTimeNs());

    for (int interval = 0; interval < 110; interval++) {
      fixture.closeAllSlots();
      fixture.runMilliseconds(87);
    }
    fixture.log.isCommitting = true;
    fixture.runMilliseconds(100);

    assertTrue(first.outcomes.containsKey(lastOrder));
  }

  @Test
  void proposesNothingWhileDistributorIsFull() {
    fixture.hasDistributorCapacity = false;
    OrderId order = first.addOrder(0, timeNs);
    fixture.closeAllSlots();
    assertEquals(List.of(), fixture.readOrderIds());

    fixture.hasDistributorCapacity = true;
    fixture.closeAllSlots();

    assertEquals(List.of(order), fixture.readOrderIds());
  }

  @Test
  void sequencesResultsWithoutWaitingForWindows() {
    OrderId result = first.addResult(0);
    first.closeThrough(0);
    fixture.runMilliseconds(1);

    assertEquals(List.of(result), fixture.readOrderIds());
  }

  @Test
  void refusesOrdersWhileHalted() {
    fixture.log.isSpaceExhausted = true;
    fixture.runMilliseconds(5);
    OrderId refused = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    fixture.log.isSpaceExhausted = false;
    fixture.runMilliseconds(100);
    OrderId accepted = first.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(RefusalReason.HALTED, first.outcomes.get(refused).refusalReason());
    assertEquals(List.of(accepted), fixture.readOrderIds());
  }

  @Test
  void documentChangesOnlyFromExpectedVersionAndSurvivesSnapshot() {
    byte[] content = RegistryCodec.encodeFirms(List.of());
    var accepted = fixture.sequencer.compareAndSet(0, content);
    fixture.runMilliseconds(10);
    var rejected = fixture.sequencer.compareAndSet(0, new byte[] {3});
    fixture.runMilliseconds(10);
    fixture.replaceLeader(true);

    assertTrue(accepted.resultNow());
    assertFalse(rejected.resultNow());
    assertArrayEquals(content, fixture.sequencer.getDocument().content());
  }

  @Test
  void archiveFindsRetainedBatchesAmongOtherEntries() {
    for (int i = 0; i < 9; i++) {
      first.addOrders(0, fixture.getTimeNs(), 1000, 2, 8);
      fixture.closeAllSlots();
      fixture.logOn(second, 10 + i);
    }
    try (var archive = new BatchArchive(fixture.log.openReader())) {
      for (int sequence = 18; sequence >= 1; sequence--) {
        assertEquals((sequence + 1) / 2, archive.readBatchWithSequence(sequence).getBatchNumber());
      }
      assertEquals(3, archive.readBatch(2).getFirstSequence());
      assertEquals(9, archive.readLastBatch().getBatchNumber());
      assertNull(archive.readBatch(10));
      assertNull(archive.readBatchWithSequence(19));

      fixture.log.firstRetainedEntry = 6;
      assertEquals(3, archive.readFirstBatch().getBatchNumber());
      assertNull(archive.readBatch(2));
      assertNull(archive.readBatchWithSequence(4));
    }
  }
}
