package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.server.node.limits.TokenBucket;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames as datagrams, on a path that treats them badly. All durations are virtual. */
class DatagramTest {
  private final OrderEntryFixture fixture =
      new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(100_000, 384L << 20, true));
  private final Random random = fixture.simulation.getRandom();

  @BeforeEach
  void startTrading() {
    fixture.startTrading(10, 2000);
    fixture.runMilliseconds(400);
  }

  @Test
  void fallsBackToStreamWhileDatagramsAreBlocked() {
    assertEquals(1, measureDatagramShare(), 0);
    setFilter((_, _) -> List.of());
    fixture.runMilliseconds(200);
    assertEquals(0, measureDatagramShare(), 0);
    setFilter((_, bytes) -> List.of(bytes));
    fixture.runMilliseconds(1000);
    assertEquals(1, measureDatagramShare(), 0);
    assertUnharmed();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.3})
  void repairsLossOnOneTenthOfTheGateways(double lossShare) {
    setFilter(
        (host, bytes) ->
            host.equals("gateway0") && random.nextDouble() < lossShare
                ? List.of()
                : List.of(bytes));
    fixture.runMilliseconds(3000);

    long requestCount = getStreamRequestCount();
    assertTrue(requestCount > 0 && requestCount < 30, "the backoff allowed " + requestCount);
    assertUnharmed();
  }

  /** The queue forwards 900 of 1,000 datagrams a second, so none is lost and no gap is long. */
  @Test
  void fallsBackToStreamWhenDatagramQueueGrows() {
    var queueEmptyTimeNs = new AtomicLong();
    setExtraDelayOfFirstGateway(
        () -> {
          long nowNs = fixture.simulation.getTimeNs();
          return queueEmptyTimeNs.updateAndGet(timeNs -> Math.max(timeNs, nowNs) + 1_111_111)
              - nowNs;
        });
    fixture.runMilliseconds(3000);

    assertUnharmed();
  }

  /** Each return to datagrams would stall the market until the stream has repaired the gap. */
  @Test
  void doesNotReturnToSlowerDatagramPath() {
    setExtraDelayOfFirstGateway(() -> 8 * MILLISECOND_NS);
    fixture.runMilliseconds(3000);

    assertEquals(1, getStreamRequestCount());
    assertUnharmed();
  }

  /** A token bucket passes a single test datagram, but not a gateway's frame rate. */
  @Test
  void doesNotReturnToRateLimitedDatagramPath() {
    var policer = new TokenBucket(500, 20, fixture.simulation.getTimeNs());
    setFilter(
        (host, bytes) ->
            !host.equals("gateway0") || policer.tryTakeToken(fixture.simulation.getTimeNs())
                ? List.of(bytes)
                : List.of());
    fixture.runMilliseconds(3000);

    assertEquals(1, getStreamRequestCount());
    assertUnharmed();
  }

  @Test
  void keepsDatagramsAcrossStallsOfTheGateways() {
    for (int round = 0; round < 50; round++) {
      fixture.gateways.forEach(gateway -> gateway.network.setPaused(true));
      fixture.runMilliseconds(4);
      fixture.gateways.forEach(gateway -> gateway.network.setPaused(false));
      fixture.runMilliseconds(30);
    }
    fixture.runMilliseconds(100);

    assertEquals(1, measureDatagramShare(), 0);
    assertUnharmed();
  }

  @Test
  void probesWithDatagramsAlthoughPeriodicFramesNeedTheStream() {
    fixture.gateways.getFirst().setOrderRate(60_000);
    fixture.runMilliseconds(20);
    var datagramCount = new AtomicLong();
    setFilter(
        (host, bytes) ->
            host.equals("gateway0") && datagramCount.incrementAndGet() % 5 == 0
                ? List.of()
                : List.of(bytes));
    fixture.runMilliseconds(300);

    assertEquals(300, (double) datagramCount.get(), 10);
    assertUnharmed();
  }

  @Test
  void toleratesReorderingAndSwitchesOfChannel() {
    SimulatedGateway gateway = fixture.gateways.getFirst();
    fixture.simulation.setDelay("gateway0", "ingress0", 50_000, 1_200_000);
    for (int round = 0; round < 60; round++) {
      for (int count = random.nextInt(80); count > 0; count--) {
        gateway.doWork();
        gateway.submitOrder(0);
      }
      fixture.runMilliseconds(random.nextInt(40));
    }
    assertUnharmed();
  }

  @Test
  void ignoresRepeatedReplayedTruncatedAndForgedDatagrams() {
    List<byte[]> earlier = new ArrayList<>();
    setFilter(
        (_, bytes) -> {
          earlier.add(bytes);
          byte[] forged = bytes.clone();
          forged[random.nextInt(random.nextBoolean() ? 16 : forged.length)] ^=
              (byte) (1 + random.nextInt(255));
          byte[] resized =
              Arrays.copyOf(bytes, random.nextInt(random.nextBoolean() ? bytes.length : 2000));
          return List.of(
              forged, resized, bytes, bytes, earlier.get(random.nextInt(earlier.size())));
        });
    fixture.runMilliseconds(300);

    assertEquals(1, measureDatagramShare(), 0);
    assertEquals(0, getStreamRequestCount());
    assertUnharmed();
  }

  @Test
  void refusesNothingWhenItsOwnStallOverflowsTheSocket() {
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(100);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(200);

    assertEquals(10, getStreamRequestCount());
    fixture.gateways.forEach(gateway -> gateway.maxLatencyNs = 0);
    assertUnharmed();
  }

  /** The stream carries about 0.5 of the 0.8 MB/s, so datagrams would overtake its frames. */
  @Test
  void wastesNoCapacityOfCongestedStream() {
    fixture.simulation.setSocketBufferLength(2048);
    fixture.simulation.setDelay("gateway0", "ingress0", 4 * MILLISECOND_NS, 0);
    fixture.gateways.getFirst().setOrderRate(20_000);
    setFilter((host, bytes) -> host.equals("gateway0") ? List.of() : List.of(bytes));
    fixture.runMilliseconds(30);
    Set<Integer> lengths = new HashSet<>();
    setFilter(
        (host, bytes) -> {
          if (host.equals("gateway0")) {
            lengths.add(bytes.length - DatagramCipher.OVERHEAD_LENGTH);
          }
          return List.of(bytes);
        });
    fixture.runMilliseconds(800);

    assertEquals(Set.of(0, DatagramCipher.SAMPLE_LENGTH), lengths);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    int outcomeCount = gateway.refusals.size() + gateway.sequencesByGatewaySequence.size();
    assertTrue(outcomeCount > 10_000, "resent orders left room for " + outcomeCount);
    fixture.drainAndVerify();
  }

  private void setFilter(BiFunction<String, byte[], List<byte[]>> filter) {
    fixture.workerNetworks[0].getDatagrams().setFilter(filter);
  }

  private void setExtraDelayOfFirstGateway(LongSupplier delayNs) {
    fixture
        .workerNetworks[0]
        .getDatagrams()
        .setExtraDelayNs(host -> host.equals("gateway0") ? delayNs.getAsLong() : 0);
  }

  private long getStreamRequestCount() {
    return fixture.workers[0].getStatus().streamRequestCount();
  }

  private double measureDatagramShare() {
    IngressStatus before = fixture.workers[0].getStatus();
    fixture.runMilliseconds(200);
    IngressStatus after = fixture.workers[0].getStatus();
    return (double) (after.datagramCount() - before.datagramCount())
        / (after.frameCount() - before.frameCount());
  }

  private void assertUnharmed() {
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    for (SimulatedGateway gateway : fixture.gateways) {
      assertEquals(1, gateway.stateChanges.size());
      assertEquals(List.of(), gateway.clockNotices);
      assertTrue(gateway.maxLatencyNs < 10 * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
    }
    List<Committed> feed = fixture.leader.readFeed();
    for (int index = 1; index < feed.size(); index++) {
      Committed previous = feed.get(index - 1);
      assertTrue(
          feed.get(index).correctedTimeNs() + previous.declaredBoundNs()
              >= previous.correctedTimeNs());
    }
  }
}
