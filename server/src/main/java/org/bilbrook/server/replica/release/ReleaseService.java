package org.bilbrook.server.replica.release;

import java.util.List;
import java.util.function.LongSupplier;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.replica.outcome.OutcomeQueryChannel;
import org.bilbrook.server.replica.outcome.OutcomeQueryServer;
import org.bilbrook.transport.IdlePolicy;

/** Starts a replica's release thread and its fetch thread. */
public final class ReleaseService {
  private ReleaseService() {}

  /** Returns the distributor for the sequencer's thread. */
  public static BatchDistributor start(
      NodeContext context, ReplicatedLog log, OutcomeQueryChannel outcomeQueries) {
    TreeNode releaseNode = TreeNode.create(context);
    var distributor = new QueuedBatchDistributor(releaseNode, log::reportObservedCommit);
    var archive = new BatchArchive(log.openReader());
    context.closeOnShutdown(archive);
    TreeNode fetchNode = TreeNode.create(context);
    FetchServer fetchServer =
        distributor.createFetchAgent(fetchNode, archive, () -> log.getStatus().term());
    LogReader outcomeReader = log.openReader();
    context.closeOnShutdown(outcomeReader);
    // A query names the public epoch. A log with a derived epoch has a separate one.
    LongSupplier publicEpoch = () -> log.isEpochDerived() ? distributor.getEpoch() : log.getEpoch();
    fetchServer.setSharedTask(
        new OutcomeQueryServer(
            outcomeQueries, outcomeReader, publicEpoch, fetchNode::getMonotonicTimeNs));
    context.startEventLoop("fetch", fetchNode.network(), IdlePolicy.BLOCKING, List.of(fetchServer));
    context.startEventLoop(
        "release",
        releaseNode.network(),
        IdlePolicy.LOW_LATENCY,
        List.of(distributor.createReleaseAgent()));

    context.getPeerTable().addConnectionCheck(distributor::hasSubscriber);
    context.addStatus("release", distributor::getStatus);
    NodeMetrics metrics = context.getMetrics();
    metrics.addCounter(
        "release_tree_changes",
        "Times that this replica has moved or returned the children of a forwarding edge",
        distributor::getTreeChangeCount);
    metrics.addGauge(
        "release_batch_number",
        "Release position as of this replica's last leadership",
        distributor::getReleasedBatchNumber);
    metrics.addGauge(
        "release_min_batch_interval_seconds",
        "Shortest batch interval that the relay tree sustains",
        () -> distributor.getMinBatchIntervalNs() / 1e9);
    metrics.addGauge(
        "release_key_delay_seconds",
        "Tail of the time from commit until a key is at the edge relays",
        () -> distributor.getStatus().timing().keyDelayNs() / 1e9);
    metrics.addGauge(
        "release_send_window_seconds",
        "Time that the busiest relay worker needs to send one key to its participants",
        () -> distributor.getStatus().timing().sendWindowNs() / 1e9);
    metrics.addGauge(
        "release_excluded_relays",
        "Slow edge relays whose participants are told to move",
        () -> distributor.getStatus().excludedRelays().size());
    return distributor;
  }
}
