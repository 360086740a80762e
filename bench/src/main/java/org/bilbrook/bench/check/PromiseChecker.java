package org.bilbrook.bench.check;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.bench.report.Report;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run while it is recorded, and produces its report and sample.
 *
 * <p>A recorder only copies values into an off-heap queue. One thread joins the queues, and a
 * second checks probabilities. Neither reads a clock, so recorded streams can be replayed at any
 * speed, provided that they are roughly merged by time.
 */
public final class PromiseChecker implements RunRecorder, AutoCloseable {
  private static final int MAX_EVENTS_PER_DRAIN = 16 * 1024;
  private static final long LOOKAHEAD_STEP_NS = 500_000;
  private static final long MAX_LOOKAHEAD_NS = 60_000_000_000L;
  private static final int MAX_STALLED_CYCLES = 50;
  private static final long IDLE_PARK_NS = 2_000_000;

  private final List<GatewayEventQueue> gatewayQueues = new CopyOnWriteArrayList<>();
  private final List<DeliveryEventQueue> deliveryQueues = new CopyOnWriteArrayList<>();
  private final BatchQueue feedQueue = new BatchQueue();
  private final BatchQueue probabilityQueue = new BatchQueue();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Writer sampleOutput;
  private final ReportAssembler audits;
  private final Thread joinThread = createThread("checker-join", this::runJoin);
  private final Thread probabilityThread = createThread("checker-pairs", this::runProbabilities);
  private volatile boolean isInputComplete;
  private volatile boolean isJoinComplete;
  private volatile boolean isStopped;

  /** Starts the checker's threads; {@code sampleFile} is null if no sample is requested. */
  public PromiseChecker(RunFacts facts, @Nullable Path sampleFile) throws IOException {
    sampleOutput =
        sampleFile == null
            ? Writer.nullWriter()
            : Files.newBufferedWriter(sampleFile, StandardCharsets.US_ASCII);
    SampleWriter sample = sampleFile == null ? null : new SampleWriter(facts, sampleOutput);
    var violations = new ViolationLog();
    var latency = new DurationSeries(new RunPeriods(facts));
    var gateways = new GatewayAudit(facts, violations, latency);
    var deliveries = new DeliveryAudit(facts, violations);
    var feed = new FeedAudit(facts, violations, gateways, deliveries, latency, sample);
    var probabilities = new ProbabilityCheck(facts.gateways().size(), violations);
    audits =
        new ReportAssembler(facts, violations, gateways, deliveries, feed, probabilities, latency);
    joinThread.start();
    probabilityThread.start();
    createThread("checker-memory", this::runReserve).start();
  }

  @Override
  public GatewayRecorder createGatewayRecorder() {
    var queue = new GatewayEventQueue();
    gatewayQueues.add(queue);
    return queue;
  }

  @Override
  public DeliveryRecorder createDeliveryRecorder() {
    var queue = new DeliveryEventQueue();
    deliveryQueues.add(queue);
    return queue;
  }

  @Override
  public FeedRecorder getFeedRecorder() {
    return feedQueue;
  }

