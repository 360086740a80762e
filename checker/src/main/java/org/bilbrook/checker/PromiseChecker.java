package org.bilbrook.checker;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.bilbrook.checker.report.Report;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/**
 * Checks the events of a run, and produces its report and sample.
 *
 * <p>A recorder only copies values into an off-heap queue. One thread follows the feed and the
 * deliveries, the {@link JoinShard}s join its orders with the gateways' events, and a further
 * thread checks probabilities. None reads a clock, so recorded streams can be replayed at any
 * speed, provided that they are roughly merged by time.
 */
public final class PromiseChecker implements RunRecorder, AutoCloseable {
  private static final int MAX_EVENTS_PER_DRAIN = 16 * 1024;
  private static final int MAX_STALLED_CYCLES = 50;
  private static final long IDLE_PARK_NS = 2_000_000;

  /** The sum of two typical bounds; a larger uncertainty of true time hides their violation. */
  private static final long MAX_ORDERING_UNCERTAINTY_NS = 100_000;

  private final List<JoinShard> shards = new ArrayList<>();
  private final List<DeliveryEventQueue> deliveryQueues = new CopyOnWriteArrayList<>();
  private final BatchQueue feedQueue = new BatchQueue();
  private final BatchQueue probabilityQueue = new BatchQueue();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final List<String> runFailures = new CopyOnWriteArrayList<>();
  private final HostCapacity capacity;
  private final Writer sampleOutput;
  private final ReportAssembler audits;
  private final Thread feedThread = createThread("checker-feed", this::runFeed);
  private final Thread probabilityThread = createThread("checker-pairs", this::runProbabilities);
  private boolean isOverloadAllowed;
  private boolean isSpeedJudged = true;
  private NavigableMap<Long, Long> marketTimeLeadsNs = Collections.emptyNavigableMap();
  private volatile boolean isInputComplete;
  private volatile boolean isFeedComplete;
  private volatile boolean isStopped;

  /** Starts the checker's threads; {@code sampleFile} is null if no sample is requested. */
  public PromiseChecker(RunDescription run, @Nullable Path sampleFile) throws IOException {
    sampleOutput =
        sampleFile == null
            ? Writer.nullWriter()
            : Files.newBufferedWriter(sampleFile, StandardCharsets.US_ASCII);
    SampleWriter sample = sampleFile == null ? null : new SampleWriter(run, sampleOutput);
    var violations = new ViolationLog();
    capacity = new HostCapacity(run);
    var deliveries = new DeliveryAudit(run, violations, capacity);
    for (int index = 0; index < JoinShard.SHARD_COUNT; index++) {
      shards.add(
          new JoinShard(index, run, violations, capacity, deliveries.hasHealthyParticipants()));
    }
    JoinShard mergeTarget = shards.getFirst();
    audits =
        new ReportAssembler(
            run,
            violations,
            mergeTarget.getGateways(),
            deliveries,
            new FeedAudit(run, violations, capacity, deliveries, sample),
            new ProbabilityCheck(run, violations),
            mergeTarget.getClocks(),
            mergeTarget.getLatency());
    feedThread.start();
    probabilityThread.start();
  }

  /** Creates a checker that writes no sample. */
  public static PromiseChecker createForReplay(RunDescription run) throws IOException {
    return new PromiseChecker(run, null);
  }

  @Override
  public GatewayRecorder createGatewayRecorder() {
    return new ShardedGatewayRecorder(shards);
  }

  @Override
  public DeliveryRecorder createDeliveryRecorder() {
    var queue = new DeliveryEventQueue(deliveryQueues.size());
    deliveryQueues.add(queue);
    return queue;
  }

  @Override
  public FeedRecorder getFeedRecorder() {
    return feedQueue;
  }

  /** Records a node or client that failed by itself, which fails the run. Thread-safe. */
  public void reportFailure(String description) {
    runFailures.add(description);
  }

  /**
   * Sets how far market time was measured to be ahead of the offset that the run describes, by the
   * true time from which each measurement applies. The first also applies earlier.
   */
  public void setMarketTimeLeadsNs(NavigableMap<Long, Long> leadsNs) {
    marketTimeLeadsNs = leadsNs;
  }

