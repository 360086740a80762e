package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A client starts and abandons moves at random, while resets and failovers lose the messages
 * between the leader and the workers. {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1}
 * replays a failure. Durations are virtual.
 */
class RandomMoveTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 300);

  @Test
  void leaderAndWorkersAgreeOnSessionsAfterRandomFaults() {
    List<String> failures = new ArrayList<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .forEach(
            seed -> {
              var run = new SeededRun(seed);
              try {
                run.runSimulation();
              } catch (AssertionError e) {
                failures.add("seed %d: %s; %s".formatted(seed, e.getMessage(), run.trace));
              }
            });
    assertTrue(failures.isEmpty(), () -> String.join("\n", failures));
  }

  private static final class SeededRun {
    private static final int GATEWAY_ID = 10;
    private static final int WORKER_COUNT = 3;
    private static final int ACTION_COUNT = 14;
    private static final int[] DELAYS_MS = {0, 0, 1, 1, 2, 5, 20, 40};

    final List<String> trace = new ArrayList<>();

    private final OrderEntryFixture fixture;
    private final Random random;
    private final boolean cancelsOnDisconnect;
    private final SimulatedGateway otherGateway;
    private RawGateway session;
    private RawGateway move;
    private int attempt;
    private int leaderIndex;

    SeededRun(long seed) {
      fixture =
          new OrderEntryFixture(
              new SplittableRandom(seed).nextLong(), WORKER_COUNT, OrderEntryFixture.SETTINGS);
      random = fixture.simulation.getRandom();
      cancelsOnDisconnect = random.nextBoolean();
      fixture.setCancelOnDisconnect(GATEWAY_ID, cancelsOnDisconnect);
      otherGateway = fixture.logOn(WORKER_COUNT - 1);
      session = sendLogon(0);
      fixture.runMilliseconds(20);
    }

    void runSimulation() {
      for (int index = 0; index < ACTION_COUNT; index++) {
        performAction();
        int delayMs = DELAYS_MS[random.nextInt(DELAYS_MS.length)];
        trace.add(delayMs + " ms");
        fixture.runMilliseconds(delayMs);
      }
      abandonMove();
      fixture.simulation.healPartitions();
      if (random.nextInt(3) == 0) {
        session.connection.close("the client has exited");
        fixture.runMilliseconds(1500);
        assertEquals(cancelsOnDisconnect ? 1 : 0, countSessionEnds(), "session ends after an exit");
      } else {
        verifyLiveClient();
      }
      long orderCount = fixture.leader.readFeed().size();
      otherGateway.submitOrder(0);
      fixture.runMilliseconds(100);
      assertTrue(fixture.leader.readFeed().size() > orderCount, "the market has stopped");
    }

    private void performAction() {
      String worker = "ingress" + random.nextInt(WORKER_COUNT - 1);
      String leader = "replica" + leaderIndex;
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> {
          abandonMove();
          move = sendLogon(random.nextInt(WORKER_COUNT - 1));
        }
        case 3 -> abandonMove();
        case 4 -> finishMove();
        case 5 -> sendOrder();
        case 6, 7 -> {
          trace.add("block to " + worker);
          fixture.simulation.partitionOneWay(leader, worker);
        }
        case 8 -> {
          trace.add("block from " + worker);
          fixture.simulation.partitionOneWay(worker, leader);
        }
        case 9, 10 -> {
          trace.add("reset " + worker);
          fixture.simulation.resetConnections(worker, leader);
          fixture.simulation.healPartitions();
        }
        default -> {
          trace.add("failover");
          fixture.leader.crash();
          fixture.startNextLeader();
          leaderIndex = 1 - leaderIndex;
        }
      }
    }

    /** The client logs on again as soon as it has no session, so its lease must not expire. */
    private void verifyLiveClient() {
      for (int index = 0; index < 75; index++) {
        if (session.disconnectCode != null) {
          session.connection.close("the session has ended");
          session = sendLogon(random.nextInt(WORKER_COUNT));
        }
        fixture.runMilliseconds(20);
      }
      assertEquals(0, countSessionEnds(), "session ends of a live client");
      assertNull(session.disconnectCode, "disconnectCode");
      assertTrue(session.nextGatewaySequence > 0, "the logon has no reply");
      long sequence = session.nextGatewaySequence;
      sendOrder();
      fixture.runMilliseconds(100);
      assertTrue(session.outcomes.containsKey(sequence), "no outcome of order " + sequence);
    }

    private RawGateway sendLogon(int workerIndex) {
      trace.add("logon at ingress" + workerIndex);
      return new RawGateway(fixture, "ingress" + workerIndex).sendLogon(GATEWAY_ID, ++attempt);
    }

    private void abandonMove() {
      if (move != null) {
        trace.add("abandon");
        move.connection.close("the client stays");
        move = null;
      }
    }

    private void finishMove() {
      if (move != null && move.nextGatewaySequence > 0) {
        trace.add("finish");
        session.connection.close("the client has moved");
        session = move;
        move = null;
        session.sendMessage(session.createFrame());
      }
    }

    private void sendOrder() {
      if (session.disconnectCode == null) {
        trace.add("order");
        session.sendMessage(session.createFrame(8));
      }
    }

    private long countSessionEnds() {
      return fixture.leader.readFeed().stream().filter(it -> it.declaredBoundNs() < 0).count();
    }
  }
}
