package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.relay.RawParticipant.Link;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a firm with a modified client can learn before the release time, and what it may send. */
class EarlyKnowledgeTest {
  private static final long PATH_DELAY_NS = 50_000;

  @TempDir Path directory;
  private SimulatedTree tree;
  private RawParticipant raw;
  private RecordingParticipant honest;
  private NodePorts relayPorts;

  @BeforeEach
  void startTree() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.simulation.setDelay(PATH_DELAY_NS, 0);
    // A distant relay makes the others hold each key for over a millisecond after its commit.
    tree.simulation.setDelay("replica-1", "relay-2", 3 * MILLISECOND_NS / 2, 0);
    tree.addLiveParticipants(2);
    honest = tree.participants.getFirst();
    raw = new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw"));
    relayPorts = tree.cluster.getNode("relay-1").ports();
    tree.runBatches(200);
  }

  private long computeMaxLeadNs(Map<Long, Long> timesNs) {
    tree.assertPromisesHold();
    return timesNs.entrySet().stream()
        .filter(entry -> entry.getKey() > 200)
        .mapToLong(entry -> honest.getDelivery(entry.getKey()).releaseTimeNs() - entry.getValue())
        .max()
        .orElseThrow();
  }

  @Test
  void dataConnectionRevealsNoPlaintext() {
    // The batch number is public, so the batch that gives the model its version must be released.
    tree.runBatches(1);
    tree.simulation.runFor(5 * MILLISECOND_NS);
    Link data = raw.openFeed(relayPorts.getFirmPort(0)).getLast();

    data.bytes.reset();
    tree.payloadLength = FeedCodec.MAX_INLINE_LENGTH;
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(5 * MILLISECOND_NS);

    String received = data.bytes.toString(StandardCharsets.ISO_8859_1);
    assertTrue(received.length() > batch.length);
    // Every 8 bytes of the batch, after its number.
    for (int offset = 24; offset + 8 <= batch.length; offset += 8) {
      String word = new String(batch, offset, 8, StandardCharsets.ISO_8859_1);
      assertFalse(received.contains(word), "plaintext at offset " + offset);
    }
    assertEquals(Map.of(), raw.keyTimesNs);
  }

  @Test
  void uncommittedBatchNeverGetsItsKey() {
    raw.openFeed(relayPorts.getFirmPort(0));
    tree.payloadLength = FeedCodec.MAX_INLINE_LENGTH;
    tree.proposeBatch();
    tree.simulation.runFor(5 * MILLISECOND_NS);
    byte[] dropped = raw.ciphertexts.get(201L);

    tree.leader.onLeadershipLost();
    tree.electLeader(0);
    tree.runBatches(100);

    assertTrue(raw.keyTimesNs.containsKey(201L));
    for (byte[] key : raw.keys.values()) {
      assertFalse(
          new BatchCipher().decryptBatch(key, dropped, dropped.length, new byte[dropped.length]));
    }
  }

  @Test
  void connectionsToEveryRelayGainNothing() {
    for (int i = 0; i < 10; i++) {
      raw.openFeed(tree.cluster.getNode("relay-" + (1 + i % 2)).ports().getFirmPort(0));
    }

    tree.runBatches(400);

    assertTrue(computeMaxLeadNs(raw.keyTimesNs) <= PATH_DELAY_NS);
  }

  @Test
  void inflatedRoundTripGainsNothingAndIsReported() {
    raw.roundTripInflationNs = 20 * MILLISECOND_NS;
    raw.openFeed(relayPorts.getFirmPort(0));

    tree.runBatches(600);

    long leadNs = computeMaxLeadNs(raw.keyTimesNs);
    assertTrue(leadNs <= 20_000, "lead " + leadNs);
    assertEquals(
        List.of(false, true),
        tree.firstWorkerByRelay.get("relay-1").getStatus().participants().stream()
            .map(ParticipantStatus::isPathOutlier)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500_000, 10_000_000})
  void relayWithFastClockIsEarlyByAtMostAQuarterOfTheSpreadTarget(long errorNs) {
    var clock =
        new SwitchableMarketClock(
            tree.simulation.getClock(), tree.getMarketTimeNs() - tree.simulation.getTimeNs());
    clock.setError(errorNs);
    tree.updateFirm(2, 0, false);
    tree.clocksByNode.put("relay-1", clock);
    tree.killNode("relay-1");
    tree.runBatches(100);
    tree.startRelay("relay-1");
    tree.runBatches(100);
    raw.openFeed(relayPorts.getFirmPort(0));

    tree.runBatches(400);

    long leadNs = computeMaxLeadNs(raw.keyTimesNs);
    assertTrue(leadNs <= tree.settings.spreadTargetNs() / 4, "lead " + leadNs);
  }

  @Test
  @ExpectedFailure("journal/bugs/small-jump-releases-early.md")
  void jumpOfOneMillisecondDoesNotAdvanceRelease() {
    long firstTimeNs = releaseBatchAcrossJump(MILLISECOND_NS);

    long leadNs = honest.getDelivery(201).releaseTimeNs() - firstTimeNs;
    assertTrue(leadNs <= tree.settings.spreadTargetNs() / 4, "leadNs " + leadNs);
  }

  /** No time probe shows the relay that its host was suspended. */
  @Test
  void deliveriesOfRelayWithSlowClockAreMarkedLate() {
    long offsetNs = tree.getMarketTimeNs() - tree.simulation.getTimeNs();
    tree.clocksByNode.put(
        "relay-1",
        new SwitchableMarketClock(tree.simulation.getClock(), offsetNs - 20 * MILLISECOND_NS));
    tree.killNode("relay-1");
    tree.startRelay("relay-1");
    tree.runBatches(100);
    tree.addLiveParticipants(4);

    tree.runBatches(400);

    tree.assertPromisesHold();
  }

  /** A limit in principle: no clock on the batch's path contradicts the jump. */
  @ParameterizedTest
  @ValueSource(longs = {500_000, 1_000_000, 50_000_000})
  void jumpWithoutWitnessAdvancesReleaseByAtMostItsSizeAndNotBeforeCommit(long jumpNs) {
    long commitTimeNs = tree.getMarketTimeNs();

    long firstTimeNs = releaseBatchAcrossJump(jumpNs);

    long releaseTimeNs = honest.getDelivery(201).releaseTimeNs();
    assertTrue(
        firstTimeNs >= Math.max(releaseTimeNs - jumpNs, commitTimeNs),
        "leadNs " + (releaseTimeNs - firstTimeNs));
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000_000, 50_000_000})
  void keyFromLeaderOnSameHostVerifiesNoJump(long jumpNs) {
    raw.openFeed(relayPorts.getFirmPort(0));
    tree.runBatches(10);
    long batchNumber = tree.log.getLastBatchNumber() + 1;
    tree.marketClock.setVerifiedTimeNs(tree.getMarketTimeNs());
    tree.marketClock.advanceTo(tree.getMarketTimeNs() + jumpNs);
    tree.commitBatch(tree.proposeBatch());

    tree.simulation.runUntil(() -> raw.keyTimesNs.containsKey(batchNumber), SECOND_NS);
    tree.simulation.runFor(10 * MILLISECOND_NS);

    long leadNs =
        honest.getDelivery(batchNumber).releaseTimeNs()
            - (raw.keyTimesNs.get(batchNumber) - jumpNs);
    assertTrue(leadNs <= tree.settings.spreadTargetNs() / 4, "leadNs " + leadNs);
  }

  @Test
  void keyOfPreviousReleaseHasNoUnverifiedTime() {
    TreeKeyEncoder key = new FeedCodec().startMessage(new TreeKeyEncoder());
    key.commitTimeNs(7).unverifiedNs(-1).clockBoundNs(-1);
    int blockLength = TreeKeyEncoder.unverifiedNsEncodingOffset();
    new MessageHeaderEncoder().wrap(key.buffer(), 0).blockLength(blockLength);
    var codec = new FeedCodec();
    codec.readHeader(key.buffer(), 0, key.offset() + blockLength);

    TreeKeyDecoder copy = SpoolEntry.copyKey(SpoolEntry.wrapKey(codec, new TreeKeyDecoder()));

    assertEquals(
        List.of(7L, 0L, 0L),
        List.of(copy.commitTimeNs(), copy.unverifiedNs(), copy.clockBoundNs()));
  }

  @Test
  void catchingUpNeverPrecedesTheRelease() {
    for (int i = 0; i < 100; i++) {
      tree.commitBatch(tree.proposeBatch());
      int port = tree.cluster.getNode("relay-" + (1 + i % 2)).ports().getFirmPort(0);
      Link control = raw.openFeed(port, tree.log.getLastBatchNumber() - i % 5).getFirst();
      tree.runBatches(2);
      control.connection.close("next case");
    }

    assertTrue(computeMaxLeadNs(raw.keyTimesNs) < 0);
  }

  @Test
  void committedBatchIsBeyondEndUntilReleased() {
    tree.simulation.runFor(10 * MILLISECOND_NS);
    tree.log.appendBatch(tree.proposeBatch());

    Link byNumber = raw.openFeed(relayPorts.getFirmPort(0), 201).getFirst();
    Link beyond = raw.openFeed(relayPorts.getFirmPort(0), 202).getFirst();
    Link bySequence = raw.connect(relayPorts.getFirmPort(0)).logOn().locateSequence(802);
    tree.simulation.runFor(MILLISECOND_NS);
    raw.connect(bySequence.dataPort).attach(bySequence.ticket).control = bySequence;
    tree.simulation.runFor(800 * MILLISECOND_NS);

    assertEquals(List.of(), byNumber.statuses);
    assertEquals(List.of(Status.BEYOND_END), beyond.statuses);
    assertEquals(List.of(Status.BEYOND_END), bySequence.statuses);
    assertEquals(Map.of(), raw.keyTimesNs);
  }

  @Test
  void releasePositionThatGatesAcknowledgementsFollowsTheRelease() {
    tree.commitBatch(tree.proposeBatch());

    tree.simulation.runUntil(() -> tree.leader.getReleasedBatchNumber() == 201, SECOND_NS);

    assertTrue(computeMaxLeadNs(Map.of(201L, tree.getMarketTimeNs())) < 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raw", "ingress-1", "admin"})
  void treePortsServeRelaysOnly(String certificateName) {
    var other = new RawParticipant(tree, tree.simulation.createNetwork(certificateName));
    List<Link> links =
        new ArrayList<>(List.of(other.connect(relayPorts.getFirmReplayPort(0)).requestFetch(1)));
    for (String replica : List.of("replica-1", "replica-2")) {
      NodePorts ports = tree.cluster.getNode(replica).ports();
      links.add(other.connect(ports.getDistributionPort()));
      links.add(other.connect(ports.getDistributionDataPort()).attach(new byte[16]));
      links.add(other.connect(ports.getReplayPort()).requestFetch(1));
    }

    tree.runBatches(10);

    for (Link link : links) {
      assertTrue(link.isClosed);
      assertEquals(0, link.bytes.size());
    }
  }

  @Test
  void ticketWorksOnce() {
    Link keys = raw.openFeed(relayPorts.getFirmPort(0)).getFirst();

    Link second = raw.connect(keys.dataPort).attach(keys.ticket);
    tree.runBatches(10);

    assertTrue(second.isClosed);
    assertEquals(0, second.bytes.size());
    assertFalse(keys.isClosed);
  }

  @Test
  void limitsConnectionsPerFirm() {
    for (int i = 0; i < tree.settings.maxConnectionsPerFirm(); i++) {
      raw.openFeed(relayPorts.getFirmPort(0));
    }

    Link extra = raw.connect(relayPorts.getFirmPort(0)).logOn();
    tree.runBatches(10);

    assertEquals(List.of(Status.TOO_MANY_CONNECTIONS), extra.statuses);
  }

  @Test
  void rejectsSubscriptionWithoutLogonAndOtherVersions() {
    Link anonymous = raw.connect(relayPorts.getFirmPort(0)).subscribe(1);
    Link older = raw.connect(relayPorts.getFirmPort(0));
    older.connection.send(new UnsafeBuffer(new byte[] {0, 0, 1, 0, 3, 0, 2, 0}), 0, 8);

    tree.runBatches(10);

    assertEquals(List.of(Status.MALFORMED), anonymous.statuses);
    assertEquals(List.of(Status.UNSUPPORTED_VERSION), older.statuses);
  }

  @Test
  void closesConnectionsThatNeverLogOn() {
    List<Link> links =
        List.of(raw.connect(relayPorts.getFirmPort(0)), raw.connect(relayPorts.getFirmDataPort(0)));

    tree.simulation.runFor(5 * SECOND_NS + 100 * MILLISECOND_NS);

    links.forEach(link -> assertTrue(link.isClosed));
  }

  @Test
  void malformedMessagesHarmNoOtherFirm() {
    Random random = tree.simulation.getRandom();
    int[] ports = {relayPorts.getFirmPort(0), relayPorts.getFirmDataPort(0)};
    int[] blockLengths = {0, 8, 16, 24, 60};

    for (int i = 0; i < 600; i++) {
      Link link = raw.connect(ports[i % ports.length]);
      if (random.nextBoolean()) {
        link.logOn();
      }
      var message = new UnsafeBuffer(new byte[8 + random.nextInt(120)]);
      random.nextBytes(message.byteArray());
      message.putShort(0, (short) blockLengths[random.nextInt(blockLengths.length)]);
      message.putShort(2, (short) random.nextInt(12));
      message.putInt(4, 3 | 3 << 16);
      link.connection.send(message, 0, message.capacity() - random.nextInt(4));
      tree.runBatches(1);
      link.connection.close("next case");
    }

    tree.simulation.getHandlerErrors().removeIf(FormatException.class::isInstance);
    tree.assertPromisesHold();
    assertEquals(0, honest.countLateAfter(200));
  }

  /** Returns the true time at which batch 201 is first acknowledged or readable. */
  private long releaseBatchAcrossJump(long jumpNs) {
    raw.openFeed(relayPorts.getFirmPort(0));
    tree.commitBatch(tree.proposeBatch());
    tree.simulation.runFor(2 * PATH_DELAY_NS);
    tree.marketClock.advanceTo(tree.getMarketTimeNs() + jumpNs);

    tree.simulation.runUntil(() -> tree.leader.getReleasedBatchNumber() == 201, SECOND_NS);
    long acknowledgementTimeNs = tree.getMarketTimeNs();
    tree.simulation.runFor(10 * MILLISECOND_NS);

    return Math.min(acknowledgementTimeNs, raw.keyTimesNs.get(201L)) - jumpNs;
  }
}
