package org.bilbrook.server.replica;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.bilbrook.core.health.NodeReport;
import org.jspecify.annotations.Nullable;

/** Figures that the sequencer's thread writes and the admin threads read. */
final class SequencerCounters {
  final StageTimer stages = new StageTimer();
  final AtomicLong committedSequence = new AtomicLong();
  final AtomicLong evictionCount = new AtomicLong();
  final AtomicLong suspicionCount = new AtomicLong();
  volatile List<NodeReport> ingressReports = List.of();
  final AtomicLong leadershipCount = new AtomicLong();
  final AtomicLong modelCount = new AtomicLong();

  final AtomicReference<@Nullable HaltCause> haltCause = new AtomicReference<>();
  final AtomicReference<@Nullable RestorePoint> restorePoint = new AtomicReference<>();

  @Nullable Long getKeptSequence() {
    RestorePoint point = restorePoint.get();
    return point == null ? null : point.keptSequence();
  }
}
