package org.bilbrook.server.replica.metrics;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.server.replica.state.HaltCause;
import org.bilbrook.server.replica.state.RestorePoint;
import org.jspecify.annotations.Nullable;

/** Figures that the sequencer's thread writes and the admin threads read. */
public final class SequencerCounters {
  public final StageTimer stages = new StageTimer();
  public final SlowestBatches slowestBatches = new SlowestBatches();
  public final AtomicLong committedSequence = new AtomicLong();
  public final AtomicLong evictionCount = new AtomicLong();
  public final AtomicLong suspicionCount = new AtomicLong();
  public volatile List<NodeReport> ingressReports = List.of();
  public volatile List<PublisherStatus> publishers = List.of();
  public final AtomicLong leadershipCount = new AtomicLong();
  public final AtomicLong modelCount = new AtomicLong();

  public final AtomicReference<@Nullable HaltCause> haltCause = new AtomicReference<>();
  public final AtomicReference<@Nullable RestorePoint> restorePoint = new AtomicReference<>();

  public @Nullable Long getKeptSequence() {
    RestorePoint point = restorePoint.get();
    return point == null ? null : point.keptSequence();
  }
}
