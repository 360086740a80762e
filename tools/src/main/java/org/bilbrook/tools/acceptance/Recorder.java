package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bilbrook.checker.ExactChecks;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Gateway.Role;
import org.bilbrook.checker.recording.RecordingSet;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.tools.fault.NodeControl;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.ThreadedClientGroup;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.probe.EarlyRequestProbe;
import org.bilbrook.tools.run.LoadSession;
import org.bilbrook.tools.run.RunDescriptionBuilder;
import org.bilbrook.tools.run.RunPlan;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/** Drives the load generator against a cluster, and stores what its clients send and receive. */
public final class Recorder {
  /** Runs during the load, and returns once the load has ended and every fault with it. */
  interface FaultSource {
    void injectFaults(RecordingContext context) throws IOException, InterruptedException;
  }

  private static final long START_DELAY_NS = 1_000_000_000;

  /** The time after the last fault in which draining need not make progress. */
  private static final long RECOVERY_TIMEOUT_NS = 40_000_000_000L;

  private static final int MAX_THREADED_GATEWAY_COUNT = 4;
  private static final int PARTICIPANTS_PER_THREAD = 4;

  private final RecordOptions options;
  private final Firms firms;
  private final @Nullable ClusterConfig cluster;
  private final PrintWriter output;
  private final RecordingContext context;
  private final Workload workload;

  /** Revoking a firm needs {@code cluster}, with the admin certificate beside its file. */
  public Recorder(
      RecordOptions options,
      Path credentialsDirectory,
      @Nullable ClusterConfig cluster,
      PrintWriter output)
      throws IOException {
    this.options = options;
    this.cluster = cluster;
    this.output = output;
    firms = Firms.loadFirms(credentialsDirectory);
    context = new RecordingContext(options);
    workload = new RandomWorkload(options, firms).drawWorkload();
  }

  /** Writes the record. Faults of nodes, if any, are the caller's. */
  public void recordRun() throws IOException, InterruptedException, ExecutionException {
    recordRun(null, List.of());
  }

