package org.bilbrook.bench.acceptance;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.transport.Poller;

/**
 * Drives gateways, a publisher and participants against a cluster, and records what they send and
 * receive. The credentials directory holds {@code gateway*.credentials}, {@code
 * participant*.credentials} and {@code publisher.credentials}, of firms that have never traded.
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

  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(60);
  private static final int RESULTS_PER_SECOND = 1000;
  private static final int PARTICIPANTS_PER_THREAD = 4;

  private final RecordOptions options;
  private final SplittableRandom random;
  private final List<Credentials> participantFirms;
  private final List<GatewaySettings> gateways = new ArrayList<>();
  private final GatewaySettings publisher;

  public Recorder(RecordOptions options, Path credentialsDirectory) throws IOException {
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
      try {
        if (!waitForGateways(context, gatewayLoops, lastSequences)
            || !waitForParticipants(participantLoops, 0)) {
          throw new IOException(
              "not every client logged on within " + PHASE_TIMEOUT.toSeconds() + " s");
        }
        context.setPhase(RecordingContext.Phase.LOADING);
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
      List<Integer> gatewayIds =
          Stream.concat(gateways.stream(), Stream.of(publisher))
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
                  gateways.get(index), options.ordersPerSecond() / harmonicSum / (index + 1)));
    }
    groups.getFirst().add(new GatewayLoop.Source(publisher, RESULTS_PER_SECOND));
    return groups.stream().map(group -> new GatewayLoop(context, group, random.split())).toList();
  }

  /** Participant 0 pauses and restarts at random, so it has a thread of its own. */
  private List<ParticipantLoop> createParticipantLoops(RecordingContext context) {
    List<ParticipantLoop> loops = new ArrayList<>();
    loops.add(new ParticipantLoop(context, Map.of(0, participantFirms.getFirst()), random.split()));
    for (int start = 1; start < participantFirms.size(); start += PARTICIPANTS_PER_THREAD) {
      Map<Integer, Credentials> group = new TreeMap<>();
      IntStream.range(start, participantFirms.size())
          .limit(PARTICIPANTS_PER_THREAD)
          .forEach(index -> group.put(index, participantFirms.get(index)));
      loops.add(new ParticipantLoop(context, group, null));
    }
    return loops;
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
