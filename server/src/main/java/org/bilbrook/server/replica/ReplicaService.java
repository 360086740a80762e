package org.bilbrook.server.replica;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.replica.health.PlacementService;
import org.bilbrook.server.replica.log.LeadershipEndsCommand;
import org.bilbrook.server.replica.log.LogNodeService;
import org.bilbrook.server.replica.metrics.PublisherStatus;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.outcome.OutcomeQueryChannel;
import org.bilbrook.server.replica.release.ReleaseService;
import org.bilbrook.server.replica.state.CommitAuditor;
import org.bilbrook.server.replica.state.HaltCause;
import org.bilbrook.server.replica.state.LeadershipEnds;
import org.bilbrook.server.replica.state.LeadershipEndsFile;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** Starts a replica: its log, its release service and the sequencer's thread. */
public final class ReplicaService {

  private record Status(
      boolean leader,
      long committedSequence,
      @Nullable Long keptSequence,
      boolean halted,
      @Nullable HaltCause haltCause,
      long evictions,
      List<PublisherStatus> publishers) {}

  private ReplicaService() {}

  public static ConfigurationStore start(NodeContext context) {
    Network network = context.createNetwork();
    network.enableReadAhead(startReaderThread(context));
    LogReplica log = LogNodeService.start(context, network::wakeup);
    ExecutorService modelExecutor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("model").daemon().factory());
    context.closeOnShutdown(modelExecutor::shutdownNow);
    context.startWarmUp(ReplicaService::runWarmUps);
    var outcomeQueries = new OutcomeQueryChannel();
    BatchDistributor distributor = ReleaseService.start(context, log, outcomeQueries);
    Sequencer sequencer =
        startSequencer(context, network, log, distributor, outcomeQueries, modelExecutor);
    PlacementService.start(
        context, log, sequencer::isLeader, sequencer::getIngressReports, distributor);
    return sequencer;
  }

  /** Starts the sequencer's event loop on {@code network}, with services that run already. */
  public static Sequencer startSequencer(
      NodeContext context,
      Network network,
      ReplicatedLog log,
      BatchDistributor distributor,
      OutcomeQueryChannel outcomeQueries,
      Executor modelExecutor) {
    var sequencer =
        new Sequencer(
            new Sequencer.Services(
                context.getSettings(SequencerSettings.DEFAULTS),
                log,
                distributor,
                context.getMarketClock(),
                network.getClock(),
                modelExecutor,
                context.createRandom()),
            outcomeQueries,
            context.getTopology());
    listenForSources(context, network, sequencer);
    context.getPeerTable().addConnectionCheck(sequencer::isIngressConnected);
    context.startEventLoop("sequencer", network, IdlePolicy.LOW_LATENCY, List.of(sequencer));
    LeadershipEnds ends = sequencer.getLeadershipEnds();
    var endsFile =
        new LeadershipEndsFile(ends, () -> context.openDisk(context.getNode().dataDirectory()));
    context.scheduleDiskTask(
        "commit-auditor",
        CommitAuditor.CHECK_INTERVAL_NS,
        () -> {
          sequencer.getCommitAuditor().checkPendingCommits();
          endsFile.syncDisk();
        });
    context.addAdminCommand(LeadershipEndsCommand.NAME, new LeadershipEndsCommand(ends));
    registerMonitoring(context, sequencer);
    return sequencer;
  }

  /** Each connection queues at most one task. */
  private static Executor startReaderThread(NodeContext context) {
    var executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().name("source-reader").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    // Otherwise the sequencer's thread would create it, and pass on its own CPU.
    executor.prestartCoreThread();
    context.closeOnShutdown(executor::shutdown);
    return executor;
  }

  private static void runWarmUps() {
    BatchCipher.warmUp();
    LeaderWarmUp.runWarmUp();
  }

  private static void listenForSources(NodeContext context, Network network, Sequencer sequencer) {
    NodeConfig node = context.getNode();
    network.listen(
        node.getBindAddress(node.ports().getSequencerPort()),
        Security.forMutualServer(context.getTlsMaterial()),
        connection -> {
          if (!context.getTopology().get().hasMember(connection.getPeerName(), NodeRole.INGRESS)) {
            connection.close("peer " + connection.getPeerName() + " is not an ingress");
          }
          return sequencer.acceptSource(connection);
        });
  }

  private static void registerMonitoring(NodeContext context, Sequencer sequencer) {
    HaltCommands.addCommands(context, sequencer);
    SequencerCounters counters = sequencer.getCounters();
    context.addStatus(
        "sequencer",
        () ->
            new Status(
                sequencer.isLeader(),
                counters.committedSequence.get(),
                counters.getKeptSequence(),
                counters.haltCause.get() != null,
                counters.haltCause.get(),
                counters.evictionCount.get(),
                counters.publishers));
    context.addAdminCommand("sequencer.stages", _ -> counters.stages.drainSummaries());
    context.addAdminCommand(
        "sequencer.slowest_batches", _ -> counters.slowestBatches.drainTraces());
    context.addAdminCommand(
        "sequencer.clear_slowest_batches", _ -> counters.slowestBatches.drainTraces().size());
    NodeMetrics metrics = context.getMetrics();
    counters.stages.addMetrics(metrics);
    metrics.addGauge(
        "sequencer_committed_sequence",
        "Last sequence number that this replica has applied",
        counters.committedSequence::get);
    metrics.addGauge(
        "sequencer_halted",
        "1 while orders are refused as HALTED",
        () -> counters.haltCause.get() == null ? 0 : 1);
    metrics.addGauge(
        "sequencer_missing_publishers",
        "On the leader, firms with the publisher role that have had no session for a second",
        () ->
            counters.publishers.stream().filter(publisher -> !publisher.isLive()).toList().size());
    metrics.addCounter(
        "sequencer_evictions",
        "Ingress workers evicted by this replica",
        counters.evictionCount::get);
    metrics.addCounter(
        "sequencer_suspicions",
        "Silent or disconnected ingress workers whose gateways this replica has told to move",
        counters.suspicionCount::get);
    metrics.addCounter(
        "sequencer_leaderships", "Terms that this replica has led", counters.leadershipCount::get);
    metrics.addCounter(
        "sequencer_models", "Clock models that this replica has applied", counters.modelCount::get);
  }
}
