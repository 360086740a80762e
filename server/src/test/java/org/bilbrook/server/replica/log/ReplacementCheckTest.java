package org.bilbrook.server.replica.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.bilbrook.log.LogStatus;
import org.junit.jupiter.api.Test;

class ReplacementCheckTest {
  private final Map<String, LogStatus> statusByName =
      Map.of(
          "leader", createStatus(LogStatus.Role.LEADER, "leader"),
          "connected", createStatus(LogStatus.Role.FOLLOWER, "leader"),
          "partitioned", createStatus(LogStatus.Role.FOLLOWER, null));

  @Test
  void partitionedFollowerBlocksReplacementOfAnother() throws IOException {
    assertEquals(
        List.of("partitioned"), LogOperations.checkRemainingReplicas("connected", statusByName, 3));
  }

  @Test
  void partitionedFollowerCanBeReplaced() throws IOException {
    assertEquals(List.of(), LogOperations.checkRemainingReplicas("partitioned", statusByName, 3));
  }

  private static LogStatus createStatus(LogStatus.Role role, String leaderName) {
    return new LogStatus(
        role,
        1,
        1,
        leaderName,
        0,
        1,
        64,
        64,
        64,
        0,
        0,
        false,
        true,
        true,
        false,
        0,
        0,
        "",
        List.of());
  }
}
