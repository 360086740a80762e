package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.MessageHandler;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.delivery.ReplayEntryDecoder;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Firm 0 has a feed on each of four workers, and firms 1 to 3 share the first worker. */
class OverdueBatchFairnessTest {
  private static final int WORKER_COUNT = 4;
  private static final int TRIAL_COUNT = 200;

  enum Fault {
    SLOW_COMMIT,
    PAUSE_BEFORE_KEY,
    PAUSE_AFTER_KEY
  }

  private SimulatedTree tree;

  @ParameterizedTest
  @CsvSource({"1, SLOW_COMMIT", "2, SLOW_COMMIT", "1, PAUSE_BEFORE_KEY", "1, PAUSE_AFTER_KEY"})
  void feedsOnSeveralWorkersGiveNoFurtherDraw(int relayCount, Fault fault, @TempDir Path directory)
      throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault().withRelays(relayCount, WORKER_COUNT / relayCount));
    tree.simulation.setDelay(25_000, 0);
    List<Endpoint> workers = tree.cluster.getRelayEndpoints(0);
    assertEquals(WORKER_COUNT, workers.size());
    addFirm(workers);
    for (int count = 0; count < 3; count++) {
      addFirm(workers.subList(0, 1));
    }
    tree.awaitLive();

    int firstCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      releaseOverdueBatch(fault);
      firstCount += isFirmZeroFirst(tree.log.getLastBatchNumber()) ? 1 : 0;
    }

    assertEquals(TRIAL_COUNT / 4.0, firstCount, TRIAL_COUNT / 8.0);
    tree.assertPromisesHold();
  }

  /** Every commit is slow, and the relays receive the keys at slightly different times. */
  @Test
  void feedsOnSeveralRelaysGiveNoFurtherDrawWhileCommitsStaySlow(@TempDir Path directory)
      throws IOException {
    tree =
        new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(WORKER_COUNT, 1));
    tree.simulation.setDelay(25_000, 0);
    List<Endpoint> workers = tree.cluster.getRelayEndpoints(0);
    workers.forEach(worker -> tree.simulation.setDelay("replica-1", worker.node(), 25_000, 40_000));
    addFirm(workers);
    for (int count = 0; count < 3; count++) {
      addFirm(workers.subList(0, 1));
    }
    tree.awaitLive();
    int batchCount = 4000;
    int uncommittedCount = 80;

    for (int number = 1; number <= batchCount + uncommittedCount; number++) {
      if (number <= batchCount) {
        tree.log.appendBatch(tree.proposeBatch());
      }
      if (number > uncommittedCount) {
        int committed = number - uncommittedCount;
        tree.leader.setCommittedHash(committed, tree.log.getBatch(committed).computeHash());
        tree.leader.onCommitted(committed, committed);
      }
      tree.simulation.runFor(MILLISECOND_NS / 2);
    }
    tree.awaitLive();

    long firstCount = LongStream.rangeClosed(1, batchCount).filter(this::isFirmZeroFirst).count();
    assertEquals(batchCount / 4.0, (double) firstCount, batchCount / 10.0);
    assertEquals(batchCount, tree.participants.getFirst().countLateAfter(0));
  }

  @Test
  void subscriptionAfterOverdueBatchGetsItsModelInSameDraw(@TempDir Path directory)
      throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.simulation.setDelay(25_000, 0);
    Credentials firm = tree.addFirm();
    RecordingParticipant live = tree.addParticipant(firm, ParticipantSettings.createDefault());
    tree.awaitLive();

    for (int trial = 0; trial < 5; trial++) {
      tree.runBatches(SimulatedTree.BATCHES_PER_MODEL - (trial == 0 ? 0 : 1));
      tree.log.appendBatch(tree.proposeBatch());
      long batchNumber = tree.log.getLastBatchNumber();
      BatchView batch = tree.log.getBatch(batchNumber);
      var position =
          new FeedPosition(
              batchNumber + 1, batch.getNextSequence(), tree.epoch, batch.computeHash());
      tree.addParticipant(firm, ParticipantSettings.createDefault().withStartPosition(position));
      tree.simulation.runFor(40 * MILLISECOND_NS);
      tree.leader.setCommittedHash(batchNumber, position.hash());
      tree.leader.onCommitted(batchNumber, batchNumber);
      tree.simulation.runFor(5 * MILLISECOND_NS);

      List<Long> timesNs = listReplayTimesNs(batchNumber);
      assertEquals(tree.participants.size(), timesNs.size());
      long leadNs = live.getDelivery(batchNumber).timeNs() - Collections.min(timesNs);
      assertTrue(leadNs <= MILLISECOND_NS / 5, "the model was sent " + leadNs + " ns earlier");
    }
  }

  /** Drains the delivery record, and returns when replays from {@code batchNumber} were sent. */
  private List<Long> listReplayTimesNs(long batchNumber) {
    List<Long> timesNs = new ArrayList<>();
    var entry = new ReplayEntryDecoder();
    MessageHandler handler =
        (templateId, buffer, offset, _) -> {
          if (templateId == ReplayEntryDecoder.TEMPLATE_ID
              && entry
                      .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                      .firstBatchNumber()
                  == batchNumber) {
            timesNs.add(entry.timeNs());
          }
        };
    tree.recordersByRelay.get("relay-1").forEach(recorder -> recorder.drainTo(handler));
    return timesNs;
  }

  private void addFirm(List<Endpoint> workers) {
    Credentials firm = tree.addFirm();
    for (Endpoint worker : workers) {
      tree.addParticipant(
          new Credentials(
              firm.firm(),
              firm.token(),
              firm.caCertificate(),
              List.of(),
              List.of(),
              List.of(worker)),
          ParticipantSettings.createDefault());
    }
  }

  private void releaseOverdueBatch(Fault fault) {
    if (fault == Fault.SLOW_COMMIT) {
      byte[] batch = tree.proposeBatch();
      tree.simulation.runFor(40 * MILLISECOND_NS);
      tree.commitBatch(batch);
    } else {
      if (fault == Fault.PAUSE_AFTER_KEY) {
        // A new leader's hold-off keeps the key waiting at the relay.
        tree.electLeader(0);
      }
      tree.setPaused("relay-1", fault == Fault.PAUSE_BEFORE_KEY);
      tree.runBatches(fault == Fault.PAUSE_BEFORE_KEY ? 5 : 1);
      tree.setPaused("relay-1", true);
      tree.simulation.runFor(40 * MILLISECOND_NS);
      tree.setPaused("relay-1", false);
    }
    tree.simulation.runFor(5 * MILLISECOND_NS);
  }

  private boolean isFirmZeroFirst(long batchNumber) {
    List<Long> timesNs =
        tree.participants.stream()
            .map(participant -> participant.getDelivery(batchNumber).timeNs())
            .toList();
    return timesNs.indexOf(Collections.min(timesNs)) < WORKER_COUNT;
  }
}
