package org.bilbrook.server.node.time;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas and four other nodes in virtual time, each with its own imperfect clocks. */
class TimeSynchronizerTest {
  private static final long EPOCH_NS = 1_800_000_000_000_000_000L;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SECOND_NS = 1_000_000_000;

  /** Each end of a link waits for at most one probe interval, and the round trip is below 1 ms. */
  private static final long MAX_ANSWER_DELAY_MS = 11;

  private static final int REPLICA_COUNT = 3;
  private static final int NODE_COUNT = 7;
  private static final int FIRST_RELAY_INDEX = 5;

  private final Simulation simulation = new Simulation(1);
  private final List<Node> nodes = new ArrayList<>();
  private final List<TimeMesh.Member> members = new ArrayList<>();

  private final class Node {
    final int index;
    long originNs;
    double rateError;
    long hostErrorNs;
    double hostRateError;
    long kernelId;
    long previousTimeNs;
    SimulatedNetwork network;
    MarketClock clock;
    TimeMesh mesh;

    Node(int index) {
      this.index = index;
      originNs = 777 * SECOND_NS * index;
      rateError = (index * 3 % 5 - 2.0) * 15e-6;
      kernelId = index + 1L;
    }

    void start() {
      NanoClock monotonicClock =
          () -> originNs + simulation.getTimeNs() + (long) (simulation.getTimeNs() * rateError);
      network = simulation.createNetwork("host" + index, "host" + index, monotonicClock);
      HostClock host = new HostClock(monotonicClock, this::getHostTimeNs, kernelId);
      mesh = new TimeMesh(network, host, new PeerTable(), members, REPLICA_COUNT, index);
      var synchronizer = new TimeSynchronizer(host, mesh);
      network.listen(members.get(index).address(), Security.PLAIN, mesh::acceptPeer);
      network.addAgent(synchronizer);
      clock = synchronizer.getClock();
      previousTimeNs = Long.MIN_VALUE;
    }

    long getHostTimeNs() {
      long timeNs = simulation.getTimeNs();
      return EPOCH_NS + timeNs + hostErrorNs + (long) (timeNs * hostRateError);
    }

    boolean isSynchronized() {
      return !network.isClosed() && clock.isSynchronized();
    }

    long getErrorNs() {
      return clock.getTimeNs() - EPOCH_NS - simulation.getTimeNs();
    }
  }

  TimeSynchronizerTest() {
    simulation.setTickNs(50_000);
    simulation.setDelay(100_000, 100_000);
    IntStream.range(0, NODE_COUNT).forEach(this::addNode);
  }

  private void addNode(int index) {
    String name = "host" + index;
    var address = InetSocketAddress.createUnresolved(name, 7);
    members.add(new TimeMesh.Member(name, address, Security.PLAIN, index >= FIRST_RELAY_INDEX));
    nodes.add(new Node(index));
  }

