package org.bilbrook.server.replica.state;

import java.util.List;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.server.node.witness.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * What the restore or forced recovery that started {@code epoch} kept.
 *
 * @param keptSequence up to this number, the log has the same records as every reported history
 * @param baseEpoch the log's last earlier epoch whose feed was open; 0 if it precedes 0.4.0
 */
public record RestorePoint(long epoch, long keptSequence, long baseEpoch) {
  static final RestorePoint NONE = new RestorePoint(0, -1, 0);

  /** Returns the point of the current epoch, also before it is logged, or null if it has none. */
  public static @Nullable RestorePoint findCurrent(ReplicatedState state, ReplicatedLog log) {
    RestorePoint loggedPoint = state.getRestorePoint();
    if (!loggedPoint.equals(NONE) && loggedPoint.epoch == log.getEpoch()) {
      return loggedPoint;
    }
    TradingDecision decision = state.getTradingDecision();
    if (decision.findHaltCause(log) != HaltCause.RESTORE) {
      return null;
    }
    return loggedPoint.isUnconfirmed(decision)
        ? new RestorePoint(log.getEpoch(), loggedPoint.keptSequence, loggedPoint.baseEpoch)
        : new RestorePoint(
            log.getEpoch(), state.getNextSequence() - 1, state.getLineage().getEpoch());
  }

  /**
   * Returns whether the epoch has had no trading decision. Its feed then never opened, so the firms
   * still associate the sequence numbers above this point with lost orders.
   */
  boolean isUnconfirmed(TradingDecision lastDecision) {
    return epoch != NONE.epoch && epoch != lastDecision.epoch();
  }

  /**
   * Returns this point without the records of {@code logLineage} that a history in {@code report}
   * may have numbered differently. Histories from before {@code baseEpoch} do not count, because
   * that epoch's own point has voided them.
   */
  RestorePoint limitToCommonPrefix(Lineage logLineage, List<Lineage> report) {
    List<Long> logEpochs = logLineage.listEpochs();
    int firstIndex = report.stream().map(Lineage::getEpoch).toList().indexOf(baseEpoch);
    long limit = keptSequence;
    for (Lineage seen : report.subList(Math.max(0, firstIndex), report.size())) {
      boolean isLogEpoch = logEpochs.contains(seen.getEpoch());
      if (seen.getEpoch() == epoch
          || (isLogEpoch && seen.getEpoch() != baseEpoch)
          || logLineage.coversLineage(seen)) {
        continue;
      }
      Lineage.Span commonEnd = logLineage.findCommonEnd(seen);
      if (isLogEpoch || hasOwnRecords(seen, commonEnd)) {
        limit = Math.min(limit, commonEnd == null ? 0 : commonEnd.nextSequence() - 1);
      }
    }
    return new RestorePoint(epoch, limit, baseEpoch);
  }

  /**
   * Returns whether an epoch that the log lacks has shown records of its own to the firms. Without
   * a common leadership or record, it belongs to another cluster.
   */
  private static boolean hasOwnRecords(Lineage seen, Lineage.@Nullable Span commonEnd) {
    return commonEnd != null
        && (commonEnd.leadershipId() != Lineage.UNIDENTIFIED_LEADERSHIP_ID
            || commonEnd.nextSequence() > 1)
        && seen.lastSpan().nextSequence() > commonEnd.nextSequence();
  }
}
