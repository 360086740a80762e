package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;

/**
 * One thread's gateways, which submit Poisson orders, exchange their rates and restart at random.
 */
final class GatewayLoop implements Callable<Long> {
  /** One gateway, its mean order rate, and its share of its firm's rate limit or 0. */
  record Source(GatewaySettings settings, double ordersPerSecond, int rateLimit) {}

  private static final int MAX_ORDERS_PER_CYCLE = 256;
  private static final long IDLE_TIMEOUT_NS = 50_000;

  /** Orders that are further behind schedule are skipped instead of sent in one burst. */
  private static final long MAX_SCHEDULE_LAG_NS = 100_000_000;

  private static final long RATE_EXCHANGE_INTERVAL_NS = 500_000_000;

  private final RecordingContext context;
  private final List<Source> sources;
  private final RandomGenerator random;
  private final double[] cumulativeRates;
  private final List<RecordingGateway> gateways = new ArrayList<>();
  private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Payloads.MAX_LENGTH]);
  private long nextOrderNs;
  private long nextRateExchangeNs = System.nanoTime();
  private long nextRestartNs = System.nanoTime();
  private volatile RecordingContext.@Nullable Phase completedPhase;

  GatewayLoop(RecordingContext context, List<Source> sources, RandomGenerator random) {
    this.context = context;
    this.sources = sources;
    this.random = random;
    cumulativeRates = sources.stream().mapToDouble(Source::ordersPerSecond).toArray();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
  }

  /** Returns whether, in {@code phase}, all gateways were logged on with no outstanding order. */
  boolean hasCompleted(RecordingContext.Phase phase) {
    return completedPhase == phase;
  }

  /** Runs until the recording stops, and returns the highest acknowledged sequence number. */
  @Override
  public Long call() throws IOException {
    try (var network = new NioNetwork()) {
      try {
        for (Source source : sources) {
          gateways.add(
              new RecordingGateway(context, source.settings(), source.rateLimit(), network));
        }
        while (context.getPhase() != RecordingContext.Phase.STOPPED) {
          runCycle(network);
        }
      } finally {
        CloseHelper.closeAll(gateways);
      }
    }
    return gateways.stream().mapToLong(RecordingGateway::getLastSequence).max().orElse(0);
  }

  private void runCycle(Network network) throws IOException {
    RecordingContext.Phase phase = context.getPhase();
    int workCount = network.poll();
    long nowNs = System.nanoTime();
    if (phase == RecordingContext.Phase.LOADING) {
      exchangeRatesIfDue(nowNs);
      restartGatewayIfDue(nowNs);
      workCount += submitDueOrders(nowNs);
    } else {
      nextOrderNs = nowNs;
      if (gateways.stream().allMatch(RecordingGateway::isIdle)) {
        completedPhase = phase;
      }
    }
    for (RecordingGateway gateway : gateways) {
      workCount += gateway.doWork(nowNs);
    }
    if (workCount == 0) {
      network.awaitAndPoll(IDLE_TIMEOUT_NS);
    }
  }

  /** Makes a busy gateway light and a light one busy. */
  private void exchangeRatesIfDue(long nowNs) {
    if (nowNs >= nextRateExchangeNs) {
      nextRateExchangeNs = nowNs + RATE_EXCHANGE_INTERVAL_NS;
      int first = drawIndexByRate();
      int second = random.nextInt(gateways.size());
      if (!gateways.get(first).hasFixedRate() && !gateways.get(second).hasFixedRate()) {
        Collections.swap(gateways, first, second);
      }
    }
  }

  /** One restart in five is of the last gateway, which on one thread is the publisher. */
  private void restartGatewayIfDue(long nowNs) throws IOException {
    if (nowNs >= nextRestartNs && context.isInjecting(FaultKind.CLIENT)) {
      nextRestartNs = nowNs + random.nextLong(4_000_000_000L);
      gateways
          .get(random.nextInt(5) == 0 ? gateways.size() - 1 : drawIndexByRate())
          .restartClient(random.nextBoolean());
    }
  }

  private int drawIndexByRate() {
    int index = Arrays.binarySearch(cumulativeRates, random.nextDouble(getTotalRate()));
    return index < 0 ? -index - 1 : index;
  }

  private double getTotalRate() {
    return cumulativeRates[cumulativeRates.length - 1];
  }

  private int submitDueOrders(long nowNs) {
    nextOrderNs = Math.max(nextOrderNs, nowNs - MAX_SCHEDULE_LAG_NS);
    int orderCount = 0;
    for (; nextOrderNs <= nowNs && orderCount < MAX_ORDERS_PER_CYCLE; orderCount++) {
      gateways.get(drawIndexByRate()).submitOrder(scratch);
      nextOrderNs += Math.round(random.nextExponential() * 1e9 / getTotalRate());
    }
    return orderCount;
  }
}