  @AfterEach
  void checkHandlers() {
    assertEquals(List.of(), simulation.getHandlerErrors());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void startsAtHostMedianWhicheverClockIsWrong(int wrongIndex) {
    nodes.get(wrongIndex).hostErrorNs = -37 * SECOND_NS;
    startNodes();

    assertAllAgree(50_000);
    assertEquals(0, (double) nodes.get(3).getErrorNs(), 300_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void ignoresStepOfOneHostClock(int index) {
    startNodes();
    nodes.get(index).hostErrorNs = -5 * SECOND_NS;
    runSmoothly(20 * SECOND_NS);

    assertAllAgree(50_000);
    assertEquals(0, (double) nodes.get(3).getErrorNs(), MILLISECOND_NS);
  }

  @Test
  void replicaProbesManyRelaysLessOftenAndKeepsTheirTime() {
    IntStream.range(NODE_COUNT, FIRST_RELAY_INDEX + 40).forEach(this::addNode);
    startNodes();
    runSmoothly(2 * SECOND_NS);
    assertAllAgree(50_000);

    Node replica = nodes.getFirst();
    assertEquals(
        Map.of(5 * MILLISECOND_NS, 4L, 20 * MILLISECOND_NS, 40L),
        replica.mesh.streamProbeIntervalsNs().boxed().collect(groupingBy(it -> it, counting())));
  }

  @Test
  void utcOffsetFollowsOnlyMajorityOfReplicaHosts() {
    startNodes();
    nodes.get(0).hostErrorNs = -5 * SECOND_NS;
    runSmoothly(100 * MILLISECOND_NS);
    nodes.forEach(node -> assertEquals(0, (double) node.clock.getUtcOffsetNs(), MILLISECOND_NS));

    nodes.get(1).hostErrorNs = -5 * SECOND_NS;
    runSmoothly(100 * MILLISECOND_NS);
    for (Node node : nodes) {
      assertEquals(-5.0 * SECOND_NS, (double) node.clock.getUtcOffsetNs(), MILLISECOND_NS);
    }
  }

  @Test
  void slewsAtBoundedRateWhenMostHostsStepBack() {
    nodes.forEach(node -> node.rateError = 0);
    startNodes();
    nodes.get(1).hostErrorNs = -2 * MILLISECOND_NS;
    nodes.get(2).hostErrorNs = -3 * MILLISECOND_NS;
    runSmoothly(120 * SECOND_NS);

    assertAllAgree(50_000);
    assertEquals(-2.0 * MILLISECOND_NS, (double) nodes.get(3).getErrorNs(), 200_000);
  }

  @Test
  void runsAtRateOfRealTimeClocksWhateverOscillatorsDo() {
    nodes.forEach(node -> node.rateError += 150e-6);
    startNodes();
    runSmoothly(10 * SECOND_NS);

    assertEquals(0, (double) nodes.get(3).getErrorNs(), 50_000);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 20000, 0, 0",
    "3, 20000, 0, 0",
    "3, 0, 3000, 0",
    "3, 200, 0, 0",
    "1, 7000, 1000, 0",
    "3, 1000, 0, 5000"
  })
  void delayOnAllLinksOfOneNodeMovesNoClock(
      int index, long outboundUs, long inboundUs, long jitterUs) {
    simulation.setDelay(100_000, 20_000);
    startNodes();
    delayLinks(index, outboundUs, inboundUs, jitterUs);
    simulation.resetConnections("host" + index);

    long maxShiftNs = measureMaxShiftNs(60 * SECOND_NS);
    assertTrue(maxShiftNs < 25_000, "maxShiftNs " + maxShiftNs);
    assertAllAgree(50_000);
    nodes.forEach(node -> assertFalse(node.clock.isDoubtful(), "node " + node.index));
  }

  @Test
  void routeChangeWithUnchangedRoundTripIsOutvotedByOtherPaths() {
    simulation.setDelay(150_000, 20_000);
    startNodes();
    simulation.setDelay("host3", "host0", 250_000, 20_000);
    simulation.setDelay("host0", "host3", 50_000, 20_000);

    long maxShiftNs = measureMaxShiftNs(10 * SECOND_NS);
    assertTrue(maxShiftNs < 20_000, "maxShiftNs " + maxShiftNs);
  }

  @ParameterizedTest
  @CsvSource({"0, 20000, 0", "3, 20000, 0", "3, 0, 3000"})
  void nodeThatStartsBehindDelayIsDoubtfulUntilItEnds(int index, long outboundUs, long inboundUs) {
    startNodes();
    nodes.get(index).network.close();
    delayLinks(index, outboundUs, inboundUs, 0);
    nodes.get(index).start();
    simulation.runFor(4 * SECOND_NS);
    for (Node node : nodes) {
      assertEquals(node.index == index, node.clock.isDoubtful(), "node " + node.index);
      assertTrue(Math.abs(node.getErrorNs()) < node.clock.getBoundNs() + 50_000);
    }

    delayLinks(index, 0, 0, 0);
    simulation.runFor(4 * SECOND_NS);
    assertAllAgree(50_000);
    assertFalse(nodes.get(index).clock.isDoubtful());
  }

  @ParameterizedTest
  @CsvSource({"19500, 20500", "20500, 19500", "9500, 10500", "10500, 9500"})
  void endOfDelayPresentAtStartKeepsNodeSynchronized(long outboundUs, long inboundUs) {
    startNodes();
    Node node = nodes.get(3);
    long maxErrorNs = Math.abs(outboundUs - inboundUs) * 1000 / 2 + 100_000;

    // The delay ends at each phaseMs of the OscillatorTracker's 100 ms block.
    for (int phaseMs = 0; phaseMs < 100; phaseMs += 10) {
      node.network.close();
      delayLinks(node.index, outboundUs, inboundUs, 0);
      node.start();
      simulation.runFor((3000 + phaseMs) * MILLISECOND_NS);
      delayLinks(node.index, 0, 0, 0);
      for (int elapsedMs = 0; elapsedMs < 400; elapsedMs++) {
        simulation.runFor(MILLISECOND_NS);
        long errorNs = Math.abs(node.getErrorNs() - nodes.getFirst().getErrorNs());
        String message = "errorNs " + errorNs + ", phaseMs " + phaseMs + ", elapsedMs " + elapsedMs;
        assertTrue(node.isSynchronized(), message);
        assertTrue(errorNs <= Math.min(maxErrorNs, node.clock.getBoundNs()), message);
      }
    }
  }

  @Test
  void endOfInboundDelayBeforeOutboundDelayKeepsNodeSynchronized() {
    startNodes();
    Node node = nodes.get(3);

    for (int phaseMs = 0; phaseMs < 100; phaseMs += 10) {
      node.network.close();
      delayLinks(node.index, 10_000, 10_000, 0);
      node.start();
      simulation.runFor((3000 + phaseMs) * MILLISECOND_NS);
      delayLinks(node.index, 10_000, 0, 0);
      simulation.runFor(10 * MILLISECOND_NS);
      delayLinks(node.index, 0, 0, 0);
      for (int elapsedMs = 0; elapsedMs < 400; elapsedMs++) {
        simulation.runFor(MILLISECOND_NS);
        assertTrue(node.isSynchronized(), "phaseMs " + phaseMs + ", elapsedMs " + elapsedMs);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10000, true, 500",
    "10000, false, 500",
    "20000, true, 30",
    "20000, false, 10000",
    "4000, true, 10000",
    "4000, false, 10000"
  })
  void delayThatEndsInOneDirectionFirstMovesNoClock(
      long delayUs, boolean isOutboundFirst, long intervalMs) {
    startNodes();
    Node node = restartBehindDelay(3, delayUs, delayUs);
    delayLinks(node.index, isOutboundFirst ? 0 : delayUs, isOutboundFirst ? delayUs : 0, 0);

    for (int elapsedMs = 0; elapsedMs < intervalMs + 1000; elapsedMs++) {
      if (elapsedMs == intervalMs) {
        delayLinks(node.index, 0, 0, 0);
      }
      simulation.runFor(MILLISECOND_NS);
      long errorNs = node.getErrorNs() - nodes.getFirst().getErrorNs();
      assertTrue(node.isSynchronized(), "elapsedMs " + elapsedMs);
      assertEquals(0, (double) errorNs, 100_000, "elapsedMs " + elapsedMs);
    }
    assertFalse(node.clock.isDoubtful());
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "12000, 8000", "0, 20000"})
  void endOfAsymmetricDelayKeepsNodeSynchronized(long outboundUs, long inboundUs) {
    startNodes();
    Node node = restartBehindDelay(3, outboundUs, inboundUs);
    assertTrue(node.clock.isDoubtful());
    delayLinks(node.index, 0, 0, 0);

    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      long previousTimeNs = node.clock.getTimeNs();
      simulation.runFor(MILLISECOND_NS);
      assertTrue(node.isSynchronized(), "elapsedMs " + elapsedMs);
      assertTrue(node.clock.getTimeNs() >= previousTimeNs, "elapsedMs " + elapsedMs);
      assertEquals(0, measureBoundExcessNs(), "elapsedMs " + elapsedMs);
    }
    assertFalse(node.clock.isDoubtful());
  }

  /** Declared bounds rely on this: two nodes differ by at most the sum of their bounds. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void boundsHoldOnOneSidedLinksThroughLossOfEachReplica(long seed) {
    var random = new SplittableRandom(seed);
    for (int first = 0; first < NODE_COUNT; first++) {
      for (int second = first + 1; second < NODE_COUNT; second++) {
        long delayNs = random.nextLong(100_000, 400_000);
        boolean isForward = random.nextBoolean();
        simulation.setDelay("host" + first, "host" + second, isForward ? delayNs : 0, 0);
        simulation.setDelay("host" + second, "host" + first, isForward ? 0 : delayNs, 0);
      }
    }
    startNodes();

    for (Node replica : nodes.subList(0, REPLICA_COUNT)) {
      replica.network.close();
      for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs++) {
        simulation.runFor(MILLISECOND_NS);
        assertEquals(
            0, measureBoundExcessNs(), "replica " + replica.index + ", elapsedMs " + elapsedMs);
      }
    }
  }

  /** A limit in principle: only a later probe shows a jump. */
  @ParameterizedTest
  @CsvSource({
    "3, -50000",
    "3, -3000",
    "3, -1100",
    "3, -120",
    "3, 60",
    "3, 120",
    "3, 1100",
    "3, 50000",
    "0, -50000",
    "0, -900",
    "0, -120",
    "0, 120",
    "0, 360",
    "0, 420",
    "0, 480",
    "0, 900",
    "0, 1100",
    "0, 3000"
  })
  void jumpExceedsBoundsByAtMostItsSizeUntilNextProbeIsAnswered(int index, long jumpUs) {
    startNodes();
    Node node = nodes.get(index);
    long maxExcessNs = Math.abs(jumpUs) * 1000;
    // A monotonic clock loses time only by standing still while its host is paused.
    node.network.setPaused(true);
    simulation.runFor(Math.max(0, -jumpUs) * 1000);
    node.originNs += jumpUs * 1000;
    node.network.setPaused(false);

    for (int elapsedMs = 1; elapsedMs <= 3000; elapsedMs++) {
      simulation.runFor(MILLISECOND_NS);
      long excessNs = measureBoundExcessNs();
      assertTrue(
          excessNs <= (elapsedMs < MAX_ANSWER_DELAY_MS ? maxExcessNs : 0),
          "excessNs " + excessNs + ", elapsedMs " + elapsedMs);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 500", "3, 4, 500", "3, 4, 50000", "0, 3, 500", "0, 3, 50000"})
  void answerOnOneLinkWidensBoundByJump(int index, int answeringIndex, long jumpUs) {
    startNodes();
    Node node = nodes.get(index);
    nodes.forEach(it -> it.network.setPaused(it.index != index && it.index != answeringIndex));
    node.originNs += jumpUs * 1000;
    simulation.runFor(MAX_ANSWER_DELAY_MS * MILLISECOND_NS);

    assertTrue(node.clock.getBoundNs() >= jumpUs * 1000, "boundNs " + node.clock.getBoundNs());
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 50_000})
  void jumpOfBothClocksOfPeerWidensOtherBoundsOnlyUntilTheirNextAnswer(long jumpUs) {
    startNodes();
    nodes.get(3).originNs += jumpUs * 1000;
    nodes.get(3).hostErrorNs += jumpUs * 1000;
    // The jump shows with the peer's next probe, and the answer to a later probe rules it out.
    simulation.runFor((5 + MAX_ANSWER_DELAY_MS) * MILLISECOND_NS);

    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs++) {
      simulation.runFor(MILLISECOND_NS);
      for (Node node : nodes) {
        long boundNs = node.clock.getBoundNs();
        assertTrue(node.index == 3 || boundNs < 350_000, "boundNs " + boundNs);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-900, 700, 1100})
  void smallJumpOfReferenceMovesNoOtherNode(long jumpUs) {
    startNodes();
    Node node = nodes.get(3);
    long errorNs = node.getErrorNs();
    nodes.getFirst().originNs += jumpUs * 1000;
    simulation.runFor(300 * MILLISECOND_NS);
    nodes.forEach(it -> assertEquals(it.index == 0, it.clock.isDoubtful(), "node " + it.index));

    simulation.runFor(8 * SECOND_NS);
    assertEquals((double) errorNs, (double) node.getErrorNs(), 50_000);
    assertAllAgree(50_000);
  }

  @Test
  void nodeWhoseMonotonicClockJumpsIsUnsynchronizedAtOnce() {
    startNodes();
    nodes.get(3).originNs += 30 * MILLISECOND_NS;
    simulation.runFor(20 * MILLISECOND_NS);

    nodes.forEach(node -> assertEquals(node.index != 3, node.isSynchronized()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void continuesThroughFailureAndReturnOfAnyReplica(int index) {
    nodes.get(0).hostErrorNs = 20 * MILLISECOND_NS;
    nodes.get(2).hostErrorNs = -30 * MILLISECOND_NS;
    startNodes();
    nodes.get(index).network.close();
    runSmoothly(5 * SECOND_NS);
    nodes.get(index).originNs += 999 * SECOND_NS;
    nodes.get(index).start();
    runSmoothly(5 * SECOND_NS);

    assertAllAgree(50_000);
  }

  @Test
  void dropsReferenceWhoseMonotonicClockJumps() {
    startNodes();
    nodes.get(0).originNs += 2 * SECOND_NS;
    nodes.get(0).previousTimeNs = Long.MIN_VALUE;
    runSmoothly(8 * SECOND_NS, nodes.subList(1, nodes.size()));

    assertAllAgree(100_000);
    assertEquals(0, (double) nodes.get(3).getErrorNs(), MILLISECOND_NS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-SECOND_NS, 8 * 3600 * SECOND_NS})
  void holdsOverWithGrowingBoundAndResumesAfterAllReplicasRestart(long hostErrorNs) {
    startNodes();
    long errorNs = nodes.get(3).getErrorNs();
    long boundNs = nodes.get(3).clock.getBoundNs();
    nodes.subList(0, REPLICA_COUNT).forEach(node -> node.network.close());
    runSmoothly(3 * SECOND_NS);
    assertTrue(nodes.get(3).clock.getBoundNs() > boundNs);
    assertTrue(nodes.get(3).clock.isDoubtful());

    for (Node node : nodes.subList(0, REPLICA_COUNT)) {
      node.hostErrorNs = hostErrorNs;
      node.start();
    }
    runSmoothly(6 * SECOND_NS);
    assertAllAgree(100_000);
    assertEquals((double) errorNs, (double) nodes.get(3).getErrorNs(), MILLISECOND_NS);
  }

  @Test
  void allNodesStepBeyondLoggedTime() {
    startNodes();
    long floorNs = nodes.get(2).clock.getTimeNs() + 60 * SECOND_NS;
    nodes.get(2).clock.advanceTo(floorNs);
    assertTrue(nodes.get(2).clock.getTimeNs() >= floorNs);
    simulation.runFor(3 * SECOND_NS);

    assertAllAgree(100_000);
    assertEquals(
        3.0 * SECOND_NS, (double) (nodes.get(3).clock.getTimeNs() - floorNs), MILLISECOND_NS);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void allNodesFollowLoggedTimeOfLeaderElectedBeforeMarketTime(int index, boolean isKernelShared) {
    if (isKernelShared) {
      shareKernel();
    }
    nodes.forEach(Node::start);
    long floorNs = EPOCH_NS + 3600 * SECOND_NS;
    nodes.get(index).clock.advanceTo(floorNs);
    simulation.runFor(4 * SECOND_NS);

    assertAllAgree(100_000);
    nodes.forEach(node -> assertTrue(node.clock.getTimeNs() > floorNs, "node " + node.index));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "0, true"})
  void startsAtMedianRateWhileOneHostSlews(int index, boolean isKernelShared) {
    if (isKernelShared) {
      shareKernel();
    }
    nodes.get(index).hostErrorNs = -100 * MILLISECOND_NS;
    nodes.get(index).hostRateError = 400e-6;
    startNodes();

    assertRateWithinLimit(5);
  }

  @Test
  void ignoresSlewingHostOfReferenceWhileAnotherReplicaIsDown() {
    startNodes();
    nodes.get(2).network.close();
    simulation.runFor(SECOND_NS);
    nodes.get(0).hostRateError = 400e-6;

    assertRateWithinLimit(30);
  }

  @Test
  void keepsRateWhenReferenceRestartsWithUnevenFirstProbes() {
    simulation.setDelay(100_000, 20_000);
    startNodes();
    nodes.get(0).network.close();
    nodes.get(0).start();
    // A cold process receives late at first, which resembles a difference of oscillator rates.
    for (long inboundUs = 60; inboundUs >= 0; inboundUs -= 10) {
      delayLinks(0, 0, inboundUs, 0);
      simulation.runFor(100 * MILLISECOND_NS);
    }
    simulation.runFor(3 * SECOND_NS);

    assertRateWithinLimit(5);
  }

  @Test
  void keepsRateWhenFirstReplicaReturnsWithSlewingHost() {
    nodes.get(0).hostRateError = 100e-6;
    startNodes();
    simulation.runFor(6 * SECOND_NS);
    nodes.get(0).network.close();
    simulation.runFor(SECOND_NS);
    nodes.get(0).start();

    assertRateWithinLimit(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3000, 2000})
  void replicaWhoseMonotonicClockJumpsFollowsOnlyOtherReplica(long jumpMs) {
    startNodes();
    nodes.remove(2).network.close();
    simulation.runFor(SECOND_NS);
    nodes.get(1).originNs += jumpMs * MILLISECOND_NS;
    simulation.runFor(6 * SECOND_NS);

    assertAllAgree(100_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 50, 1500})
  void verifiedTimeNeverFollowsOwnJump(long jumpMs) {
    startNodes();
    MarketClock clock = nodes.getFirst().clock;
    nodes.getFirst().originNs += jumpMs * MILLISECOND_NS;

    for (int elapsedMs = 0; elapsedMs < 4000; elapsedMs++) {
      simulation.runFor(MILLISECOND_NS);
      assertTrue(clock.getVerifiedTimeNs() < nodes.getLast().clock.getTimeNs() + MILLISECOND_NS);
    }
    assertTrue(clock.getTimeNs() - clock.getVerifiedTimeNs() < 11 * MILLISECOND_NS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-900, -500, 300, 500, 900})
  void boundCoversSmallJumpOfOwnClock(long jumpUs) {
    simulation.setDelay(50_000, 20_000);
    startNodes();
    Node node = nodes.get(3);

    // Each jump has another phase in the blocks of the OscillatorTracker.
    for (int jumpIndex = 0; jumpIndex < 4; jumpIndex++) {
      node.originNs += jumpUs * 1000;
      simulation.runFor(30 * MILLISECOND_NS);
      for (int elapsedMs = 30; elapsedMs < 8_030; elapsedMs += 10) {
        long errorNs = Math.abs(node.getErrorNs() - nodes.getFirst().getErrorNs());
        assertTrue(
            errorNs <= node.clock.getBoundNs(), "errorNs " + errorNs + ", elapsedMs " + elapsedMs);
        simulation.runFor(10 * MILLISECOND_NS);
      }
    }
  }

  @Test
  void nodeWithoutPeersNeedsNoVerification() {
    startNodes();
    while (nodes.size() > 1) {
      nodes.removeLast().network.close();
    }
    simulation.runFor(4 * SECOND_NS);

    assertEquals(Long.MAX_VALUE, nodes.getFirst().clock.getVerifiedTimeNs());
  }

  @ParameterizedTest
  @CsvSource({"200, 6", "-200, 6", "3000, 6", "-3000, 6", "200, 4", "-3000, 4"})
  void jumpOfOneOfTwoHostsMovesNoNodeOfOtherHost(long jumpMs, int stoppedIndex) {
    for (Node node : nodes) {
      node.originNs = nodes.get(node.index % REPLICA_COUNT).originNs;
      node.rateError = 0;
      node.kernelId = node.index % REPLICA_COUNT + 1L;
    }
    startNodes();
    List.of(2, 5, stoppedIndex).forEach(index -> nodes.get(index).network.close());
    nodes.removeIf(node -> node.network.isClosed());
    simulation.runFor(SECOND_NS);

    for (long kernelId : List.of(1L, 2L)) {
      // A monotonic clock loses time only by standing still while its host is paused.
      List<Node> hostNodes = nodes.stream().filter(it -> it.kernelId == kernelId).toList();
      hostNodes.forEach(node -> node.network.setPaused(true));
      simulation.runFor(Math.max(0, -jumpMs) * MILLISECOND_NS);
      for (Node node : hostNodes) {
        node.originNs += jumpMs * MILLISECOND_NS;
        node.network.setPaused(false);
      }
      runSmoothly(8 * SECOND_NS, nodes.stream().filter(it -> it.kernelId != kernelId).toList());
      assertAllAgree(100_000);
      assertAllNearTrueTime(MILLISECOND_NS);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 3", "0, 4, 3", "0, 6, 6", "1, 6, 20", "3, 6, 20"})
  void startsAtHostMedianBehindOneWayDelay(int senderIndex, int lastReceiverIndex, long delayMs) {
    for (int index = 0; index <= lastReceiverIndex; index++) {
      simulation.setDelay("host" + senderIndex, "host" + index, delayMs * MILLISECOND_NS, 20_000);
    }
    startNodes();
    for (Node node : nodes) {
      if (node.index != senderIndex || !node.clock.isDoubtful()) {
        assertTrue(node.isSynchronized(), "node " + node.index);
        assertEquals(0, (double) node.getErrorNs(), 300_000, "node " + node.index);
      }
    }

    delayLinks(senderIndex, 0, 0, 0);
    simulation.runFor(4 * SECOND_NS);
    assertAllNearTrueTime(300_000);
    assertAllAgree(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void ignoresWrongHostClockWithinBoundOfLongLinks(int wrongIndex) {
    simulation.setDelay(3 * MILLISECOND_NS, 20_000);
    nodes.get(wrongIndex).hostErrorNs = 2 * MILLISECOND_NS;
    startNodes();

    assertAllAgree(50_000);
    assertAllNearTrueTime(300_000);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "7, -100", "2, 0"})
  void returnOfNodeWithWrongClockUnsynchronizesNoOtherNode(int nodeCount, long hostStepMs) {
    nodes.forEach(node -> node.rateError = 100e-6);
    startNodes();
    while (nodes.size() > nodeCount) {
      nodes.removeLast().network.close();
    }
    Node pausedNode = nodes.removeLast();
    pausedNode.network.setPaused(true);
    simulation.runFor(15 * SECOND_NS);
    nodes.getFirst().hostErrorNs += hostStepMs * MILLISECOND_NS;
    simulation.runFor(15 * SECOND_NS);
    pausedNode.originNs -= 3 * MILLISECOND_NS;
    simulation.resetConnections("host" + pausedNode.index);
    pausedNode.network.setPaused(false);

    for (int step = 0; step < 300; step++) {
      simulation.runFor(10 * MILLISECOND_NS);
      nodes.forEach(node -> assertTrue(node.isSynchronized(), "node " + node.index));
    }
  }

  @ParameterizedTest
  @CsvSource({"600, 0, false", "600, 0, true", "0, 600, true", "0, -600, true"})
  void utcIgnoresStepOfEitherOwnClock(long monotonicStepS, long hostStepS, boolean isCutOff) {
    startNodes();
    nodes.subList(0, isCutOff ? REPLICA_COUNT : 0).forEach(node -> node.network.close());
    simulation.runFor(SECOND_NS);
    Node node = nodes.get(3);
    node.originNs += monotonicStepS * SECOND_NS;
    node.hostErrorNs += hostStepS * SECOND_NS;

    for (int step = 0; step < 500; step++) {
      simulation.runFor(10 * MILLISECOND_NS);
      long expectedMs = (EPOCH_NS + simulation.getTimeNs()) / MILLISECOND_NS;
      assertEquals(0, (double) (node.clock.getUtcTimeMs() - expectedMs), 50);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "0, 100", "0, 200", "0, -200", "0, 400", "1, 200", "2, -400", "4, 200"})
  void changeOfOneOscillatorDoesNotChangeRateOfMarketTime(int index, double changePpm) {
    startNodes();
    simulation.runFor(12 * SECOND_NS);
    Node observer = nodes.get(3);
    long initialErrorNs = observer.getErrorNs();
    long initialBoundNs = observer.clock.getBoundNs();
    nodes.get(index).rateError += changePpm * 1e-6;
    nodes.get(index).originNs -= (long) (simulation.getTimeNs() * changePpm * 1e-6);

    // The smaller the change, the longer the probes take to tell it from noise.
    simulation.runFor(8 * SECOND_NS);
    assertEquals(0, (double) (observer.getErrorNs() - initialErrorNs), 400_000);
    assertRateWithinLimit(10);

    assertAllAgree(50_000);
    assertTrue(observer.clock.getBoundNs() < 2 * initialBoundNs, "boundNs");
  }

  @ParameterizedTest
  @ValueSource(doubles = {200, -100})
  void changeOfReferenceOscillatorIsOutvotedOnUnsteadyLinks(double changePpm) {
    startNodes();
    Node observer = nodes.get(3);
    long initialErrorNs = 0;
    for (int step = 0; step < 320; step++) {
      simulation.setDelay(
          100_000 + simulation.getRandom().nextInt(step % 4 == 0 ? 80_000 : 10_000), 100_000);
      simulation.runFor(100 * MILLISECOND_NS);
      if (step == 120) {
        initialErrorNs = observer.getErrorNs();
        nodes.getFirst().rateError += changePpm * 1e-6;
        nodes.getFirst().originNs -= (long) (simulation.getTimeNs() * changePpm * 1e-6);
      }
    }

    assertEquals(0, (double) (observer.getErrorNs() - initialErrorNs), 600_000);
  }

  /** Each probe waits for up to 4 ms, as on a host that is short of CPU. */
  @Test
  @ExpectedFailure("journal/bugs/reference-oscillator-sets-rate.md")
  void changeOfReferenceOscillatorIsOutvotedOnCongestedLinks() {
    startNodes();
    simulation.setDelay(50_000, 4 * MILLISECOND_NS);
    simulation.runFor(8 * SECOND_NS);
    Node observer = nodes.get(3);
    long initialErrorNs = observer.getErrorNs();
    nodes.getFirst().rateError += 200e-6;
    nodes.getFirst().originNs -= (long) (simulation.getTimeNs() * 200e-6);
    simulation.runFor(8 * SECOND_NS);

    assertEquals(0, (double) (observer.getErrorNs() - initialErrorNs), 600_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void suspensionOfOnlyRunningReplicaDoesNotMoveMarketTime(int survivorIndex) {
    startNodes();
    Node survivor = nodes.get(survivorIndex);
    List<Node> stoppedReplicas = List.of(nodes.get(1 - survivorIndex), nodes.get(2));
    stoppedReplicas.forEach(node -> node.network.close());
    simulation.runFor(SECOND_NS);
    survivor.network.setPaused(true);
    simulation.runFor(3 * SECOND_NS);
    survivor.originNs -= 3 * SECOND_NS;
    survivor.network.setPaused(false);
    for (Node replica : stoppedReplicas) {
      replica.start();
      simulation.runFor(4 * SECOND_NS);
      assertTrue(replica.isSynchronized() && survivor.isSynchronized());
      assertEquals(0, (double) replica.getErrorNs(), 2 * MILLISECOND_NS);
    }

    assertAllNearTrueTime(2 * MILLISECOND_NS);
  }

  /** A replica whose clock has jumped forward stands still, and so stays unsynchronized. */
  @ParameterizedTest
  @CsvSource({
    "0, 600000, 2, true",
    "1, 300, 2, true",
    "2, -300, 2, true",
    "0, 600000, 1, true",
    "0, 600000, 2, false",
    "1, -300, 2, false"
  })
  void jumpOfOnlyRunningReplicaDoesNotMoveMarketTime(
      int survivorIndex, long jumpMs, int restartCount, boolean hasOtherNodes) {
    startNodes();
    Node survivor = nodes.get(survivorIndex);
    List<Node> stoppedReplicas = new ArrayList<>(nodes.subList(0, REPLICA_COUNT));
    stoppedReplicas.remove(survivor);
    stoppedReplicas.forEach(node -> node.network.close());
    simulation.runFor(SECOND_NS);
    survivor.originNs += jumpMs * MILLISECOND_NS;
    survivor.hostErrorNs += jumpMs * MILLISECOND_NS;
    simulation.runFor(400 * MILLISECOND_NS);
    if (!hasOtherNodes) {
      nodes.subList(REPLICA_COUNT, NODE_COUNT).forEach(node -> node.network.close());
    }
    stoppedReplicas.subList(0, restartCount).forEach(Node::start);

    for (int step = 0; step < 400; step++) {
      simulation.runFor(10 * MILLISECOND_NS);
      for (Node node : nodes.stream().filter(Node::isSynchronized).toList()) {
        assertEquals(0, (double) node.getErrorNs(), 2 * MILLISECOND_NS, "node " + node.index);
      }
    }
    assertTrue(stoppedReplicas.getFirst().isSynchronized());
    assertEquals(jumpMs < 1000, survivor.isSynchronized());
  }

  @Test
  @ExpectedFailure("journal/bugs/jump-with-host-down-stops-market.md")
  void jumpOfOneOfTwoRunningHostsDoesNotStopMarketTime() {
    startThreeHostsAndStepClocks(2, 0, 300);

    assertSynchronizedNearTrueTime(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "1, 300", "0, -300", "1, -300"})
  void jumpOfOneOfTwoRunningHostsDoesNotMoveMarketTime(int hostIndex, long jumpMs) {
    startThreeHostsAndStepClocks(2, hostIndex, jumpMs);
    simulation.runFor(4 * SECOND_NS);
    nodes.stream().filter(node -> node.network.isClosed()).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "1, 100", "0, 1000", "1, 1000", "0, 5000", "1, 5000"})
  void suspensionOfOneOfTwoRunningHostsDoesNotStopMarketTime(int hostIndex, long durationMs) {
    startThreeHosts(2);
    suspendHost(hostIndex, durationMs);

    assertSynchronizedNearTrueTime(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void suspensionOfHostWithMostRunningNodesDoesNotMoveMarketTime(int hostIndex) {
    startThreeHosts(2);
    Node stoppedNode = nodes.remove(2 * REPLICA_COUNT + 1 - hostIndex);
    stoppedNode.network.close();
    simulation.runFor(SECOND_NS);
    suspendHost(hostIndex, 1000);

    assertSynchronizedNearTrueTime(2);
  }

  /** The probes are those of a forward jump of the stalled host, whose clocks are right here. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void suspensionDuringStallOfOtherRunningHostDoesNotMoveMarketTime(int hostIndex) {
    startThreeHosts(2);
    listHostNodes(1 - hostIndex).forEach(node -> node.network.setPaused(true));
    suspendHost(hostIndex, 300);
    listHostNodes(1 - hostIndex).forEach(node -> node.network.setPaused(false));
    simulation.runFor(4 * SECOND_NS);
    listHostNodes(2).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  /** The stalled host reads the probes from after the jump late, so they first seem to match. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void jumpDuringStallOfOtherRunningHostDoesNotMoveMarketTime(int hostIndex) {
    startThreeHosts(2);
    listHostNodes(1 - hostIndex).forEach(node -> node.network.setPaused(true));
    stepHostClocks(hostIndex, 150);
    simulation.runFor(100 * MILLISECOND_NS);
    stepHostClocks(hostIndex, 150);
    simulation.runFor(400 * MILLISECOND_NS);
    listHostNodes(1 - hostIndex).forEach(node -> node.network.setPaused(false));
    simulation.runFor(4 * SECOND_NS);
    listHostNodes(2).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  @Test
  void jumpOfOnlyRunningHostDoesNotMoveMarketTime() {
    startThreeHostsAndStepClocks(1, 0, 300);
    simulation.runFor(SECOND_NS);
    nodes.stream().filter(node -> node.network.isClosed()).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  @Test
  void nodesThatDetectJumpBeforeTheirReplicaDoNotReturnToItsTime() {
    startThreeHostsAndStepClocks(1, 0, 300);
    simulation.setDelay("host4", "host0", 10 * SECOND_NS, 0);
    nodes.get(4).start();
    simulation.runFor(2 * SECOND_NS);
    nodes.get(4).network.close();
    simulation.setDelay("host4", "host0", 100_000, 100_000);
    nodes.stream().filter(node -> node.network.isClosed()).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  /** A negative {@code jumpMs} is a suspension. */
  @ParameterizedTest
  @CsvSource({"60, false", "300, false", "300, true", "2000, true", "-300, false", "-5000, false"})
  void hostsThatReturnSeparatelyDoNotFollowJumpOfOnlyRunningHost(long jumpMs, boolean isRebooted) {
    startThreeHosts(1);
    suspendHost(0, Math.max(0, -jumpMs));
    stepHostClocks(0, Math.max(0, jumpMs));
    simulation.runFor(SECOND_NS);

    restartHost(1, isRebooted);
    for (int step = 0; step < 400; step++) {
      simulation.runFor(10 * MILLISECOND_NS);
      listHostNodes(1).forEach(node -> assertFalse(node.isSynchronized(), "node " + node.index));
    }
    restartHost(2, isRebooted);

    assertSynchronizedNearTrueTime(3);
  }

  @ParameterizedTest
  @CsvSource({"-300, 0", "300, 0", "-3000, 500", "0, 500"})
  void onlyRunningHostKeepsMarketTimeWhenAnotherRebootsWithWrongClock(long errorMs, long stallMs) {
    startThreeHosts(1);
    listHostNodes(0).forEach(node -> node.network.setPaused(true));
    simulation.runFor(stallMs * MILLISECOND_NS);
    listHostNodes(0).forEach(node -> node.network.setPaused(false));
    listHostNodes(1).forEach(node -> node.hostErrorNs = errorMs * MILLISECOND_NS);
    restartHost(1, true);

    runSmoothly(2 * SECOND_NS, listHostNodes(0));
    assertSynchronizedNearTrueTime(2);
  }

  @Test
  @ExpectedFailure("journal/bugs/slow-clock-after-reboot-delays-restart.md")
  void onlyRunningHostKeepsMarketTimeIfItsStallExceedsErrorOfRebootedHost() {
    onlyRunningHostKeepsMarketTimeWhenAnotherRebootsWithWrongClock(-200, 1000);
  }

  @Test
  @ExpectedFailure("journal/bugs/only-running-host-sets-market-time.md")
  void suspensionOfOnlyRunningHostDoesNotMoveMarketTimeOfRebootedHosts() {
    startThreeHosts(1);
    suspendHost(0, 300);
    restartHost(1, true);
    restartHost(2, true);

    assertSynchronizedNearTrueTime(3);
  }

  @Test
  @ExpectedFailure("journal/bugs/only-running-host-sets-market-time.md")
  void smallJumpOfOnlyRunningHostDoesNotMoveMarketTime() {
    startThreeHostsAndStepClocks(1, 0, 30);
    restartHost(1, false);
    restartHost(2, false);

    assertSynchronizedNearTrueTime(3);
  }

  @Test
  @ExpectedFailure("journal/bugs/only-running-host-sets-market-time.md")
  void jumpOfOnlyRunningHostWithRestartedNodeDoesNotMoveMarketTime() {
    startThreeHosts(1);
    nodes.get(3).network.close();
    nodes.get(3).start();
    simulation.runFor(SECOND_NS);
    stepHostClocks(0, 300);
    restartHost(1, false);
    restartHost(2, false);

    assertSynchronizedNearTrueTime(3);
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "1, 300", "0, 20", "0, -20"})
  void jumpOfHostWithMostRunningNodesDoesNotMoveMarketTime(int hostIndex, long jumpMs) {
    startThreeHosts(2);
    nodes.remove(2 * REPLICA_COUNT + 1 - hostIndex).network.close();
    simulation.runFor(SECOND_NS);
    stepHostClocks(hostIndex, jumpMs);
    simulation.runFor(4 * SECOND_NS);
    listHostNodes(2).forEach(Node::start);

    assertSynchronizedNearTrueTime(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostOfAllReplicasKeepsMarketTimeWhenOnlyOtherHostJumps(boolean isReconnected) {
    shareKernel();
    Node relay = nodes.getLast();
    relay.kernelId++;
    startNodes();
    if (isReconnected) {
      simulation.resetConnections("host" + relay.index);
    }
    relay.originNs += 300 * MILLISECOND_NS;
    relay.hostErrorNs += 300 * MILLISECOND_NS;

    for (int step = 0; step < 200; step++) {
      simulation.runFor(10 * MILLISECOND_NS);
      nodes.forEach(it -> assertTrue(it.equals(relay) || it.isSynchronized(), "node " + it.index));
    }
  }

  /** With {@code jitterUs}, the link between the two live replicas settles after the others. */
  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0, 300, 0", "2, 300, 0", "0, 900, 3000", "2, 900, 3000", "1, 1500, 3000"})
  void electionOfReplicaThatWasSuspendedDoesNotMoveMarketTimeBack(
      int hostIndex, long electionDelayMs, long jitterUs) {
    startThreeHosts(3);
    int liveHostIndex = (hostIndex + 1) % REPLICA_COUNT;
    simulation.setDelay("host" + hostIndex, "host" + liveHostIndex, 100_000, jitterUs * 1000);
    listHostNodes(hostIndex).forEach(node -> simulation.resetConnections("host" + node.index));
    suspendHost(hostIndex, 3000);
    nodes.get((hostIndex + 2) % REPLICA_COUNT).network.close();
    simulation.runFor(electionDelayMs * MILLISECOND_NS);

    long horizonNs = EPOCH_NS + simulation.getTimeNs() - 200 * MILLISECOND_NS;
    nodes.get(hostIndex).clock.advanceTo(horizonNs);
    runSmoothly(4 * SECOND_NS, listHostNodes(liveHostIndex));

    nodes.removeIf(node -> node.network.isClosed());
    assertSynchronizedNearTrueTime(3);
  }

  @Test
  void replicaThatMissedStepToLoggedTimeAndIsAheadDoesNotOutvoteMajority() {
    startNodes();
    Node replica = nodes.getFirst();
    replica.network.setPaused(true);
    simulation.resetConnections("host0");
    nodes.get(2).clock.advanceTo(nodes.get(2).clock.getTimeNs() + SECOND_NS);
    simulation.runFor(3 * SECOND_NS);
    replica.originNs += 1020 * MILLISECOND_NS;
    replica.network.setPaused(false);

    runSmoothly(4 * SECOND_NS, nodes.subList(1, NODE_COUNT));
    assertAllAgree(100_000);
  }

  private void startThreeHostsAndStepClocks(int runningHostCount, int hostIndex, long jumpMs) {
    startThreeHosts(runningHostCount);
    stepHostClocks(hostIndex, jumpMs);
  }

  /** Starts three nodes per host, and stops all but the first {@code runningHostCount} hosts. */
  private void startThreeHosts(int runningHostCount) {
    IntStream.range(NODE_COUNT, 3 * REPLICA_COUNT).forEach(this::addNode);
    for (Node node : nodes) {
      Node replica = nodes.get(node.index % REPLICA_COUNT);
      node.originNs = replica.originNs;
      node.rateError = replica.rateError;
      node.kernelId = replica.kernelId;
    }
    startNodes();
    nodes.stream()
        .filter(node -> node.index % REPLICA_COUNT >= runningHostCount)
        .forEach(node -> node.network.close());
    simulation.runFor(2 * SECOND_NS);
  }

  private List<Node> listHostNodes(int hostIndex) {
    return nodes.stream().filter(node -> node.index % REPLICA_COUNT == hostIndex).toList();
  }

  private void stepHostClocks(int hostIndex, long jumpMs) {
    for (Node node : listHostNodes(hostIndex)) {
      node.originNs += jumpMs * MILLISECOND_NS;
      node.hostErrorNs += jumpMs * MILLISECOND_NS;
    }
  }

  /** Stops a host's nodes and both of its clocks for {@code durationMs}. */
  private void suspendHost(int hostIndex, long durationMs) {
    listHostNodes(hostIndex).forEach(node -> node.network.setPaused(true));
    simulation.runFor(durationMs * MILLISECOND_NS);
    stepHostClocks(hostIndex, -durationMs);
    listHostNodes(hostIndex).forEach(node -> node.network.setPaused(false));
  }

  private void restartHost(int hostIndex, boolean isRebooted) {
    for (Node node : listHostNodes(hostIndex)) {
      if (isRebooted) {
        node.originNs = -simulation.getTimeNs();
        node.kernelId += REPLICA_COUNT;
      }
      node.start();
    }
  }

  /** Runs for 4 s, and checks every node of the first {@code hostCount} hosts. */
  private void assertSynchronizedNearTrueTime(int hostCount) {
    simulation.runFor(4 * SECOND_NS);
    for (Node node : nodes) {
      if (node.index % REPLICA_COUNT < hostCount) {
        assertTrue(node.isSynchronized(), "node " + node.index + " is synchronized");
        assertEquals(0, (double) node.getErrorNs(), 2 * MILLISECOND_NS, "node " + node.index);
      }
    }
  }

  @Test
  @ExpectedFailure("journal/bugs/first-slow-link-passes-for-normal.md")
  void oneOfThreeNodesThatStartsBehindDelayIsDoubtful() {
    nodes.subList(REPLICA_COUNT, NODE_COUNT).clear();
    members.subList(REPLICA_COUNT, NODE_COUNT).clear();
    startNodes();
    List<Node> restartedNodes = nodes.subList(1, REPLICA_COUNT);
    restartedNodes.forEach(node -> node.network.close());
    delayLinks(1, 11_000, 0, 0);
    restartedNodes.forEach(Node::start);

    Node node = nodes.get(1);
    for (int elapsedMs = 0; elapsedMs < 4000; elapsedMs++) {
      simulation.runFor(MILLISECOND_NS);
      long errorNs = Math.abs(node.getErrorNs());
      assertTrue(node.clock.isDoubtful() || errorNs < MILLISECOND_NS, "errorNs " + errorNs);
    }
  }

  @Test
  void replicasWithDifferentPeersDoNotAllDeferStartToAnother() {
    long[] boundsNs = {400_000, 300_000, 100_000};
    List<PeerView> views = new ArrayList<>();
    for (long boundNs : boundsNs) {
      var time = new NodeTime(new TimeMapping(0, 0, 0), 0, 0, 0, 0, boundNs, null, false, true);
      views.add(new PeerView(views.size(), time, 0, 0, 0, boundNs, false));
    }

    // Replicas 1 and 2 are linked only in the view of replica 2.
    assertTrue(
        TimeSynchronizer.selectBootstrapIndex(views) != 1
            || TimeSynchronizer.selectBootstrapIndex(views.subList(0, 2)) == 1);
  }

  @Test
  void nodesOnOneKernelAgreeExactlyAcrossFailure() {
    shareKernel();
    startNodes();
    assertAllAgree(0);
    nodes.get(0).network.close();
    runSmoothly(SECOND_NS);
    nodes.get(0).start();
    runSmoothly(SECOND_NS);

    assertAllAgree(0);
    assertEquals(0, nodes.get(4).clock.getBoundNs());
  }

  @Test
  void equalKernelIdIsNotTrustedAgainstCausality() {
    nodes.forEach(node -> node.kernelId = 9);
    startNodes();

    assertAllAgree(50_000);
  }

  @Test
  void minorityDoesNotStartMarketTime() {
    nodes.get(0).start();
    nodes.get(3).start();
    simulation.runFor(5 * SECOND_NS);
    assertFalse(nodes.get(0).isSynchronized() || nodes.get(3).isSynchronized());

    nodes.get(2).start();
    simulation.runFor(2 * SECOND_NS);
    assertTrue(nodes.get(0).isSynchronized() && nodes.get(3).isSynchronized());
  }

  @Test
  void waitsForThirdReplicaWhenTwoHostClocksDisagree() {
    nodes.get(0).hostErrorNs = -37 * SECOND_NS;
    nodes.get(0).start();
    nodes.get(1).start();
    simulation.runFor(4 * SECOND_NS);
    assertFalse(nodes.get(0).isSynchronized() || nodes.get(1).isSynchronized());

    nodes.subList(2, nodes.size()).forEach(Node::start);
    simulation.runFor(4 * SECOND_NS);

    assertAllAgree(50_000);
    assertEquals(0, (double) nodes.get(3).getErrorNs(), 300_000);
  }

  private void assertAllNearTrueTime(long toleranceNs) {
    for (Node node : nodes) {
      assertEquals(0, (double) node.getErrorNs(), (double) toleranceNs, "node " + node.index);
    }
  }

  private Node restartBehindDelay(int index, long outboundUs, long inboundUs) {
    Node node = nodes.get(index);
    node.network.close();
    delayLinks(index, outboundUs, inboundUs, 0);
    node.start();
    simulation.runFor(3 * SECOND_NS);
    return node;
  }

  /** Returns by how much two synchronized nodes differ beyond the sum of their bounds, or 0. */
  private long measureBoundExcessNs() {
    long maxLowerLimitNs = Long.MIN_VALUE;
    long minUpperLimitNs = Long.MAX_VALUE;
    for (Node node : nodes) {
      if (node.isSynchronized()) {
        maxLowerLimitNs = Math.max(maxLowerLimitNs, node.getErrorNs() - node.clock.getBoundNs());
        minUpperLimitNs = Math.min(minUpperLimitNs, node.getErrorNs() + node.clock.getBoundNs());
      }
    }
    return Math.max(0, maxLowerLimitNs - minUpperLimitNs);
  }

  private void shareKernel() {
    for (Node node : nodes) {
      node.originNs = 0;
      node.rateError = 0;
      node.kernelId = 9;
    }
  }

  /** Checks that market time is within 20 ppm of true time in each of the next seconds. */
  private void assertRateWithinLimit(int secondCount) {
    Node node = nodes.get(3);
    for (int second = 0; second < secondCount; second++) {
      long errorNs = node.getErrorNs();
      simulation.runFor(SECOND_NS);
      assertEquals(0, (double) (node.getErrorNs() - errorNs), 20_000, "second " + second);
    }
  }

  private void delayLinks(int index, long outboundUs, long inboundUs, long outboundJitterUs) {
    String name = "host" + index;
    for (TimeMesh.Member peer : members) {
      simulation.setDelay(
          name, peer.name(), (100 + outboundUs) * 1000, (20 + outboundJitterUs) * 1000);
      simulation.setDelay(peer.name(), name, (100 + inboundUs) * 1000, 20_000);
    }
  }

  /** Runs, and returns the largest movement of any node's market time against the last node's. */
  private long measureMaxShiftNs(long durationNs) {
    long[] startErrorsNs = nodes.stream().mapToLong(Node::getErrorNs).toArray();
    long maxShiftNs = 0;
    for (long endNs = simulation.getTimeNs() + durationNs; simulation.getTimeNs() < endNs; ) {
      simulation.runFor(100 * MILLISECOND_NS);
      long commonShiftNs = nodes.getLast().getErrorNs() - startErrorsNs[NODE_COUNT - 1];
      for (Node node : nodes) {
        long shiftNs = node.getErrorNs() - startErrorsNs[node.index] - commonShiftNs;
        maxShiftNs = Math.max(maxShiftNs, Math.abs(shiftNs));
      }
    }
    return maxShiftNs;
  }

  private void startNodes() {
    nodes.forEach(Node::start);
    simulation.runFor(4 * SECOND_NS);
  }

  private void runSmoothly(long durationNs) {
    runSmoothly(durationNs, nodes);
  }

  /** Runs, and checks that no synchronized clock steps or exceeds the slew limit. */
  private void runSmoothly(long durationNs, List<Node> checkedNodes) {
    checkedNodes.forEach(node -> node.previousTimeNs = Long.MIN_VALUE);
    for (long endNs = simulation.getTimeNs() + durationNs; simulation.getTimeNs() < endNs; ) {
      long startNs = simulation.getTimeNs();
      simulation.runFor(20 * MILLISECOND_NS);
      double elapsedNs = (double) (simulation.getTimeNs() - startNs);
      for (Node node : checkedNodes) {
        if (node.previousTimeNs != Long.MIN_VALUE && !node.network.isClosed()) {
          assertEquals(
              elapsedNs,
              (double) (node.clock.getTimeNs() - node.previousTimeNs),
              elapsedNs * (TimeSynchronizer.MAX_APPROACH_RATE + 35e-6),
              "node " + node.index);
        }
        node.previousTimeNs = node.isSynchronized() ? node.clock.getTimeNs() : Long.MIN_VALUE;
      }
    }
  }

  private void assertAllAgree(long toleranceNs) {
    Node first = nodes.get(0);
    for (Node node : nodes) {
      assertTrue(node.isSynchronized(), "node " + node.index + " is synchronized");
      long differenceNs = Math.abs(node.getErrorNs() - first.getErrorNs());
      assertTrue(
          differenceNs <= toleranceNs,
          "node " + node.index + " differs by " + differenceNs + " ns");
      assertTrue(
          differenceNs <= node.clock.getBoundNs() + first.clock.getBoundNs(),
          "bound of node " + node.index);
    }
  }
}
