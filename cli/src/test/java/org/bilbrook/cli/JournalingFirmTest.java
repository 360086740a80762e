package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example of docs/clients/journaling.md from its source, and kills it. */
class JournalingFirmTest {
  private static final String SOURCE_FILE =
      "../examples/journaling-firm/src/main/java/com/example/JournalingFirm.java";
  private static final int ORDER_COUNT = 2000;

  /** Takes longer than the polling timeout, so that a process cannot finish before its kill. */
  private static final int KILLED_RUN_ORDER_COUNT = 300_000;

  private static final int KILL_COUNT = 2;
  private static final int JOURNAL_BYTES_PER_KILL = 5000;
  private static final int KILLED_EXIT_STATUS = 137;

  @TempDir Path directory;

  @Test
  void journalsOneOutcomeForEachOrderAcrossKills() throws Exception {
    var topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (var cluster = LocalCluster.start(directory, topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      var firm =
          new FirmSpec(
              "acme", Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT), 1, Firm.NO_RATE_LIMIT);
      Credentials credentials = cluster.addFirms(List.of(firm)).getFirst();
      Path ordersFile =
          Files.writeString(
              directory.resolve("orders"),
              "\uFEFF" + String.join("\n", createOrders(KILLED_RUN_ORDER_COUNT)));
      Path journal = directory.resolve("journal");
      Path outputFile = directory.resolve("output");
      ProcessBuilder builder =
          JavaProcess.createBuilder(
                  SOURCE_FILE,
                  Files.writeString(directory.resolve("credentials"), credentials.toFileText())
                      .toString(),
                  ordersFile.toString(),
                  journal.toString())
              .redirectOutput(outputFile.toFile());

      for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
        long killLength = journal.toFile().length() + JOURNAL_BYTES_PER_KILL;
        Process process = builder.start();
        Polling.waitUntil(
            "the journal grows",
            () -> journal.toFile().length() > killLength || !process.isAlive());
        assertEquals(
            KILLED_EXIT_STATUS, process.destroyForcibly().waitFor(), Files.readString(outputFile));
        Files.writeString(journal, "SUBMIT", StandardOpenOption.APPEND);
      }
      // Every order that a killed process submitted has a line in the journal.
      List<String> orders = createOrders(Math.max(ORDER_COUNT, Files.readAllLines(journal).size()));
      Files.write(ordersFile, orders);
      assertEquals(0, builder.start().waitFor(), Files.readString(outputFile));

      assertEquals(orders, readOrders(journal, orders, Set.of("ACKNOWLEDGED", "REFUSED")));
      List<String> expectedFeed = readOrders(journal, orders, Set.of("ACKNOWLEDGED"));
      assertFalse(expectedFeed.isEmpty());
      try (var feed = new FeedRecorder(credentials)) {
        assertEquals(expectedFeed, feed.awaitPayloads(expectedFeed.size()));
      }
    }
  }

  private static List<String> createOrders(int orderCount) {
    return IntStream.range(0, orderCount).mapToObj(index -> "order " + index).toList();
  }

  /** Returns the order of each journaled outcome of one of {@code outcomeTypes}. */
  private static List<String> readOrders(
      Path journal, List<String> orders, Set<String> outcomeTypes) throws IOException {
    Map<String, String> ordersByGatewaySequence = new HashMap<>();
    List<String> selectedOrders = new ArrayList<>();
    for (String line : Files.readAllLines(journal)) {
      String[] fields = line.split(" ", -1);
      if (fields[0].equals("SUBMITTED")) {
        ordersByGatewaySequence.put(fields[1], orders.get(Integer.parseInt(fields[2])));
      } else if (outcomeTypes.contains(fields[0])) {
        selectedOrders.add(ordersByGatewaySequence.get(fields[1]));
      }
    }
    return selectedOrders;
  }
}