  /** Processes the remaining events. Call once, after every recording thread has been joined. */
  public Report finish() throws IOException {
    gatewayQueues.forEach(GatewayEventQueue::flush);
    deliveryQueues.forEach(DeliveryEventQueue::flush);
    isInputComplete = true;
    awaitThreads();
    sampleOutput.close();
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException("the promise checker failed: " + cause, cause);
    }
    audits.feed().finishAudit();
    return audits.assembleReport();
  }

  @Override
  public void close() throws IOException {
    stop();
    awaitThreads();
    sampleOutput.close();
  }

  private void runJoin() {
    int stalledCycleCount = 0;
    while (!isStopped) {
      boolean wasInputComplete = isInputComplete;
      stalledCycleCount = followFeed() ? 0 : stalledCycleCount + 1;
      boolean isDrained = true;
      if (wasInputComplete || stalledCycleCount > MAX_STALLED_CYCLES || feedQueue.isHalfFull()) {
        isDrained = processStalledFeed(wasInputComplete);
      }
      if (isDrained && wasInputComplete && !feedQueue.hasBatch()) {
        break;
      } else if (isDrained && !wasInputComplete && !feedQueue.isHalfFull()) {
        LockSupport.parkNanos(IDLE_PARK_NS);
      }
    }
    isJoinComplete = true;
  }

  /**
   * Processes the batches whose events are recorded, and returns whether there was one. Gateway
   * events are read only as far as a batch needs them, so that its orders are still in the cache.
   */
  private boolean followFeed() {
    boolean hasProgressed = false;
    long lookaheadNs = 0;
    while (!isStopped && lookaheadNs < MAX_LOOKAHEAD_NS && feedQueue.hasBatch()) {
      if (processBatch(false)) {
        hasProgressed = true;
        lookaheadNs = 0;
      } else if (audits.feed().isWaitingForOrder()) {
        lookaheadNs += LOOKAHEAD_STEP_NS + lookaheadNs / 4;
        drainGateways(Integer.MAX_VALUE, audits.feed().getLastOrderTimeNs() + lookaheadNs);
      } else if (drainDeliveries() == 0 || audits.deliveries().isOverloaded()) {
        break;
      }
    }
    return hasProgressed;
  }

  /** Reads events regardless of the feed, and returns true if none was left. */
  private boolean processStalledFeed(boolean wasInputComplete) {
    int eventCount = drainGateways(MAX_EVENTS_PER_DRAIN, Long.MAX_VALUE);
    boolean isDrained = Math.max(eventCount, drainDeliveries()) < MAX_EVENTS_PER_DRAIN;
    // Waiting for missing events ends with the input, or before the feed's producer would block.
    if (isDrained
        && feedQueue.hasBatch()
        && (wasInputComplete || feedQueue.isHalfFull() || audits.deliveries().isOverloaded())) {
      processBatch(true);
    }
    return isDrained;
  }

  /** Returns the largest number of events read from one queue. */
  private int drainGateways(int maxEventCount, long maxTimeNs) {
    int eventCount = 0;
    for (GatewayEventQueue queue : gatewayQueues) {
      eventCount = Math.max(eventCount, queue.drainTo(audits.gateways(), maxEventCount, maxTimeNs));
    }
    return eventCount;
  }

  /** Returns the largest number of events read from one queue. */
  private int drainDeliveries() {
    int eventCount = 0;
    for (DeliveryEventQueue queue : deliveryQueues) {
      eventCount = Math.max(eventCount, queue.drainTo(audits.deliveries(), MAX_EVENTS_PER_DRAIN));
    }
    return eventCount;
  }

  private boolean processBatch(boolean isFinal) {
    BatchView batch = feedQueue.getBatch();
    if (!audits.feed().processBatch(batch, feedQueue.getDigest(), isFinal)) {
      return false;
    }
    int lengthWithoutPayloads = batch.getFirstPayloadOffset() - batch.getOffset();
    probabilityQueue.onBatch(batch.getBuffer(), batch.getOffset(), lengthWithoutPayloads, 0);
    feedQueue.removeBatch();
    return true;
  }

  private void runProbabilities() {
    while (!isStopped) {
      boolean wasJoinComplete = isJoinComplete;
      if (probabilityQueue.hasBatch()) {
        audits.probabilities().checkBatch(probabilityQueue.getBatch());
        probabilityQueue.removeBatch();
      } else if (wasJoinComplete) {
        return;
      } else {
        LockSupport.parkNanos(5 * IDLE_PARK_NS);
      }
    }
  }

  private void runReserve() {
    while (!isStopped && !isInputComplete) {
      gatewayQueues.forEach(queue -> queue.getQueue().fillReserve());
      deliveryQueues.forEach(queue -> queue.getQueue().fillReserve());
      feedQueue.getQueue().fillReserve();
      LockSupport.parkNanos(5 * IDLE_PARK_NS);
    }
  }

  private void stop() {
    isStopped = true;
    gatewayQueues.forEach(queue -> queue.getQueue().abandon());
    deliveryQueues.forEach(queue -> queue.getQueue().abandon());
    feedQueue.getQueue().abandon();
    probabilityQueue.getQueue().abandon();
  }

  private void awaitThreads() {
    try {
      joinThread.join();
      probabilityThread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure.compareAndSet(null, e);
      stop();
    }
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
