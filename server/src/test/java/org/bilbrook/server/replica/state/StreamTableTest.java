package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.StreamNames;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  private static final int UPDATE = ResultBody.TOPIC_FLAG;
  private static final int FIRST = UPDATE | ResultBody.SNAPSHOT_FLAG | ResultBody.FIRST_PART_FLAG;
  private static final int LAST = UPDATE | ResultBody.SNAPSHOT_FLAG | ResultBody.LAST_PART_FLAG;

  private ReplicatedState state = new ReplicatedState();

  @Test
  void startsAtFirstResultUntilSnapshotIsComplete() {
    addResult("A", UPDATE, 3);
    addResult("A", LAST, 4);
    addResult("A", FIRST, 5);
    assertEquals(3, locateTopic("A"));

    addResult("A", FIRST, 6);
    addResult("A", LAST, 7);
    addResult("A", FIRST, 8);

    assertEquals(6, locateTopic("A"));
    assertEquals(7, state.getStreams().locateTopics(encodeTopic("A"), 0).lastBatchNumber());
  }

  @Test
  void answersOnlyOnceReleasePositionIsApplied() {
    assertNull(state.getStreams().locateTopics(encodeTopic("A"), 1));
  }

  @Test
  void continuesAfterSnapshotOfLog() {
    addResult("A", FIRST | LAST, 2);
    addResult("A", ResultBody.RECIPIENT_FLAG, 3);
    addResult("A", FIRST, 4);

    state = ReplicatedState.decodeSnapshot(state.encodeSnapshot());

    assertEquals(2, locateTopic("A"));
    StreamTable.Stream topic = addResult("A", LAST, 5);
    StreamTable.Stream recipient = addResult("A", ResultBody.RECIPIENT_FLAG, 6);
    assertEquals(
        List.of(3L, 4L, 2L, 3L),
        List.of(
            topic.getResultCount(),
            topic.getPreviousSequence(),
            recipient.getResultCount(),
            recipient.getPreviousSequence()));
    assertEquals(4, locateTopic("A"));
  }

  @Test
  void forgetsOnlyTopicsThatAreIdleForLongest() {
    long sequence = 1;
    addResult("idle", ResultBody.RECIPIENT_FLAG, sequence++);
    addResult("idle", UPDATE, sequence++);
    for (int index = 0; index < 2 * StreamTable.MAX_TOPIC_COUNT; index++) {
      addResult("topic-" + index, UPDATE, sequence++);
      assertEquals(index + 1, addResult("busy", UPDATE, sequence++).getResultCount());
    }

    assertEquals(1, addResult("idle", UPDATE, sequence++).getResultCount());
    assertEquals(2, addResult("idle", ResultBody.RECIPIENT_FLAG, sequence).getResultCount());
  }

  /** Replicas of all releases must forget the same topics, since they number the next results. */
  @Test
  void forgetsOldestEighthAlsoAfterSnapshotAndCopy() {
    int count = StreamTable.MAX_TOPIC_COUNT;
    for (int index = 0; index < 2 * count; index++) {
      // The second pass reverses the order of use.
      addResult("topic-" + Math.min(index, 2 * count - 1 - index), UPDATE, index + 1);
    }
    state = ReplicatedState.decodeSnapshot(state.encodeSnapshot());
    StreamTable copy = state.getStreams().copyTable();

    for (StreamTable table : List.of(state.getStreams(), copy)) {
      long sequence = 2L * count;
      List<Long> resultCounts = new ArrayList<>();
      for (int id : List.of(count, count - count / 8 - 1, count - count / 8)) {
        var name = new UnsafeBuffer(("topic-" + id).getBytes(UTF_8));
        resultCounts.add(table.addResult(name, UPDATE, ++sequence, 1).getResultCount());
      }
      assertEquals(List.of(1L, 3L, 1L), resultCounts);
    }
  }

  /** Each result has a batch of its own. */
  private StreamTable.Stream addResult(String name, int flags, long sequence) {
    return state
        .getStreams()
        .addResult(new UnsafeBuffer(name.getBytes(UTF_8)), flags, sequence, sequence);
  }

  private long locateTopic(String topic) {
    return state
        .getStreams()
        .locateTopics(encodeTopic(topic), 0)
        .topicSequences()
        .getLong(0, LITTLE_ENDIAN);
  }

  private static DirectBuffer encodeTopic(String topic) {
    return new UnsafeBuffer(StreamNames.encodeTopics(List.of(topic)));
  }
}
