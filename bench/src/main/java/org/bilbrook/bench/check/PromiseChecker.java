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
  private static final long LOOKAHEAD_NS = 20_000_000;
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
    audits.feed().finish();
    return audits.assemble();
  }

  @Override
  public void close() throws IOException {
    stop();
    awaitThreads();
    sampleOutput.close();
  }

  private void runJoin() {
    while (!isStopped) {
      processBacklog();
      boolean wasInputComplete = isInputComplete;
      boolean isDrained = drainEvents();
      // Waiting for missing events ends with the input, or before the feed's producer would block.
      boolean isFinal =
          isDrained
              && (wasInputComplete || feedQueue.isHalfFull() || audits.deliveries().isOverloaded());
      while (feedQueue.hasBatch() && processBatch(isFinal)) {
        isFinal &= wasInputComplete;
      }
      if (isDrained && wasInputComplete) {
        break;
      } else if (isDrained && !feedQueue.isHalfFull()) {
        LockSupport.parkNanos(IDLE_PARK_NS);
      }
    }
    isJoinComplete = true;
  }

  /**
   * Reads gateway events only slightly ahead of the feed, so that a checker that has fallen behind
   * still joins orders while they are in the cache, and catches up.
   */
  private void processBacklog() {
    do {
      long maxTimeNs = audits.feed().getLastOrderTimeNs() + LOOKAHEAD_NS;
      for (GatewayEventQueue queue : gatewayQueues) {
        queue.drainTo(audits.gateways(), Integer.MAX_VALUE, maxTimeNs);
      }
    } while (!isStopped && feedQueue.hasBatch() && processBatch(false));
  }

  /** Returns true if every queue was emptied. */
  private boolean drainEvents() {
    boolean isDrained = true;
    for (GatewayEventQueue queue : gatewayQueues) {
      isDrained &=
          queue.drainTo(audits.gateways(), MAX_EVENTS_PER_DRAIN, Long.MAX_VALUE)
              < MAX_EVENTS_PER_DRAIN;
    }
    for (DeliveryEventQueue queue : deliveryQueues) {
      isDrained &= queue.drainTo(audits.deliveries(), MAX_EVENTS_PER_DRAIN) < MAX_EVENTS_PER_DRAIN;
    }
    return isDrained;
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