  void recordRun(@Nullable LocalCluster localCluster, List<FaultSource> nodeFaults)
      throws IOException, InterruptedException, ExecutionException {
    Path directory = Files.createDirectories(options.outputDirectory());
    ExecutorService threads = Executors.newCachedThreadPool();
    try (var recordings = new RecordingSet(directory, context.getClock(), true)) {
      RevokedFirmLoop revokedFirm = null;
      Future<ExactChecks.Revocation> revocation = null;
      long startNs;
      long lastSequence;
      List<HostDelay> hostDelays;
      var threadedClients =
          new ThreadedClientGroup(workload, context.getClock(), selectClients(true));
      try (LoadGenerator load = startLoadGenerator(threadedClients);
          var probe =
              new EarlyRequestProbe(
                  firms.participants().getFirst(),
                  context.getClock(),
                  recordings.createDeliveryRecorder(),
                  RunDescription.NEVER)) {
        load.startRecording(recordings);
        var session =
            new LoadSession(
                workload, context.getClock(), load, createControl(localCluster), output);
        session.awaitLogons();
        startNs = context.getClock().nanoTime() + START_DELAY_NS;
        context.setLoading(true);
        if (cluster != null && context.isSelected(FaultKind.REVOCATION)) {
          revokedFirm =
              new RevokedFirmLoop(context, Credentials.load(firms.revokedFile()), cluster);
          revocation = threads.submit(revokedFirm);
        }
        List<FaultSource> sources = new ArrayList<>(nodeFaults);
        sources.addAll(new ClientFaults(load, threadedClients, firms, probe).listSources(context));
        runLoad(session, startNs, sources, threads);
        lastSequence = load.getStatus().getLastSequence();
        hostDelays = session.getHostDelays();
      }
      if (revokedFirm != null) {
        revokedFirm.stopLoop();
      }
      ReplayRecorder.recordReplay(
          context, firms, recordings.createDeliveryRecorder(), lastSequence);
      if (localCluster != null) {
        ReplicaAudit.verifyDisks(context, localCluster, lastSequence);
      }
      RunDescription run =
          describeRun(startNs, localCluster != null, revocation == null ? null : revocation.get());
      context.createManifest(run, recordings.finish(), hostDelays).writeManifest(directory);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }

  private static @Nullable NodeControl createControl(@Nullable LocalCluster localCluster) {
    return localCluster == null
        ? null
        : new NodeControl(
            localCluster.getConfig(), localCluster.getAdminClient(), localCluster.getNodes());
  }

  /** The last traders use the threaded client. */
  private boolean isThreadedGateway(int rank) {
    int traderCount = firms.traders().size();
    return rank < traderCount
        && rank >= traderCount - Math.min(MAX_THREADED_GATEWAY_COUNT, traderCount / 2);
  }

  /** The last of four or more participants uses the threaded client. */
  private boolean isThreadedParticipant(int index) {
    return index >= 3 && index == firms.participants().size() - 1;
  }

  private LoadGenerator.Clients selectClients(boolean isThreaded) {
    return new LoadGenerator.Clients(
            mapByIndex(firms.listGateways()),
            mapByIndex(firms.participants()),
            Set.of(0),
            Set.of(),
            1)
        .selectClients(
            rank -> isThreadedGateway(rank) == isThreaded,
            index -> isThreadedParticipant(index) == isThreaded);
  }

  private LoadGenerator startLoadGenerator(ThreadedClientGroup threadedClients) {
    return new LoadGenerator(
        workload,
        context.getClock(),
        selectClients(false),
        threadedClients,
        options.gatewayThreadCount(),
        Math.max(1, Math.ceilDiv(firms.participants().size() - 1, PARTICIPANTS_PER_THREAD)));
  }

  private void runLoad(
      LoadSession session, long startNs, List<FaultSource> sources, ExecutorService threads)
      throws IOException, InterruptedException, ExecutionException {
    TrueClock clock = context.getClock();
    List<Future<?>> injections = new ArrayList<>();
    for (FaultSource source : sources) {
      injections.add(
          threads.submit(
              () -> {
                source.injectFaults(context);
                return null;
              }));
    }
    Future<Long> faultsEndNs =
        threads.submit(
            () -> {
              clock.sleepUntil(startNs + options.duration().toNanos());
              context.setLoading(false);
              for (Future<?> injection : injections) {
                injection.get();
              }
              return clock.nanoTime();
            });
    var drainTarget =
        new LoadSession.DrainTarget() {
          @Override
          public boolean isDrained(LoadStatus status) {
            return faultsEndNs.isDone()
                && status.isEveryOrderResolved()
                && status.isEveryClientReady()
                && status.countParticipantsBefore(status.getLastSequence()) == 0;
          }

          @Override
          public long getProgressCount(LoadStatus status) {
            return switch (faultsEndNs.state()) {
              case RUNNING -> clock.nanoTime();
              case SUCCESS ->
                  Math.min(clock.nanoTime(), faultsEndNs.resultNow() + RECOVERY_TIMEOUT_NS);
              case FAILED, CANCELLED -> 0;
            };
          }
        };
    session.runLoad(new RunPlan(startNs, List.of(), List.of()), drainTarget, (_, _) -> {});
    faultsEndNs.get();
    session.getFailures().forEach(context::reportFailure);
  }

  private RunDescription describeRun(
      long startNs, boolean isLocal, ExactChecks.@Nullable Revocation revocation) {
    List<RunDescription.Gateway> gateways = new ArrayList<>();
    Map<Integer, RunDescription.Degradation> requiredFlags = new HashMap<>();
    if (revocation != null) {
      setGateway(gateways, revocation.gatewayId(), RunDescription.Gateway.UNRECORDED);
    }
    for (int rank = 0; rank < workload.getScenario().load().gatewayCount(); rank++) {
      int gatewayId = workload.getServiceId(rank);
      Role role = workload.isPublisher(rank) ? Role.PUBLISHER : Role.TRADER;
      setGateway(
          gateways,
          gatewayId,
          new RunDescription.Gateway(
              false,
              role == Role.PUBLISHER || !workload.createGatewayClock(rank).getEvents().isEmpty(),
              RunDescription.NEVER,
              RunDescription.NEVER,
              List.of(),
              false,
              role,
              firms.getRateLimit(rank)));
      RandomWorkload.findDegradation(workload, rank, startNs)
          .ifPresent(period -> requiredFlags.put(gatewayId, period));
    }
    // Participant 0 and the threaded one have faults. The one after the last is the final replay.
    int participantCount = firms.participants().size();
    return new RunDescription(
        "acceptance",
        startNs,
        startNs,
        startNs + options.duration().toNanos(),
        gateways,
        IntStream.rangeClosed(0, participantCount)
            .mapToObj(
                index ->
                    new RunDescription.Participant(
                        index > 0 && index < participantCount && !isThreadedParticipant(index),
                        List.of()))
            .toList(),
        context.getNodeFaults(),
        cluster == null
            ? new RunDescription.Settings(
                options.spreadTarget().toNanos(), ClockSettings.DEFAULTS.maxWindowNs())
            : RunDescriptionBuilder.readSettings(cluster),
        isLocal ? -options.commonOffset().toNanos() : RunDescription.UNKNOWN_OFFSET,
        0,
        new ExactChecks(isLocal, requiredFlags, revocation));
  }

  private static void setGateway(
      List<RunDescription.Gateway> gateways, int gatewayId, RunDescription.Gateway gateway) {
    while (gateways.size() <= gatewayId) {
      gateways.add(RunDescription.Gateway.UNRECORDED);
    }
    gateways.set(gatewayId, gateway);
  }

  private static Map<Integer, Credentials> mapByIndex(List<Credentials> credentials) {
    return IntStream.range(0, credentials.size())
        .boxed()
        .collect(Collectors.toMap(index -> index, credentials::get));
  }
}
