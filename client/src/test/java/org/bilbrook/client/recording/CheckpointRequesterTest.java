package org.bilbrook.client.recording;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.client.Endpoint;
import org.junit.jupiter.api.Test;

class CheckpointRequesterTest {
  @Test
  void triesEachNodeBeforeItsNextWorker() {
    List<Endpoint> endpoints =
        IntStream.rangeClosed(1, 4)
            .mapToObj(port -> new Endpoint(port < 4 ? "relay-1" : "relay-2", "", "host", port))
            .toList();

    assertEquals(
        List.of(1, 4, 2, 4, 3, 4, 1),
        IntStream.range(0, 7)
            .mapToObj(index -> CheckpointRequester.selectEndpoint(endpoints, index).port())
            .toList());
  }
}
