package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.release.BatchLookup;
import org.junit.jupiter.api.Test;

class LookupQueueTest {
  private final LookupQueue queue = new LookupQueue();

  @Test
  void completesEveryLookupOfAFetchedBatch() {
    BatchLookup first = addLookup(7);
    BatchLookup other = addLookup(90);
    BatchLookup second = addLookup(7);

    queue.completeLookups(7);

    assertEquals(Status.OK, first.getStatus());
    assertEquals(Status.OK, second.getStatus());
    assertNull(other.getStatus());
    assertSame(other, queue.removeNext(false));
    assertTrue(queue.isEmpty());
  }

  @Test
  void alternatesBetweenTheOldestLookupAndTheLowestBatchNumber() {
    BatchLookup oldest = addLookup(50);
    BatchLookup secondOldest = addLookup(60);
    addLookup(40);
    BatchLookup lowest = addLookup(30);

    assertSame(oldest, queue.removeNext(false));
    assertSame(lowest, queue.removeNext(false));
    assertSame(secondOldest, queue.removeNext(false));
  }

  @Test
  void servesARecentLookupWhileOldHistoryIsReadContinuously() {
    addLookup(1);
    addLookup(2);
    BatchLookup recent = addLookup(1_000_000);
    Set<BatchLookup> served = new HashSet<>();

    for (int fetchCount = 0; fetchCount < 5; fetchCount++) {
      served.add(queue.removeNext(false));
      addLookup(3 + fetchCount);
    }

    assertTrue(served.contains(recent));
  }

  @Test
  void fetchesThreeOfFourForPreferredReadersWhileSendingIsSaturated() {
    addLookup(10);
    addLookup(99);
    LongStream.of(50, 60, 70, 80).forEach(batchNumber -> addLookup(batchNumber).setPreferred(true));

    List<Long> batchNumbers =
        Stream.generate(() -> queue.removeNext(true).getBatchNumber()).limit(5).toList();

    assertEquals(List.of(50L, 60L, 70L, 10L, 80L), batchNumbers);
  }

  private BatchLookup addLookup(long batchNumber) {
    var lookup = new BatchLookup(batchNumber, 0, Long.MAX_VALUE);
    queue.add(lookup);
    return lookup;
  }
}
