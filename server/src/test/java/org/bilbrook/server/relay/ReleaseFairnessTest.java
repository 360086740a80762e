package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.math3.stat.inference.ChiSquareTest;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who is first, and by how much. */
class ReleaseFairnessTest {
  private static final double SIGNIFICANCE_LEVEL = 0.001;

  @TempDir Path directory;

  /**
   * Firm 0 logs on first and has six connections on two relays, firm 1 has a relay almost to
   * itself, and the other eight share one. Each firm's rank must still be uniform.
   */
  @Test
  void logonOrderRelayAndConnectionCountPredictNothing() throws IOException {
    var tree = new SimulatedTree(7, directory, LocalTopology.createDefault());
    List<Endpoint> relays = tree.cluster.getRelayEndpoints(0);
    int firmCount = 10;
    for (int firmId = 0; firmId < firmCount; firmId++) {
      Credentials firm = tree.addFirm();
      for (int i = 0; i < (firmId == 0 ? 6 : 1); i++) {
        Endpoint relay = relays.get(firmId == 0 ? i % 2 : firmId == 1 ? 0 : 1);
        tree.addParticipant(
            new Credentials(
                firm.firm(),
                firm.token(),
                firm.caCertificate(),
                List.of(),
                List.of(),
                List.of(relay)),
            ParticipantSettings.createDefault());
        tree.simulation.runFor(2 * MILLISECOND_NS);
      }
      tree.updateFirm(firmId, 0, false);
    }
    tree.awaitLive();
    tree.simulation.runFor(200 * MILLISECOND_NS);
    tree.simulation.setDelay(1_000, 0);
    tree.simulation.setTickNs(2_000);
    long[] firstCounts = new long[firmCount];
    long[] rankCountsOfFirstFirm = new long[firmCount];

    // Sending takes no virtual time, so the send window stays wide for a few hundred batches only.
    for (int batchNumber = 1; batchNumber <= 400; batchNumber++) {
      tree.commitBatch(tree.proposeBatch());
      tree.simulation.runFor(150_000);
    }
    tree.assertPromisesHold();
    for (int batchNumber = 1; batchNumber <= 400; batchNumber++) {
      double[] timesNs = new double[firmCount];
      Arrays.fill(timesNs, Double.MAX_VALUE);
      double[] tieBreakers = tree.simulation.getRandom().doubles(firmCount).toArray();
      for (int i = 0; i < tree.participants.size(); i++) {
        int firmId = Math.max(0, i - 5);
        Received received = tree.participants.get(i).getDelivery(batchNumber);
        double lagNs = received.timeNs() - received.releaseTimeNs() + tieBreakers[firmId];
        timesNs[firmId] = Math.min(timesNs[firmId], lagNs);
      }
      double[] sortedNs = Arrays.stream(timesNs).sorted().toArray();
      rankCountsOfFirstFirm[Arrays.binarySearch(sortedNs, timesNs[0])]++;
      for (int firmId = 0; firmId < firmCount; firmId++) {
        firstCounts[firmId] += timesNs[firmId] == sortedNs[0] ? 1 : 0;
      }
    }

    assertUniform(firstCounts);
    assertUniform(rankCountsOfFirstFirm);
  }

  @Test
  void drawsEveryOrderOfConsecutiveFirmsEquallyOften() {
    var random = new Random(1);
    long[] firstCounts = new long[1000];
    long[] patternCounts = new long[8];

    for (int i = 0; i < 50_000; i++) {
      long seed = random.nextLong();
      long[] offsetsNs = new long[firstCounts.length];
      int firstFirmId = 0;
      for (int firmId = 0; firmId < offsetsNs.length; firmId++) {
        offsetsNs[firmId] = SendPlan.drawOffsetNs(seed, firmId, 1 << 30);
        firstFirmId = offsetsNs[firmId] < offsetsNs[firstFirmId] ? firmId : firstFirmId;
      }
      firstCounts[firstFirmId]++;
      patternCounts[
          (int) (offsetsNs[0] >> 29 << 2 | offsetsNs[1] >> 29 << 1 | offsetsNs[2] >> 29)]++;
    }

    assertUniform(firstCounts);
    assertUniform(patternCounts);
  }

  @Test
  void compensatesPathUpToCap() throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    long[] delaysNs = {50_000, 700_000, 1_400_000};
    int firmCount = 3 * delaysNs.length;
    for (int i = 0; i < firmCount; i++) {
      tree.simulation.setDelay("relay-1", "participant-" + i, delaysNs[i % 3], 0);
      tree.simulation.setDelay("participant-" + i, "relay-1", delaysNs[i % 3], 0);
    }
    tree.simulation.setTickNs(25_000);
    tree.addLiveParticipants(firmCount);
    for (int i = 0; i < firmCount; i++) {
      tree.setZone(i, "zone-" + i % 3);
    }
    tree.simulation.runFor(400 * MILLISECOND_NS);

    tree.runBatches(200);

    tree.assertPromisesHold();
    List<Received> last = tree.participants.stream().map(p -> p.getDelivery(200)).toList();
    assertEquals(0, (double) (last.get(1).timeNs() - last.get(0).timeNs()), 80_000);
    assertEquals(tree.settings.maxPathCompensationNs(), last.get(2).compensationNs());
    assertEquals(400_000, (double) (last.get(2).timeNs() - last.get(0).timeNs()), 80_000);
  }

  @Test
  void appliesPinnedDelayInsteadOfMeasuredOne() throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.addLiveParticipants(1);

    tree.updateFirm(0, 333_000, false);
    tree.runBatches(100);

    assertEquals(333_000, tree.participants.getFirst().deliveries.getLast().compensationNs());
  }

  @Test
  void stretchesBatchIntervalWithAudience() throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.addLiveParticipants(2);
    long smallIntervalNs = tree.leader.getMinBatchIntervalNs();

    tree.addLiveParticipants(18);

    assertTrue(smallIntervalNs > 0);
    assertEquals(10 * smallIntervalNs, tree.leader.getMinBatchIntervalNs());
  }

  @Test
  void trustedHoldDeliversAtReleaseTime() throws IOException {
    var tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault().withSetting("release.trusted_hold", "true"));
    tree.simulation.setDelay("replica-1", "relay-1", MILLISECOND_NS, 0);
    tree.simulation.setTickNs(25_000);
    tree.addLiveParticipants(4);

    tree.runBatches(300);

    tree.assertPromisesHold();
    for (RecordingParticipant participant : tree.participants) {
      Received received = participant.getDelivery(290);
      assertEquals(0, (double) (received.timeNs() - received.releaseTimeNs()), 75_000);
    }
  }

  private static void assertUniform(long[] counts) {
    double[] expected = new double[counts.length];
    Arrays.fill(expected, 1);
    double pValue = new ChiSquareTest().chiSquareTest(expected, counts);
    assertTrue(pValue > SIGNIFICANCE_LEVEL, () -> "p = " + pValue + ": " + Arrays.toString(counts));
  }
}
