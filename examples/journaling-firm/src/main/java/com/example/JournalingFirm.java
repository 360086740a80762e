package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;

/**
 * Submits each line of a file as an order, and journals one outcome for each. After a kill at any
 * point, the same command continues without a lost or a repeated order. No other client may use the
 * firm's first gateway meanwhile.
 */
public final class JournalingFirm {
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(30);
  private static final long ORDER_INTERVAL_MS = 1;

  private JournalingFirm() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      System.err.println("usage: journaling-firm CREDENTIALS_FILE ORDERS_FILE JOURNAL_FILE");
      System.exit(2);
    }
    Credentials credentials = Credentials.load(Path.of(arguments[0]));
    // A byte-order mark is no part of the first order.
    List<String> orders =
        Files.readString(Path.of(arguments[1])).replaceFirst("^\uFEFF", "").lines().toList();
    try (var journal = new OrderJournal(Path.of(arguments[2]));
        var client = GatewayClient.connect(credentials, journal)) {
      journal.checkEpoch(client.getEpoch());
      // The logon fenced the killed process. The service has its orders below this number, and
      // sends their outcomes; it will never accept the others.
      int firstIndex = journal.findNextOrderIndex(client.getNextGatewaySequence());
      for (int index = firstIndex; index < orders.size(); index++) {
        journal.recordSubmission(client.getNextGatewaySequence(), index);
        byte[] payload = orders.get(index).getBytes(UTF_8);
        do {
          Thread.sleep(ORDER_INTERVAL_MS);
        } while (client.submit(payload) == GatewayClient.BACKPRESSURE);
      }
      client.awaitOutcomes(OUTCOME_TIMEOUT);
    }
  }
}
