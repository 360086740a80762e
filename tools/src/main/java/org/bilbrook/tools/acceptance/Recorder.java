package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.transport.Poller;
import org.jspecify.annotations.Nullable;

/**
 * Drives gateways, a publisher and participants against a cluster, and records what they send and
 * receive. The credentials directory holds {@code gateway*.credentials}, {@code
 * participant*.credentials} and {@code publisher.credentials}, of firms that have never traded. It
 * may also hold {@code limited.credentials}, of a firm with two gateways and the rate limit {@link
 * #LIMITED_FIRM_RATE}, and {@code revoked.credentials}.
 */
public final class Recorder {
  /** Runs during the load, and returns once the load has ended and every node has been started. */
  interface FaultSource {
    void injectFaults(RecordingContext context)
        throws IOException, InterruptedException, ExecutionException;
  }

  /** Runs after the final replay, while the cluster is still up. */
  interface ClusterCheck {
    void checkCluster(RecordingContext context, long lastSequence)
        throws IOException, InterruptedException;
  }

  static final int LIMITED_FIRM_RATE = 1000;

  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(60);
  private static final int RESULTS_PER_SECOND = 1000;

  private final RecordOptions options;
  private final Path credentialsDirectory;
  private final @Nullable Path clusterFile;
  private final SplittableRandom random;
  private final List<Credentials> participantFirms;
  private final List<GatewaySettings> gateways = new ArrayList<>();
  private final List<GatewayLoop.Source> fixedRateSources = new ArrayList<>();
  private final GatewaySettings publisher;

  /** Revoking a firm needs {@code clusterFile}, with the admin certificate beside it. */
  public Recorder(RecordOptions options, Path credentialsDirectory, @Nullable Path clusterFile)
      throws IOException {
    this.credentialsDirectory = credentialsDirectory;
    this.clusterFile = clusterFile;
    this.options = options;
    random = new SplittableRandom(options.seed());
    participantFirms = loadCredentials(credentialsDirectory, "participant*.credentials");
    for (Credentials firm : loadCredentials(credentialsDirectory, "gateway*.credentials")) {
      firm.gatewayIds().forEach(id -> gateways.add(GatewaySettings.create(firm, id)));
    }
    publisher =
        GatewaySettings.create(
                Credentials.load(credentialsDirectory.resolve("publisher.credentials")))
            .asPublisher();
    Path limitedFile = credentialsDirectory.resolve("limited.credentials");
    if (Files.exists(limitedFile)) {
      addLimitedFirm(Credentials.load(limitedFile));
    }
    fixedRateSources.add(new GatewayLoop.Source(publisher, RESULTS_PER_SECOND, 0));
  }

  /** The firm's first gateway sends three times its share of the limit, and any other half. */
  private void addLimitedFirm(Credentials issued) {
    // Each worker grants its own burst, but a client names only its node. So that every move is
    // visible, the firm uses one worker of each node.
    Map<String, Endpoint> ingresses = new LinkedHashMap<>();
    issued.ingresses().forEach(endpoint -> ingresses.putIfAbsent(endpoint.node(), endpoint));
    var firm =
        new Credentials(
            issued.firm(),
            issued.token(),
            issued.caCertificate(),
            issued.gatewayIds(),
            List.copyOf(ingresses.values()),
            issued.relays());
    int share = LIMITED_FIRM_RATE / firm.gatewayIds().size();
    for (int id : firm.gatewayIds()) {
      double rate = id == firm.gatewayIds().getFirst() ? 3.0 * share : 0.5 * share;
      fixedRateSources.add(new GatewayLoop.Source(GatewaySettings.create(firm, id), rate, share));
    }
  }

  /** Writes the record. Faults, if any, are the caller's. */
  public void recordRun() throws IOException, InterruptedException, ExecutionException {
    recordRun(_ -> {}, (_, _) -> {});
  }

