package org.bilbrook.client.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.bilbrook.core.clock.Probe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeSamplerTest {
  private final ManualHost host = new ManualHost();
  private final ProbeSampler sampler =
      new ProbeSampler(new SystemClockSource(host.clocks, 7_000), host.clocks.monotonicClock());

  @Test
  void echoesServiceTimeWithHeldTimeUntilCleared() {
    sampler.recordServiceTime(42, host.monotonicNs);
    host.monotonicNs += 900;

    Probe probe = sampler.sampleProbe();
    assertEquals(42, probe.getEchoNs());
    assertEquals(900, probe.getHeldNs());
    assertEquals(7_000, probe.getReportedBoundNs());

    sampler.clearEcho();
    assertEquals(Probe.NO_ECHO, sampler.sampleProbe().getEchoNs());
  }

  @Test
  void shortensHeldTimeByShortestRecentSendDelay() {
    for (long delayNs : new long[] {10, 30, 500}) {
      host.monotonicNs += 20_000_000;
      sampler.sampleProbe();
      sampler.recordSendDelay(delayNs);
    }
    sampler.recordServiceTime(42, host.monotonicNs);
    assertEquals(0, sampler.sampleProbe().getHeldNs());

    host.monotonicNs += 600;

    assertEquals(570, sampler.sampleProbe().getHeldNs());
  }

  @Test
  void sendsNoRawTimeWithoutRawClock() {
    assertEquals(Probe.NO_RAW_TIME, sampler.sampleProbe().getRawMonotonicNs());
  }

  /** The echo is recorded 1 µs after its receipt. The raw clock has then run for 0.9 to 1.1 µs. */
  @ParameterizedTest
  @CsvSource({"9, 8999100", "10, 10000000", "11, 10999900"})
  void measuresHeldTimeOnRawClockWithoutOverstatingIt(int rawRateTenths, long expectedHeldNs) {
    var rawSampler =
        new ProbeSampler(
            new SystemClockSource(host.clocks, 1),
            host.clocks.monotonicClock(),
            () -> host.monotonicNs * rawRateTenths / 10);
    rawSampler.recordServiceTime(41, host.monotonicNs);
    host.monotonicNs += 5_000_000;
    rawSampler.recordServiceTime(42, host.monotonicNs - 1_000);
    host.monotonicNs += 10_000_000 - 1_000;

    Probe probe = rawSampler.sampleProbe();

    assertEquals(expectedHeldNs, probe.getHeldNs());
    assertEquals(host.monotonicNs, probe.getMonotonicNs());
    assertEquals(host.monotonicNs * rawRateTenths / 10, probe.getRawMonotonicNs());
  }

  @Test
  void stallBetweenReadsIsNeitherJitterNorStep() {
    host.stallNs = 3_000_000;
    Probe probe = sampler.sampleProbe();
    assertEquals(host.offsetNs, probe.getReadingNs() - probe.getMonotonicNs());

    SystemClockSource source = new SystemClockSource(host.clocks, 1);
    host.stallNs = 3_000_000;
    assertEquals(0, source.getStepCount());
  }

  @Test
  void signalsEachStepOnce() {
    host.offsetNs -= 500_000;
    assertEquals(1, sampler.sampleProbe().getStepCount());
    assertEquals(1, sampler.sampleProbe().getStepCount());
    host.offsetNs += 37_000_000_000L;
    assertEquals(2, sampler.sampleProbe().getStepCount());
  }

  @Test
  void reportsLargestBoundSincePreviousProbe() throws IOException {
    Queue<Long> boundsNs = new ArrayDeque<>(List.of(90_000L, 10_000L));
    try (DaemonClockSource source =
        new DaemonClockSource(
            host.clocks, nowNs -> new BoundReport(boundsNs.remove(), 0, nowNs, nowNs + 1))) {
      ProbeSampler daemonSampler = new ProbeSampler(source, host.clocks.monotonicClock());
      assertEquals(90_000, daemonSampler.sampleProbe().getReportedBoundNs());
      source.refreshReport();
      assertEquals(90_000, daemonSampler.sampleProbe().getReportedBoundNs());
      assertEquals(10_000, daemonSampler.sampleProbe().getReportedBoundNs());
    }
  }

  @Test
  void ordersWithoutBoundAreUnobservedOnlyIfStepFollowsProbe() {
    var unbounded =
        new ProbeSampler(
            new SystemClockSource(host.clocks, Probe.NO_BOUND), host.clocks.monotonicClock());
    host.offsetNs += 3_000_000;
    Probe probe = unbounded.sampleProbe();
    unbounded.coverOrders(true);
    assertEquals(Probe.NO_BOUND, probe.getReportedBoundNs());

    probe = unbounded.sampleProbe();
    host.offsetNs += 3_000_000;
    unbounded.coverOrders(true);
    assertEquals(ProbeSampler.UNOBSERVED_BOUND_NS, probe.getReportedBoundNs());

    probe = unbounded.sampleProbe();
    unbounded.coverOrders(true);
    assertEquals(Probe.NO_BOUND, probe.getReportedBoundNs());
  }

  @Test
  void rejectsFixedBoundOfZero() {
    assertThrows(
        IllegalArgumentException.class,
        () -> SystemClockSource.createWithFixedBound(Duration.ZERO));
  }

  @Test
  void countsStepThatOnlyAnOrderStampObserves() {
    SystemClockSource source = new SystemClockSource(host.clocks, 1);

    host.offsetNs += 2_500_000;
    source.getTimeNs();
    host.offsetNs -= 2_500_000;

    assertEquals(2, source.getStepCount());
  }
}
