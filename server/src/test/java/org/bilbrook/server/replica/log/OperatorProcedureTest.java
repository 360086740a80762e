package org.bilbrook.server.replica.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.replica.state.LeadershipEnds;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link LogOperations} against replicas whose leader changes at a scripted step. */
class OperatorProcedureTest {
  @AutoClose private ScriptedReplicas replicas;
  private LogOperations operations;

  @BeforeEach
  void startReplicas(@TempDir Path directory) throws IOException {
    replicas = new ScriptedReplicas(directory);
    operations = new LogOperations(replicas.client);
  }

  /** The first request meets an election, elects another replica, or times out at the leader. */
  @ParameterizedTest
  @CsvSource({"replica-2, true", "replica-2, false", "replica-1, false"})
  void transferReachesTargetAfterFailedRequest(String nextLeaderName, boolean isRefused)
      throws IOException {
    var requestCount = new AtomicInteger();
    replicas.addCommand(
        LogNodeService.TRANSFER_COMMAND,
        (name, arguments) -> {
          if (requestCount.incrementAndGet() == 1) {
            replicas.leaderName = nextLeaderName;
            if (isRefused) {
              throw new IllegalArgumentException(name + " is not the leader");
            }
          } else if (name.equals(replicas.leaderName)) {
            replicas.leaderName = arguments.get(LogNodeService.TARGET_ARGUMENT);
          }
          return true;
        });

    assertEquals("replica-3", operations.transferLeadership("replica-3"));
    assertEquals(2, requestCount.get());
  }

  @Test
  void transferRefusesUnknownTarget() {
    var error = assertThrows(IOException.class, () -> operations.transferLeadership("relay-1"));

    assertEquals("'relay-1' is not a replica", error.getMessage());
  }

  @Test
  void replacementReturnsNoLeadershipToReplicaThatHasJustLostIt() throws IOException {
    replicas.leaderName = "replica-2";
    replicas.addCommand(
        LogNodeService.STATUS_COMMAND, (name, _) -> createStatus(name, "replica-1"));
    replicas.addCommand(
        LogNodeService.TRANSFER_COMMAND, (_, _) -> replicas.leaderName = "replica-1");

    operations.prepareReplacement("replica-1");

    assertEquals("replica-2", replicas.leaderName);
  }

  @Test
  void replacementIsRefusedWhileAnotherReplicaHearsNoLeader() {
    replicas.addCommand(
        LogNodeService.STATUS_COMMAND,
        (name, _) -> createStatus(name, name.equals("replica-3") ? null : "replica-1"));

    var error = assertThrows(IOException.class, () -> operations.prepareReplacement("replica-2"));

    assertTrue(error.getMessage().startsWith("[replica-3] hear no leader"), error.getMessage());
  }

  @Test
  void recoveryRepeatsCommandThatOtherReplicasRefuseOnce() throws IOException {
    Set<String> askedNames = ConcurrentHashMap.newKeySet();
    replicas.leaderName = "";
    replicas.addCommand(LogNodeService.STATUS_COMMAND, (name, _) -> createStatus(name, null));
    replicas.addCommand(
        LogNodeService.RECOVER_COMMAND,
        (name, _) -> {
          if (!name.equals("replica-1")) {
            if (askedNames.add(name)) {
              throw new IllegalArgumentException(name + " is not connected to a majority");
            }
            replicas.leaderName = "replica-1";
          }
          return true;
        });
    operations.describeRecovery();

    assertEquals("replica-1", operations.forceRecovery());
  }

  /** replica-3 lacks the command, like one of 0.4.0. */
  @Test
  void recoveryFirstGivesEveryReplicaTheEndsOfLeaderships() throws IOException {
    var first = new LeadershipEnds(() -> {});
    var second = new LeadershipEnds(() -> {});
    first.addPositions(Map.of(1L, 64L));
    second.addPositions(Map.of(Long.MAX_VALUE - 1, 128L));
    Map.of("replica-1", first, "replica-2", second)
        .forEach(
            (name, ends) ->
                replicas
                    .getDispatcher(name)
                    .addCommand(LeadershipEndsCommand.NAME, new LeadershipEndsCommand(ends)));
    Set<Map<Long, Long>> positionsAtRecovery = ConcurrentHashMap.newKeySet();
    replicas.leaderName = "";
    replicas.addCommand(LogNodeService.STATUS_COMMAND, (name, _) -> createStatus(name, null));
    replicas.addCommand(
        LogNodeService.RECOVER_COMMAND,
        (_, _) -> {
          positionsAtRecovery.add(first.copyPositions());
          positionsAtRecovery.add(second.copyPositions());
          replicas.leaderName = "replica-1";
          return true;
        });
    operations.describeRecovery();

    operations.forceRecovery();

    assertEquals(Set.of(Map.of(1L, 64L, Long.MAX_VALUE - 1, 128L)), positionsAtRecovery);
  }

  @Test
  void recoveryIsRefusedWhileReplicaLeads() {
    replicas.addCommand(
        LogNodeService.STATUS_COMMAND, (name, _) -> createStatus(name, "replica-3"));

    var error = assertThrows(IOException.class, operations::describeRecovery);

    assertEquals("replica-3 is leading, so recovery is not needed", error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryAcceptsOnlyEpochOfInterruptedRecovery(boolean awaitsRecovery) throws IOException {
    replicas.addCommand(
        LogNodeService.STATUS_COMMAND,
        (name, _) ->
            name.equals("replica-2")
                ? ScriptedReplicas.createStatus(name, null, 2, awaitsRecovery)
                : createStatus(name, null));

    if (awaitsRecovery) {
      assertTrue(operations.describeRecovery().contains("Recovery keeps the log of"));
    } else {
      var error = assertThrows(IOException.class, operations::describeRecovery);
      assertTrue(error.getMessage().startsWith("the logs are from different epochs"));
    }
  }

  private static LogStatus createStatus(String name, String leaderName) {
    return ScriptedReplicas.createStatus(name, leaderName, 1, false);
  }
}
