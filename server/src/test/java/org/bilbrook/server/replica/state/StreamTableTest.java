package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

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
