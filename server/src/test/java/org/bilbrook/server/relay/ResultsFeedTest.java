package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A firm with the role {@code results} gets every result in step, and no order. */
class ResultsFeedTest {
  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    runMixedBatches();
    // The first batches then come from a replica, the next from the spool, and the rest live.
    tree.killNode("relay-1");
    tree.startRelay("relay-1");
    tree.addLiveParticipants(1);
    runMixedBatches();
  }

  @Test
  void deliversEveryResultAndNothingElse() {
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("results");
    List<String> received = new ArrayList<>();
    Map<Long, Long> releaseTimesNs = new HashMap<>();
    FeedListener listener =
        delivery -> {
          BatchView batch = delivery.getBatch();
          assertEquals(
              batch.getRecordCount() * getPayloadLength(batch.getBatchNumber()),
              batch.getOffset() + batch.getLength() - batch.getFirstPayloadOffset());
          assertEquals(0, batch.getOrderCount());
          assertFalse(batch.hasModel());
          assertEquals(0, batch.getTieSeed());
          received.addAll(describeRecords(batch, 0));
          if (!delivery.isLate()) {
            releaseTimesNs.put(batch.getBatchNumber(), delivery.getReleaseTimeNs());
          }
        };
    network.addAgent(
        new ParticipantClient(
            tree.addFirm(FirmRole.RESULTS),
            ParticipantSettings.createDefault().withStartSequence(1),
            network,
            new BatchDecryptor(),
            listener));
    tree.simulation.runFor(300 * MILLISECOND_NS);

    runMixedBatches();

    List<String> expected = new ArrayList<>();
    for (long number = 1; number <= 90; number++) {
      BatchView batch = tree.log.getBatch(number);
      expected.addAll(describeRecords(batch, batch.getOrderCount()));
    }
    assertEquals(expected, received);
    assertEquals(30, releaseTimesNs.size());
    releaseTimesNs.forEach(
        (number, timeNs) ->
            assertEquals(tree.participants.getFirst().getDelivery(number).releaseTimeNs(), timeNs));
  }

  @Test
  void orderingFeedAddsTheModelAndTheOrdersWithoutPayloads() {
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("ordering");
    List<Long> punctualBatchNumbers = new ArrayList<>();
    FeedListener listener =
        delivery -> {
          BatchView batch = delivery.getBatch();
          BatchView full = tree.log.getBatch(batch.getBatchNumber());
          int resultsLength =
              (full.getRecordCount() - full.getOrderCount())
                  * getPayloadLength(batch.getBatchNumber());
          assertEquals(describeOrdering(full), describeOrdering(batch));
          assertEquals(0, batch.getTieSeed());
          assertArrayEquals(SimulatedTree.createModel(1).encode(), delivery.getModel().encode());
          assertEquals(
              new UnsafeBuffer(
                  full.getBuffer(),
                  full.getOffset() + full.getLength() - resultsLength,
                  resultsLength),
              new UnsafeBuffer(
                  batch.getBuffer(),
                  batch.getFirstPayloadOffset(),
                  batch.getOffset() + batch.getLength() - batch.getFirstPayloadOffset()));
          if (!delivery.isLate()) {
            punctualBatchNumbers.add(batch.getBatchNumber());
          }
        };
    var client =
        new ParticipantClient(
            tree.addFirm(FirmRole.RESULTS),
            ParticipantSettings.createDefault().withOrdering().withStartSequence(10),
            network,
            new BatchDecryptor(),
            listener);
    network.addAgent(client);
    tree.simulation.runFor(300 * MILLISECOND_NS);

    runMixedBatches();

    assertEquals(91, client.getNextBatchNumber());
    assertEquals(30, punctualBatchNumbers.size());
  }

  private static List<List<Number>> describeOrdering(BatchView batch) {
    return IntStream.range(0, batch.getRecordCount())
        .mapToObj(
            index ->
                List.<Number>of(
                    batch.getFirstSequence() + index,
                    batch.getGatewayId(index),
                    batch.getCorrectedTimeNs(index),
                    batch.getDeclaredBoundNs(index)))
        .toList();
  }

  private void runMixedBatches() {
    for (int index = 0; index < 30; index++) {
      tree.resultCount = index % 5;
      tree.payloadLength = getPayloadLength(tree.log.getLastBatchNumber() + 1);
      tree.runBatches(1);
    }
    tree.simulation.runFor(10 * MILLISECOND_NS);
  }

  /** Every second batch is long enough to be sent ahead of its key. */
  private static int getPayloadLength(long batchNumber) {
    return batchNumber % 2 == 0 ? 3000 : 32;
  }

  private static List<String> describeRecords(BatchView batch, int firstIndex) {
    List<String> records = new ArrayList<>();
    byte[] payload = new byte[getPayloadLength(batch.getBatchNumber())];
    for (int index = firstIndex; index < batch.getRecordCount(); index++) {
      batch.getBuffer().getBytes(batch.getFirstPayloadOffset() + index * payload.length, payload);
      records.add((batch.getFirstSequence() + index) + " " + Arrays.hashCode(payload));
    }
    return records;
  }
}
