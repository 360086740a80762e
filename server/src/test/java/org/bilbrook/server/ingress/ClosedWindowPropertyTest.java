package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No fault lets an order be raised to a horizon that had passed it before its submission. */
class ClosedWindowPropertyTest {
  private static final int SEED_COUNT = 25;
  private static final List<Integer> FAULT_DURATIONS_MS = List.of(3, 30, 150, 400, 1200);

  /** Exceeds the error of a gateway's correction. */
  private static final long MIN_LATENESS_NS = 100_000;

  /** Exceeds {@code max_window}, the largest distance by which the leader raises an order. */
  private static final long MAX_LATENESS_NS = 6 * MILLISECOND_NS;

  enum Fault {
    LEADER_CRASH,
    LEADER_PAUSE,
    INGRESS_CRASH,
    INGRESS_PAUSE,
    LEADER_AND_INGRESS_CRASH,
    INGRESS_PARTITION,
    GATEWAY_RESET
  }

  @ParameterizedTest
  @EnumSource
  void refusesOrderStampedBeforeCommittedOrder(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(fault, seed);
    }
  }

  private static void runSeed(Fault fault, int seed) {
    var random = new SplittableRandom(seed);
    int durationMs = FAULT_DURATIONS_MS.get(seed % FAULT_DURATIONS_MS.size());
    int submitTimeMs = random.nextInt(2 * durationMs);
    long latenessNs = MIN_LATENESS_NS + (MAX_LATENESS_NS >> random.nextInt(8));
    var fixture = new OrderEntryFixture(seed, 2, OrderEntryFixture.SETTINGS);
    HandoverSupport.startTrading(fixture, 3);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    // The reported bound limits how far a handover raises an order.
    gateway.reportedBoundNs = 4 * MILLISECOND_NS;
    gateway.setOrderRate(random.nextBoolean() ? 0 : 2000);
    fixture.runMilliseconds(20);

    Runnable repair = injectFault(fixture, fault);
    fixture.runMilliseconds(Math.min(submitTimeMs, durationMs));
    if (submitTimeMs >= durationMs) {
      repair.run();
      fixture.runMilliseconds(submitTimeMs - durationMs);
    }
    long stampNs = fixture.leader.readFeed().getLast().correctedTimeNs() - latenessNs;
    long lateOrder = gateway.submitOrder(stampNs - fixture.marketClock.getTimeNs());
    if (submitTimeMs < durationMs) {
      fixture.runMilliseconds(durationMs - submitTimeMs);
      repair.run();
    }
    fixture.drainAndVerify();

    assertTrue(
        gateway.refusals.containsKey(lateOrder),
        "seed %d: no refusal with durationMs %d, submitTimeMs %d and latenessNs %d"
            .formatted(seed, durationMs, submitTimeMs, latenessNs));
  }

  /** Returns the action that repairs {@code fault}. */
  private static Runnable injectFault(OrderEntryFixture fixture, Fault fault) {
    return switch (fault) {
      case LEADER_CRASH -> {
        fixture.leader.crash();
        yield fixture::startNextLeader;
      }
      case LEADER_PAUSE -> {
        fixture.leader.pause();
        yield fixture.leader::resume;
      }
      case INGRESS_CRASH -> {
        fixture.workerNetworks[0].close();
        yield () -> fixture.startWorker(0);
      }
      case INGRESS_PAUSE -> {
        fixture.workerNetworks[0].setPaused(true);
        yield () -> fixture.workerNetworks[0].setPaused(false);
      }
      case LEADER_AND_INGRESS_CRASH -> {
        fixture.leader.crash();
        fixture.workerNetworks[0].close();
        yield fixture::startNextLeader;
      }
      case INGRESS_PARTITION -> {
        fixture.simulation.partitionHosts("ingress0", "replica0");
        yield fixture.simulation::healPartitions;
      }
      case GATEWAY_RESET -> {
        fixture.simulation.partitionHosts("gateway0", "ingress0");
        fixture.simulation.resetConnections("gateway0", "ingress0");
        yield fixture.simulation::healPartitions;
      }
    };
  }
}
