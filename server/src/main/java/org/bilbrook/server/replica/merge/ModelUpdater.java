package org.bilbrook.server.replica.merge;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockHistory;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.ordering.ModelBuilder;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a model ready for the sequencer's thread, computing one at a time on an executor. A leader
 * builds models from clock summaries. A follower prepares the logged model, so that little or no
 * computation remains when it takes over.
 */
public final class ModelUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(ModelUpdater.class);
  private static final long URGENT_INTERVAL_NS = 20_000_000;
  private static final long FOLLOWER_INTERVAL_NS = 1_000_000_000;

  /** Preparing a larger model would stall the sequencer's thread, so it is built again instead. */
  private static final int MAX_ADOPTED_ENTRY_COUNT = 700;

  private static final long SESSION_CHECK_INTERVAL_NS = 1_000_000_000;

  /** A gateway that is not degraded leaves the model after this many checks without a summary. */
  private static final int DEPARTURE_CHECK_COUNT = 10;

  private final Executor executor;
  private final long intervalNs;
  private final ModelBuilder builder = new ModelBuilder();
  private final @Nullable ClockSummary[] summaries = new ClockSummary[Limits.MAX_GATEWAY_COUNT];

  /** The last summaries received, which are ahead of {@link #summaries} during a backlog. */
  private final @Nullable ClockSummary[] latestSummaries =
      new ClockSummary[Limits.MAX_GATEWAY_COUNT];

  /** The summaries that have revised the model since the pending computation started. */
  private final Map<Integer, ClockSummary> revisionsByGateway = new HashMap<>();

  private final int[] absenceCountsByGateway = new int[Limits.MAX_GATEWAY_COUNT];
  private final Set<Integer> departedIds = new HashSet<>();
  private long lastSessionCheckNs = Long.MIN_VALUE / 2;
  private SummarySchedule schedule = new SummarySchedule();
  private PublishableModel model = new PublishableModel(PreparedModel.createInitial());
  private IntFunction<ClockHistory> historyLookup = _ -> ClockHistory.NONE;
  private byte[] followedModel = new byte[0];
  private @Nullable CompletableFuture<PublishableModel> computation;
  private long lastResultNs = Long.MIN_VALUE / 2;
  private boolean hasNewSummary;
  private boolean hasStatusChange;

  public ModelUpdater(Executor executor, long intervalNs) {
    this.executor = executor;
    this.intervalNs = intervalNs;
  }

  /** Sets the source of the logged histories, by gateway identifier. */
  public void setHistoryLookup(IntFunction<ClockHistory> newHistoryLookup) {
    historyLookup = newHistoryLookup;
  }

  public void onLeadershipGained() {
    Arrays.fill(absenceCountsByGateway, 0);
    departedIds.clear();
    Arrays.fill(summaries, null);
    Arrays.fill(latestSummaries, null);
    revisionsByGateway.clear();
    schedule = new SummarySchedule();
  }

  /**
   * Makes {@code loggedModel} the current model, on the calling thread, and discards the pending
   * computation. The prepared model lags the log after a replay. Call it before a leadership
   * starts.
   *
   * @param loggedModel the committed model, or an empty array
   */
  public void adoptLoggedModel(byte[] loggedModel) {
    computation = null;
    followedModel = loggedModel;
    if (loggedModel.length > 0 && !Arrays.equals(loggedModel, model.encoded())) {
      Model decoded = Model.decode(new UnsafeBuffer(loggedModel), 0, loggedModel.length);
      if (decoded.getEntries().size() > MAX_ADOPTED_ENTRY_COUNT) {
        decoded = ModelBuilder.retainDegradedEntries(decoded, MAX_ADOPTED_ENTRY_COUNT);
      }
      model = new PublishableModel(model.prepared().prepareNext(decoded));
    }
  }

  /**
   * Takes a summary. A model is built too slowly for a summary that raises a penalty, or that
   * concerns a flag in a backlog. Such a summary takes effect in {@link #applyDueSummaries}.
   *
   * @param timeNs the market time from which the summary holds
   * @param isBacklogged whether the horizon is far behind market time
   */
  public void onSummary(ClockSummary summary, long timeNs, boolean isBacklogged) {
    int gatewayId = summary.gatewayId();
    ClockSummary previous = latestSummaries[gatewayId];
    boolean isPenaltyDue =
        previous == null ? summary.status().isDegraded() : summary.isUrgentAfter(previous);
    latestSummaries[gatewayId] = summary;
    boolean concernsFlag =
        summary.status().isFlagged()
            || model.prepared().getModel().getEntry(gatewayId).getFlags() != 0;
    if (schedule.hasSummary(gatewayId) || isPenaltyDue || (isBacklogged && concernsFlag)) {
      schedule.addSummary(summary, timeNs);
    } else {
      storeSummary(summary);
    }
  }

  /**
   * Puts the flags and penalties that hold at {@code openTimeNs} into the model.
   *
   * @return the market time up to which orders may be sequenced before the next call
   */
  public long applyDueSummaries(long openTimeNs) {
    if (schedule.getDueTimeNs() <= openTimeNs) {
      Collection<ClockSummary> dueSummaries = schedule.releaseSummaries(openTimeNs);
      for (ClockSummary summary : dueSummaries) {
        storeSummary(summary);
        revisionsByGateway.put(summary.gatewayId(), summary);
      }
      revisePenalties(dueSummaries);
    }
    return schedule.getDueTimeNs();
  }

  public PublishableModel getModel() {
    return model;
  }

  /**
   * Returns a gateway's last summary. Without one from this leadership, it returns one with the
   * logged history and the flag that the model has, or an empty array.
   */
  public byte[] getEncodedSummary(int gatewayId) {
    return Optional.ofNullable(latestSummaries[gatewayId])
        .or(() -> recoverSummary(gatewayId))
        .map(ClockSummary::encode)
        .orElse(new byte[0]);
  }

  /**
   * Collects a finished computation and starts the next one that is due.
   *
   * @param loggedModel the committed model, or an empty array
   */
  public void updateModel(long nowNs, boolean isLeader, byte[] loggedModel) {
    if (isLeader && nowNs - lastSessionCheckNs >= SESSION_CHECK_INTERVAL_NS) {
      lastSessionCheckNs = nowNs;
      findDepartedGateways();
    }
    if (computation != null) {
      collectResult(computation, nowNs);
    } else if (!isLeader) {
      if (nowNs - lastResultNs >= FOLLOWER_INTERVAL_NS) {
        prepareLoggedModel(loggedModel);
      }
    } else if (hasNewSummary
        && nowNs - lastResultNs >= (hasStatusChange ? URGENT_INTERVAL_NS : intervalNs)) {
      buildModel();
    }
  }

  private Optional<ClockSummary> recoverSummary(int gatewayId) {
    Optional<ClockSummary> flagged =
        ModelBuilder.recoverSummary(model.prepared().getModel(), gatewayId);
    ClockHistory history = historyLookup.apply(gatewayId);
    return history.equals(ClockHistory.NONE)
        ? flagged
        : Optional.of(
            flagged.orElseGet(() -> ClockSummary.createCold(gatewayId)).replaceHistory(history));
  }

  private void findDepartedGateways() {
    Model current = model.prepared().getModel();
    for (int gatewayId : current.getEntries().keySet()) {
      if (!ModelBuilder.isDegraded(current, gatewayId)
          && ++absenceCountsByGateway[gatewayId] >= DEPARTURE_CHECK_COUNT) {
        summaries[gatewayId] = null;
        departedIds.add(gatewayId);
        hasNewSummary = true;
      }
    }
  }

  private void storeSummary(ClockSummary summary) {
    absenceCountsByGateway[summary.gatewayId()] = 0;
    departedIds.remove(summary.gatewayId());
    ClockSummary previous = summaries[summary.gatewayId()];
    hasStatusChange |=
        previous == null ? summary.status().isDegraded() : previous.status() != summary.status();
    hasNewSummary = true;
    summaries[summary.gatewayId()] = summary;
  }

  private void revisePenalties(Collection<ClockSummary> changedSummaries) {
    PreparedModel revised = ModelBuilder.revisePenalties(model.prepared(), changedSummaries);
    if (!revised.equals(model.prepared())) {
      model = new PublishableModel(revised);
    }
  }

  private void prepareLoggedModel(byte[] loggedModel) {
    revisionsByGateway.clear();
    if (Arrays.equals(loggedModel, followedModel) || loggedModel.length == 0) {
      return;
    }
    followedModel = loggedModel;
    PreparedModel previous = model.prepared();
    computation = CompletableFuture.supplyAsync(() -> decodeModel(loggedModel, previous), executor);
  }

  private static PublishableModel decodeModel(byte[] encoded, PreparedModel previous) {
    Model decoded = Model.decode(new UnsafeBuffer(encoded), 0, encoded.length);
    return new PublishableModel(previous.prepareNext(decoded), encoded);
  }

  private void buildModel() {
    hasNewSummary = false;
    hasStatusChange = false;
    revisionsByGateway.clear();
    @Nullable ClockSummary[] copy = summaries.clone();
    Set<Integer> removedIds = Set.copyOf(departedIds);
    departedIds.clear();
    PublishableModel current = model;
    computation =
        CompletableFuture.supplyAsync(
            () -> {
              List<ClockSummary> latest = Arrays.stream(copy).filter(Objects::nonNull).toList();
              return builder
                  .buildModel(current.prepared(), latest, removedIds)
                  .map(PublishableModel::new)
                  .orElse(current);
            },
            executor);
  }

  private void collectResult(CompletableFuture<PublishableModel> future, long nowNs) {
    if (!future.isDone()) {
      return;
    }
    computation = null;
    lastResultNs = nowNs;
    if (future.isCompletedExceptionally()) {
      // The model in force keeps every promise, so trading continues under it.
      LOG.error("Keeping the current clock model: its successor failed", future.exceptionNow());
      return;
    }
    model = future.resultNow();
    revisePenalties(revisionsByGateway.values());
  }
}
