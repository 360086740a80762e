package org.bilbrook.server.node.time;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.server.node.time.TimeSynchronizer.ReplicaAddress;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas and two other nodes in virtual time, each with its own imperfect clocks. */
class TimeSynchronizerTest {
  private static final long EPOCH_NS = 1_800_000_000_000_000_000L;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SECOND_NS = 1_000_000_000;
  private static final int REPLICA_COUNT = 3;
  private static final List<ReplicaAddress> ADDRESSES =
      IntStream.range(0, REPLICA_COUNT)
          .mapToObj(
              index ->
                  new ReplicaAddress(
                      InetSocketAddress.createUnresolved("node" + index, 7), Security.PLAIN))
          .toList();

  private final Simulation simulation = new Simulation(1);
  private final List<Node> nodes = new ArrayList<>();

  private final class Node {
    final int index;
    long originNs;
    double rateError;
    long hostErrorNs;
    long kernelId;
    long previousTimeNs;
    SimulatedNetwork network;
    MarketClock clock;

    Node(int index) {
      this.index = index;
      originNs = 777 * SECOND_NS * index;
      rateError = (index * 3 % 5 - 2.0) * 15e-6;
      kernelId = index + 1L;
    }

    void start() {
      NanoClock monotonicClock =
          () -> originNs + simulation.getTimeNs() + (long) (simulation.getTimeNs() * rateError);
      network = simulation.createNetwork("node" + index, "node" + index, monotonicClock);
      HostClock host =
          new HostClock(
              monotonicClock, () -> EPOCH_NS + simulation.getTimeNs() + hostErrorNs, kernelId);
      TimeSynchronizer synchronizer =
          new TimeSynchronizer(
              network,
              host,
              ADDRESSES,
              index < REPLICA_COUNT ? index : TimeSynchronizer.NOT_A_REPLICA);
      if (index < REPLICA_COUNT) {
        network.listen(ADDRESSES.get(index).address(), Security.PLAIN, synchronizer::acceptNode);
      }
      network.addAgent(synchronizer);
      clock = synchronizer.getClock();
      previousTimeNs = Long.MIN_VALUE;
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
    IntStream.range(0, 5).forEach(index -> nodes.add(new Node(index)));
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

  @Test
  void holdsOverWithGrowingBoundAndResumesAfterAllReplicasRestart() {
    startNodes();
    long errorNs = nodes.get(3).getErrorNs();
    long boundNs = nodes.get(3).clock.getBoundNs();
    nodes.subList(0, REPLICA_COUNT).forEach(node -> node.network.close());
    runSmoothly(3 * SECOND_NS);
    assertTrue(nodes.get(3).clock.getBoundNs() > boundNs);

    for (Node node : nodes.subList(0, REPLICA_COUNT)) {
      node.hostErrorNs = -SECOND_NS;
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

  @Test
  void nodesOnOneKernelAgreeExactlyAcrossFailure() {
    for (Node node : nodes) {
      node.originNs = 0;
      node.rateError = 0;
      node.kernelId = 9;
    }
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
              elapsedNs * (TimeSynchronizer.MAX_SLEW + 35e-6),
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
