package org.bilbrook.tools.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.client.Endpoint;
import org.junit.jupiter.api.Test;

class ThreadAssignmentTest {
  private final Map<Integer, Endpoint> workerByParticipant = new HashMap<>();

  /** Four relays of two workers, with participants {@code i} and {@code i + 8} on worker i. */
  ThreadAssignmentTest() {
    for (int index = 0; index < 16; index++) {
      workerByParticipant.put(
          index, new Endpoint("relay-" + index % 8 / 2, "zone", "host", 1 + index % 2));
    }
  }

  @Test
  void usesRequestedThreadCountWithoutFaults() {
    assertEquals(7, ThreadAssignment.assignParticipants(workerByParticipant, Set.of(), 7).size());
  }

  @Test
  void separatesParticipantsOfFaultyRelayFromHealthyOnes() {
    List<List<Integer>> threads =
        ThreadAssignment.assignParticipants(workerByParticipant, Set.of("relay-1"), 3);

    assertEquals(
        List.of(
            List.of(0, 8, 1, 9),
            List.of(4, 12, 5, 13),
            List.of(6, 14, 7, 15),
            List.of(2, 10, 3, 11)),
        threads);
  }
}
