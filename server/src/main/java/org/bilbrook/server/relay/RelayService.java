package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;

/** Starts a relay: its workers, their replay threads and the writer of its delivery record. */
public final class RelayService {
  private RelayService() {}

  /** Starts all threads, and registers the relay's status, metrics and readiness. */
  public static void start(NodeContext context) {
    int workerCount = context.getNode().threadCount();
    List<DeliveryRecorder> recorders = new ArrayList<>();
    for (int i = 0; i < 2 * workerCount; i++) {
      recorders.add(new DeliveryRecorder());
    }
    startRecordWriter(
        context, context.getSettings(ReleaseSettings.DEFAULTS).deliveryRecordBytes(), recorders);
    var watermark = new ReleasedWatermark();
    List<RelayWorker> workers = new ArrayList<>();
    for (int i = 0; i < workerCount; i++) {
      startReplay(context, i, watermark, recorders.get(workerCount + i));
      TreeNode node = TreeNode.create(context);
      var worker = new RelayWorker(node, i, context.getFirmRegistry(), watermark, recorders.get(i));
      context.startEventLoop("relay-" + i, node.network(), IdlePolicy.LOW_LATENCY, List.of(worker));
      addMetrics(context.getMetrics(), worker, "worker", String.valueOf(i));
      context.addReadinessCheck(
          "relay worker " + i + " follows a leader",
          () -> worker.getStatus().term() > 0 && watermark.isCurrent(node.getMonotonicTimeNs()));
      workers.add(worker);
    }
    context.addStatus("relay", () -> workers.stream().map(RelayWorker::getStatus).toList());
  }

  private static void startReplay(
      NodeContext context,
      int workerIndex,
      ReleasedWatermark watermark,
      DeliveryRecorder recorder) {
    TreeNode node = TreeNode.create(context);
    var replay =
        new RelayReplayAgent(node, workerIndex, context.getFirmRegistry(), watermark, recorder);
    context.startEventLoop(
        "replay-" + workerIndex, node.network(), IdlePolicy.BLOCKING, List.of(replay));
    context
        .getMetrics()
        .addCounter(
            "relay_replayed_batches",
            "Batches replayed to firms",
            replay::getReplayedBatchCount,
            "worker",
            String.valueOf(workerIndex));
  }

  private static void startRecordWriter(
      NodeContext context, long maxLength, List<DeliveryRecorder> recorders) {
    Network network = context.createNetwork();
    var writer =
        new DeliveryRecordWriter(
            DeliveryRecordReader.getDirectory(context.getNode().dataDirectory()),
            maxLength,
            recorders,
            network.getClock());
    context.startEventLoop(writer.roleName(), network, IdlePolicy.BLOCKING, List.of(writer));
    context
        .getMetrics()
        .addCounter(
            "relay_dropped_record_entries",
            "Entries of the delivery record that were lost to a slow disk",
            () -> recorders.stream().mapToLong(DeliveryRecorder::getDroppedCount).sum());
  }

  private static void addMetrics(NodeMetrics metrics, RelayWorker worker, String... labels) {
    metrics.addGauge(
        "relay_participants",
        "Feeds that are logged on",
        () -> worker.getStatus().participantCount(),
        labels);
    metrics.addGauge(
        "relay_late_participants",
        "Feeds that are replaying, silent or beyond the spread target",
        () -> worker.getStatus().lateParticipants().size(),
        labels);
    metrics.addGauge(
        "relay_released_batch_number",
        "Released watermark",
        () -> worker.getStatus().releasedBatchNumber(),
        labels);
    metrics.addCounter(
        "relay_deliveries",
        "Keys sent to participants",
        () -> worker.getStatus().deliveryCount(),
        labels);
    metrics.addCounter(
        "relay_late_deliveries",
        "Keys that the relay marked late",
        () -> worker.getStatus().lateDeliveryCount(),
        labels);
    metrics.addCounter(
        "relay_missed_releases",
        "Batches that were not ready at their release time",
        () -> worker.getStatus().missedReleaseCount(),
        labels);
  }
}
