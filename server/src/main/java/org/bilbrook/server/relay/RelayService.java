package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;

/** Starts a relay: its threads, the writer of its delivery record, and its monitoring. */
public final class RelayService {
  /** A larger spool would exceed the direct memory limit. */
  private static final long MAX_DIRECT_SPOOL_BYTES = 256 << 20;

  private RelayService() {}

  /** Starts all threads, and registers the relay's status, metrics and readiness. */
  public static void start(NodeContext context) {
    SessionTagCipher.warmUp();
    ReleaseSettings settings = context.getSettings(ReleaseSettings.DEFAULTS);
    IntFunction<ByteBuffer> allocator =
        settings.spoolBytes() <= MAX_DIRECT_SPOOL_BYTES
            ? ByteBuffer::allocateDirect
            : SpoolAllocator::allocateChunk;
    // Threads stop in reverse order, so the writer starts first to get the workers' last entries.
    List<DeliveryRecorder> recorders = new CopyOnWriteArrayList<>();
    startRecordWriter(context, settings.deliveryRecordBytes(), recorders);
    Relay relay =
        Relay.start(
            () -> TreeNode.create(context),
            context.getFirmRegistry(),
            allocator,
            context::isWarmingUp,
            context::startEventLoop);
    List<RelayWorker> workers = relay.workers();
    workers.forEach(worker -> recorders.add(worker.getContext().recorder));
    for (int index = 0; index < workers.size(); index++) {
      addGauges(context.getMetrics(), workers.get(index), "worker", String.valueOf(index));
      addCounters(
          context.getMetrics(), workers.get(index).getContext(), "worker", String.valueOf(index));
    }
    context
        .getMetrics()
        .addGauge(
            "relay_slow_parent",
            "1 while one parent's stripes trail the others', so that the parity is used up",
            () -> relay.tree().getStatus().slowParent().isEmpty() ? 0 : 1);
    context
        .getMetrics()
        .addGauge(
            "relay_degraded",
            "1 while this relay tells its participants to move",
            () -> relay.tree().getStatus().isDegraded() ? 1 : 0);
    context.addReadinessCheck(
        "relay follows a leader",
        () ->
            relay.tree().getStatus().hasLeader()
                && workers.stream()
                    .allMatch(
                        worker ->
                            worker.getStatus().releasedBatchNumber()
                                != FeedCodec.UNKNOWN_BATCH_NUMBER));
    context.addStatus("tree", relay.tree()::getStatus);
    context.addStatus("relay", () -> workers.stream().map(RelayWorker::getStatus).toList());
  }

  private static void startRecordWriter(
      NodeContext context, long maxLength, List<DeliveryRecorder> recorders) {
    Network network = context.createNetwork();
    var writer =
        new DeliveryRecordWriter(
            DeliveryRecordReader.getDirectory(context.getNode().dataDirectory()),
            maxLength,
            recorders,
            context.getFirmRegistry(),
            network.getClock());
    context.startEventLoop(writer.roleName(), network, IdlePolicy.BLOCKING, List.of(writer));
    context.addReadinessCheck(
        "the delivery record is stored in data_directory", () -> !writer.isFailing());
    context
        .getMetrics()
        .addCounter(
            "relay_dropped_record_entries",
            "Entries of the delivery record that were lost to a slow or failing disk",
            writer::getLostCount);
  }

  private static void addGauges(NodeMetrics metrics, RelayWorker worker, String... labels) {
    metrics.addGauge(
        "relay_participants",
        "Feeds that are logged on",
        () -> worker.getStatus().participantCount(),
        labels);
    metrics.addGauge(
        "relay_participant_capacity",
        "Feeds that the worker admits at the present rate",
        () -> worker.getStatus().participantCapacity(),
        labels);
    metrics.addGauge(
        "relay_late_participants",
        "Feeds that are catching up, silent or beyond the spread target",
        () -> countParticipants(worker, ParticipantStatus::isLate),
        labels);
    metrics.addGauge(
        "relay_lagging_publishers",
        "Publishers' feeds that are replaying, silent or over a second behind",
        () -> countParticipants(worker, ParticipantStatus::isLaggingPublisher),
        labels);
    metrics.addGauge(
        "relay_path_outliers",
        "Feeds whose measured delay is far above the median of their firm's zone",
        () -> countParticipants(worker, ParticipantStatus::isPathOutlier),
        labels);
    metrics.addGauge(
        "relay_released_batch_number",
        "Release position",
        () -> worker.getStatus().releasedBatchNumber(),
        labels);
  }

  private static void addCounters(NodeMetrics metrics, WorkerContext worker, String... labels) {
    metrics.addHistogram(
        "relay_spread_seconds",
        "Time from a release time to the last key that the worker sent",
        worker.spread,
        labels);
    metrics.addCounter(
        "relay_deliveries", "Keys sent to participants", worker.deliveryCount::get, labels);
    metrics.addCounter(
        "relay_late_deliveries",
        "Keys that the relay marked late",
        worker.lateDeliveryCount::get,
        labels);
    metrics.addCounter(
        "relay_replayed_batches",
        "Keys sent after their send window",
        worker.replayedBatchCount::get,
        labels);
    metrics.addCounter(
        "relay_missed_releases",
        "Batches that were not ready within the spread target",
        worker.missedReleaseCount::get,
        labels);
    metrics.addCounter(
        "relay_lost_participants",
        "Feeds that have ended",
        worker.lostParticipantCount::get,
        labels);
    metrics.addCounter(
        "relay_disconnects", "Feeds that the relay has ended", worker.disconnectCount::get, labels);
    metrics.addCounter(
        "relay_refused_participants",
        "Logons refused for lack of capacity",
        worker.refusedParticipantCount::get,
        labels);
  }

  private static double countParticipants(
      RelayWorker worker, Predicate<ParticipantStatus> condition) {
    return worker.getStatus().participants().stream().filter(condition).toList().size();
  }
}