  /** Sets whether the load exceeds the service's capacity on purpose. */
  public void setOverloadAllowed(boolean isOverloadAllowed) {
    this.isOverloadAllowed = isOverloadAllowed;
  }

  /** Sets whether a promise that depends on the hosts' speed can be broken, or only not judged. */
  public void setSpeedJudged(boolean isSpeedJudged) {
    this.isSpeedJudged = isSpeedJudged;
  }

  /**
   * Adds one host's next measurements, which must precede the events of their time. A time that
   * none covers counts as free of stalls. Thread-safe.
   */
  public void addHostDelays(List<HostDelay> delays) {
    delays.forEach(capacity::addDelay);
  }

  /** Processes the remaining events. Call once, after every recording thread has been joined. */
  public Report finish() throws IOException {
    getGatewayQueues().forEach(GatewayEventQueue::flush);
    deliveryQueues.forEach(DeliveryEventQueue::flush);
    isInputComplete = true;
    awaitThreads();
    sampleOutput.close();
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException("the promise checker failed: " + cause, cause);
    }
    shards.stream().skip(1).forEach(shards.getFirst()::mergeShard);
    audits.gateways().finishAudit(isOverloadAllowed);
    audits.feed().finishAudit();
    var flags = new FlagAccuracyCheck(audits.run(), capacity, audits.violations());
    for (int id = 0; id < audits.run().gateways().size(); id++) {
      flags.checkGateway(id, audits.gateways().getFlags(id), audits.feed().getPublishedFlags(id));
    }
    limitTimeUncertainty(
        MAX_ORDERING_UNCERTAINTY_NS, Violation.TRUE_TIME, Violation.REPORTED_BOUND);
    limitTimeUncertainty(
        audits.run().settings().maxWindowNs() / 2,
        Violation.LATE_ACCEPTED,
        Violation.DECLARED_BOUND,
        Violation.LOOSE_BOUND);
    limitTimeUncertainty(
        audits.run().settings().spreadTargetNs() / 2,
        Violation.EARLY_RELEASE,
        Violation.UNMARKED_LATE,
        Violation.SPREAD,
        Violation.ON_TIME_SPREAD);
    if (!isSpeedJudged) {
      audits.violations().withdrawViolations(Report.CAPACITY_DEPENDENT_KEYS);
    }
    ReleaseTimeCheck releaseTimes = audits.deliveries().getReleaseTimes();
    shards.forEach(
        shard -> releaseTimes.addAcknowledgements(shard.getGateways().getFirstAcknowledgements()));
    return audits.assembleReport(
        releaseTimes.checkBatches(marketTimeLeadsNs), List.copyOf(runFailures), capacity);
  }

  /**
   * Checks that are widened by more than {@code maxUncertaintyNs} do not show that a promise held.
   */
  private void limitTimeUncertainty(long maxUncertaintyNs, Violation... widenedChecks) {
    long uncertaintyNs = audits.run().timeUncertaintyNs();
    if (uncertaintyNs > maxUncertaintyNs) {
      for (Violation violation : widenedChecks) {
        audits
            .violations()
            .addUnjudged(
                violation,
                "true time is uncertain by %d ns, more than the limit of %d ns",
                uncertaintyNs,
                maxUncertaintyNs);
      }
    }
  }

  @Override
  public void close() throws IOException {
    stop();
    awaitThreads();
    sampleOutput.close();
  }

  /** While the shards join one window, this thread checks the previous one and fills it again. */
  private void runFeed() {
    var joining = new FeedWindow();
    var other = new FeedWindow();
    int idleCycleCount = 0;
    while (!isStopped) {
      boolean wasInputComplete = isInputComplete;
      idleCycleCount = joining.isEmpty() ? idleCycleCount + 1 : 0;
      boolean isLastCycle = wasInputComplete && joining.isEmpty() && !feedQueue.hasBatch();
      // Gateway events are read without a batch only when the feed has stalled or ended.
      List<CompletableFuture<Boolean>> joins =
          joining.isEmpty() && idleCycleCount <= MAX_STALLED_CYCLES && !isLastCycle
              ? List.of()
              : startJoins(joining, false, wasInputComplete);
      audits.feed().checkWindow(other);
      fillWindow(other, wasInputComplete);
      while (!awaitJoins(joins) && !isStopped) {
        drainDeliveries();
        parkUnlessUrgent(isInputComplete);
        joins = startJoins(joining, true, isInputComplete);
      }
      if (isLastCycle) {
        break;
      } else if (!feedQueue.hasBatch() || !audits.feed().isDelivered(feedQueue.getBatch())) {
        parkUnlessUrgent(wasInputComplete);
      }
      FeedWindow filled = other;
      other = joining;
      joining = filled;
    }
    isFeedComplete = true;
  }

  /** Waiting for missing events ends with the input, or before the feed's producer would block. */
  private boolean isUrgent(boolean wasInputComplete) {
    return wasInputComplete || feedQueue.isHalfFull() || audits.deliveries().isOverloaded();
  }

  private void parkUnlessUrgent(boolean wasInputComplete) {
    if (!isUrgent(wasInputComplete)) {
      LockSupport.parkNanos(IDLE_PARK_NS);
    }
  }

  private List<CompletableFuture<Boolean>> startJoins(
      FeedWindow window, boolean isResumed, boolean wasInputComplete) {
    boolean isFinal = isUrgent(wasInputComplete);
    return shards.stream().map(shard -> shard.startJoin(window, isResumed, isFinal)).toList();
  }

  /** Waits for every shard, and returns whether all of them have completed their window. */
  private static boolean awaitJoins(List<CompletableFuture<Boolean>> joins) {
    return joins.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd);
  }

  /** Replaces the window's batches with those that follow and have their deliveries. */
  private void fillWindow(FeedWindow window, boolean wasInputComplete) {
    window.clear();
    while (feedQueue.hasBatch() && window.hasCapacityFor(feedQueue.getBatch())) {
      BatchView batch = feedQueue.getBatch();
      if (!awaitDeliveries(batch) && !isUrgent(wasInputComplete)) {
        break;
      }
      audits.feed().addBatch(batch, feedQueue.getDigest(), window);
      int lengthWithoutPayloads = batch.getFirstPayloadOffset() - batch.getOffset();
      probabilityQueue.onBatch(batch.getBuffer(), batch.getOffset(), lengthWithoutPayloads, 0);
      feedQueue.removeBatch();
    }
    boolean hasEvents = !feedQueue.hasBatch();
    while (hasEvents) {
      hasEvents = drainDeliveries() == MAX_EVENTS_PER_DRAIN && wasInputComplete;
    }
  }

  /** Reads deliveries until {@code batch} has all of its own, and returns false if none is left. */
  private boolean awaitDeliveries(BatchView batch) {
    while (!audits.feed().isDelivered(batch)) {
      if (drainDeliveries() < MAX_EVENTS_PER_DRAIN) {
        return audits.feed().isDelivered(batch);
      }
    }
    return true;
  }

  private Stream<GatewayEventQueue> getGatewayQueues() {
    return shards.stream().flatMap(shard -> shard.getQueues().stream());
  }

  /** Returns the largest number of events read from one queue. */
  private int drainDeliveries() {
    int eventCount = 0;
    for (DeliveryEventQueue queue : deliveryQueues) {
      eventCount = Math.max(eventCount, queue.drainTo(audits.deliveries(), MAX_EVENTS_PER_DRAIN));
    }
    return eventCount;
  }

  private void runProbabilities() {
    while (!isStopped) {
      boolean wasFeedComplete = isFeedComplete;
      if (probabilityQueue.hasBatch()) {
        audits.probabilities().checkBatch(probabilityQueue.getBatch());
        probabilityQueue.removeBatch();
      } else if (wasFeedComplete) {
        return;
      } else {
        LockSupport.parkNanos(5 * IDLE_PARK_NS);
      }
    }
  }

  private void stop() {
    isStopped = true;
    getGatewayQueues().forEach(queue -> queue.getQueue().abandon());
    deliveryQueues.forEach(queue -> queue.getQueue().abandon());
    feedQueue.getQueue().abandon();
    probabilityQueue.getQueue().abandon();
  }

  private void awaitThreads() {
    try {
      feedThread.join();
      probabilityThread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure.compareAndSet(null, e);
      stop();
    }
    shards.forEach(JoinShard::stopThread);
  }

  private Thread createThread(String name, Runnable body) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler(
            (_, error) -> {
              failure.compareAndSet(null, error);
              stop();
            })
        .unstarted(body);
  }
}
