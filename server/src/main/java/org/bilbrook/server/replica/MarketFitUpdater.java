package org.bilbrook.server.replica;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.core.clock.MarketSlewTracker;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the {@link MarketFit} of one leadership on the model executor, one at a time. */
final class MarketFitUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(MarketFitUpdater.class);

  /** Every connected gateway has sent a summary within this time. */
  private static final long SUMMARY_PERIOD_NS = 600_000_000;

  /** Market time slews by up to 60 us in this time, which the fit's uncertainty covers. */
  private static final long MAX_SUMMARY_AGE_NS = 3_000_000_000L;

  /** A fit, and the result of the {@link MarketSlewTracker}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Update(byte[] encodedFit, OptionalLong marketSlewNs) {}

  private record ReceivedSummary(ClockSummary summary, long timeNs) {}

  private final Sequencer.Services services;
  private final ReplicatedState state;
  private final Int2ObjectHashMap<ReceivedSummary> summariesByGateway = new Int2ObjectHashMap<>();
  private final MarketSlewTracker slewTracker = new MarketSlewTracker();
  private @Nullable CompletableFuture<Update> computation;
  private long dueTimeNs;

  MarketFitUpdater(Sequencer.Services services, ReplicatedState state) {
    this.state = state;
    this.services = services;
  }

  /** Ignores a summary whose {@code marketTimeNs} is too old, as in the backlog of an outage. */
  void addSummary(ClockSummary summary, long marketTimeNs) {
    if (marketTimeNs < services.marketClock().getTimeNs() - MAX_SUMMARY_AGE_NS) {
      return;
    }
    long nowNs = services.monotonicClock().nanoTime();
    if (summariesByGateway.isEmpty()) {
      dueTimeNs = nowNs + SUMMARY_PERIOD_NS;
    }
    summariesByGateway.put(summary.gatewayId(), new ReceivedSummary(summary, nowNs));
  }

  /** Starts a computation that is due, and returns the result of one that has finished. */
  @Nullable Update pollFit(long nowNs) {
    CompletableFuture<Update> pending = computation;
    if (pending == null && !summariesByGateway.isEmpty() && nowNs - dueTimeNs >= 0) {
      startComputation(nowNs);
    }
    if (pending == null || !pending.isDone()) {
      return null;
    }
    computation = null;
    dueTimeNs = nowNs + SUMMARY_PERIOD_NS;
    if (pending.isCompletedExceptionally()) {
      LOG.error("Keeping the current market fit: its successor failed", pending.exceptionNow());
      return null;
    }
    return pending.resultNow();
  }

  private void startComputation(long nowNs) {
    // A gateway that has logged off must not keep its vote.
    summariesByGateway.values().removeIf(each -> nowNs - each.timeNs() > 3 * SUMMARY_PERIOD_NS);
    List<ClockSummary> summaries =
        summariesByGateway.values().stream().map(ReceivedSummary::summary).toList();
    long utcOffsetNs = services.marketClock().getUtcOffsetNs();
    Document registry = state.getDocument();
    if (!summaries.isEmpty()) {
      computation =
          CompletableFuture.supplyAsync(
              () -> {
                MarketFit fit =
                    MarketFit.fitMarket(
                        summaries,
                        utcOffsetNs,
                        RegistryCodec.decodeRegistry(registry).findReferenceIds());
                return new Update(fit.encode(), slewTracker.measureSlewNs(summaries));
              },
              services.modelExecutor());
    }
  }
}