  void recordRun(FaultSource faults, ClusterCheck clusterCheck)
      throws IOException, InterruptedException, ExecutionException {
    Files.createDirectories(options.outputDirectory());
    try (ExecutorService fileExecutor = Executors.newSingleThreadExecutor();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      var context = new RecordingContext(options, fileExecutor);
      List<GatewayLoop> gatewayLoops = createGatewayLoops(context);
      List<ParticipantLoop> participantLoops = createParticipantLoops(context);
      List<Future<Long>> lastSequences = gatewayLoops.stream().map(threads::submit).toList();
      List<Future<Long>> lastBatchNumbers = participantLoops.stream().map(threads::submit).toList();
      Future<Timeline.Revocation> revocation = null;
      try {
        if (!waitForGateways(context, gatewayLoops, lastSequences)
            || !waitForParticipants(participantLoops, 0)) {
          throw new IOException(
              "not every client logged on within " + PHASE_TIMEOUT.toSeconds() + " s");
        }
        context.setPhase(RecordingContext.Phase.LOADING);
        if (clusterFile != null && options.faultKinds().contains(FaultKind.REVOCATION)) {
          Credentials firm = Credentials.load(credentialsDirectory.resolve("revoked.credentials"));
          revocation = threads.submit(new RevokedFirmLoop(context, firm, clusterFile));
        }
        Future<?> injection =
            threads.submit(
                () -> {
                  faults.injectFaults(context);
                  return null;
                });
        Thread.sleep(options.duration());
        context.setPhase(RecordingContext.Phase.DRAINING);
        injection.get();
        if (!waitForGateways(context, gatewayLoops, lastSequences)) {
          context.reportError(
              "gateways were disconnected or had outstanding orders at the timeout");
        }
        context.setPhase(RecordingContext.Phase.STOPPED);
        if (!waitForParticipants(participantLoops, getMaximum(lastSequences))) {
          context.reportError("participants were not live at the timeout");
        }
      } finally {
        context.setPhase(RecordingContext.Phase.STOPPED);
        participantLoops.forEach(ParticipantLoop::stopLoop);
      }
      ReplayRecorder.recordReplay(
          context, participantFirms.getFirst(), getMaximum(lastBatchNumbers));
      clusterCheck.checkCluster(context, getMaximum(lastSequences));
      context
          .createTimeline(revocation == null ? null : revocation.get())
          .writeTimeline(options.outputDirectory());
      List<Integer> gatewayIds =
          Stream.concat(
                  gateways.stream(), fixedRateSources.stream().map(GatewayLoop.Source::settings))
              .map(GatewaySettings::gatewayId)
              .sorted()
              .toList();
      context
          .createManifest(gatewayIds, publisher.gatewayId(), participantFirms.size())
          .writeManifest(options.outputDirectory());
    }
  }

  /** Gives the gateways Zipf rates in random order, and each to the least loaded thread. */
  private List<GatewayLoop> createGatewayLoops(RecordingContext context) {
    Collections.shuffle(gateways, random);
    int threadCount = Math.min(options.gatewayThreadCount(), gateways.size());
    List<List<GatewayLoop.Source>> groups =
        Stream.<List<GatewayLoop.Source>>generate(ArrayList::new).limit(threadCount).toList();
    double harmonicSum =
        IntStream.rangeClosed(1, gateways.size()).mapToDouble(rank -> 1.0 / rank).sum();
    for (int index = 0; index < gateways.size(); index++) {
      Collections.min(
              groups,
              Comparator.comparingDouble(
                  group -> group.stream().mapToDouble(GatewayLoop.Source::ordersPerSecond).sum()))
          .add(
              new GatewayLoop.Source(
                  gateways.get(index), options.ordersPerSecond() / harmonicSum / (index + 1), 0));
    }
    groups.getFirst().addAll(fixedRateSources);
    return groups.stream().map(group -> new GatewayLoop(context, group, random.split())).toList();
  }

  private List<ParticipantLoop> createParticipantLoops(RecordingContext context) {
    Map<Integer, Map<Integer, Credentials>> groups = new TreeMap<>();
    for (int index = 0; index < participantFirms.size(); index++) {
      groups
          .computeIfAbsent(ParticipantLoop.getThreadIndex(index), _ -> new TreeMap<>())
          .put(index, participantFirms.get(index));
    }
    return groups.values().stream()
        .map(
            group ->
                new ParticipantLoop(context, group, group.containsKey(0) ? random.split() : null))
        .toList();
  }

  private static boolean waitForGateways(
      RecordingContext context, List<GatewayLoop> loops, List<Future<Long>> results)
      throws InterruptedException, ExecutionException {
    boolean isComplete =
        Poller.waitUntil(
            () ->
                results.stream().anyMatch(Future::isDone)
                    || loops.stream().allMatch(loop -> loop.hasCompleted(context.getPhase())),
            PHASE_TIMEOUT);
    // A loop that has already ended has failed; this throws its exception.
    getMaximum(results.stream().filter(Future::isDone).toList());
    return isComplete;
  }

  private static boolean waitForParticipants(List<ParticipantLoop> loops, long sequence)
      throws InterruptedException {
    return Poller.waitUntil(
        () -> loops.stream().allMatch(loop -> loop.hasReached(sequence)), PHASE_TIMEOUT);
  }

  private static long getMaximum(List<Future<Long>> results)
      throws InterruptedException, ExecutionException {
    long maximum = 0;
    for (Future<Long> result : results) {
      maximum = Math.max(maximum, result.get());
    }
    return maximum;
  }

  private static List<Credentials> loadCredentials(Path directory, String glob) throws IOException {
    List<Credentials> firms = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        firms.add(Credentials.load(file));
      }
    }
    if (firms.isEmpty()) {
      throw new IOException(directory + " has no file that matches " + glob);
    }
    firms.sort(Comparator.comparing(Credentials::firm));
    return firms;
  }
}
