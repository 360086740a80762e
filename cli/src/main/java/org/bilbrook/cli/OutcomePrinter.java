package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Prints outcomes as JSON Lines. It formats and prints on its own thread, because a delay on the
 * client's thread gets orders refused. Each order needs a permit, which bounds the queue. An
 * outcome is confirmed only once it is written.
 */
final class OutcomePrinter implements GatewayListener, AutoCloseable {
  /**
   * The permits grow as the JVM compiles the sending code. Until then a large frame takes so long
   * to encrypt that its orders are refused; see journal/client-bursts.md.
   */
  private static final int INITIAL_PERMIT_COUNT = 32;

  private static final int MAX_PERMIT_COUNT = 2048;
  private static final int OUTCOMES_PER_ADDED_PERMIT = 16;
  private static final int FLUSH_LENGTH = 8192;
  private static final int MAX_QUEUED_STORED_COUNT = 64 * 1024;

  private final Semaphore permits = new Semaphore(INITIAL_PERMIT_COUNT);
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final AtomicLong refusedCount = new AtomicLong();
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Queue<String> expiredRanges = new ConcurrentLinkedQueue<>();
  private final StringBuilder lines = new StringBuilder();
  private final PrintWriter output;
  private final boolean isPrintingEarlierOutcomes;
  private final BiPredicate<Long, RefusalReason> resubmission;
  private volatile long lastReceivedSequence;
  private volatile long lastWrittenSequence;
  private volatile long firstUnwrittenSequence;
  private volatile boolean hasOutputFailed;
  private volatile @Nullable String stopReason;
  private long lastQueuedSequence;
  private long firstOwnSequence;
  private int permitCount = INITIAL_PERMIT_COUNT;

  /**
   * A refusal is not printed if {@code resubmission} returns true for its gateway sequence number.
   */
  OutcomePrinter(
      PrintWriter output,
      boolean isPrintingEarlierOutcomes,
      BiPredicate<Long, RefusalReason> resubmission) {
    this.resubmission = resubmission;
    this.output = output;
    this.isPrintingEarlierOutcomes = isPrintingEarlierOutcomes;
    // Starts the thread now, instead of on the client's thread with the first outcome.
    executor.execute(output::flush);
  }

  /** Blocks while too many outcomes are outstanding or queued. */
  void acquirePermit() throws InterruptedException {
    permits.acquire();
  }

  /** Throws if an outcome could not be written. */
  void checkOutput() throws IOException {
    if (hasOutputFailed) {
      throw new IOException(
          BilbrookCommand.OUTPUT_ERROR_MESSAGE
              + "; run 'submit --outcomes-from "
              + firstUnwrittenSequence
              + "' next to get the missing outcomes");
    }
  }

  /** Throws if retention has deleted a requested outcome. */
  void checkRetention() throws IOException {
    if (!expiredRanges.isEmpty()) {
      throw new IOException(
          "the log no longer retains the outcomes of orders " + String.join(", ", expiredRanges));
    }
  }

  long getLastReceivedSequence() {
    return lastReceivedSequence;
  }

  /** Throws if the client has reached a final state. */
  void checkClientState() throws IOException {
    if (stopReason != null) {
      throw new IOException(stopReason);
    }
  }

  /** Returns how many of this process's orders were refused. */
  long getRefusedCount() {
    return refusedCount.get();
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    firstOwnSequence = nextGatewaySequence;
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    enqueueOutcome(
        gatewaySequence,
        () ->
            "\"acknowledged\",\"sequence\":"
                + sequence
                + ",\"declared_bound_ns\":"
                + declaredBoundNs);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    // A hidden refusal that stayed unconfirmed would be printed by the next 'submit --unconfirmed'.
    if (getConfirmationLimit() >= gatewaySequence && resubmission.test(gatewaySequence, reason)) {
      return;
    }
    if (gatewaySequence >= firstOwnSequence) {
      refusedCount.incrementAndGet();
    }
    enqueueOutcome(gatewaySequence, () -> "\"refused\",\"reason\":\"" + reason.name() + '"');
  }

  @Override
  public void onOutcomesExpired(long firstGatewaySequence, long endGatewaySequence) {
    expiredRanges.add(firstGatewaySequence + " to " + (endGatewaySequence - 1));
  }

  @Override
  public boolean isReadyForStoredOutcomes() {
    return queuedCount.get() < MAX_QUEUED_STORED_COUNT;
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    executor.execute(() -> System.err.println("bilbrook: clock: " + status.getReason()));
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (state.isFinal()) {
      stopReason = "the client is " + state + ": " + reason;
    }
  }

  @Override
  public long getConfirmationLimit() {
    long writtenSequence = lastWrittenSequence;
    return writtenSequence == lastQueuedSequence ? Long.MAX_VALUE : writtenSequence;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void enqueueOutcome(long gatewaySequence, Supplier<String> outcome) {
    lastReceivedSequence = gatewaySequence;
    boolean isOwn = gatewaySequence >= firstOwnSequence;
    if (!isOwn && !isPrintingEarlierOutcomes) {
      return;
    }
    lastQueuedSequence = gatewaySequence;
    queuedCount.incrementAndGet();
    executor.execute(
        () -> {
          if (lines.isEmpty() && !hasOutputFailed) {
            firstUnwrittenSequence = gatewaySequence;
          }
          lines.append(
              "{\"gateway_sequence\":" + gatewaySequence + ",\"outcome\":" + outcome.get() + "}\n");
          if (queuedCount.decrementAndGet() == 0 || lines.length() >= FLUSH_LENGTH) {
            writeLines(gatewaySequence);
          }
          if (isOwn) {
            releasePermit(gatewaySequence);
          }
        });
  }

  /** Writes nothing after a failure, so that the output has no gap. */
  private void writeLines(long lastGatewaySequence) {
    if (!hasOutputFailed) {
      output.append(lines);
      if (output.checkError()) {
        hasOutputFailed = true;
      } else {
        lastWrittenSequence = lastGatewaySequence;
      }
    }
    lines.setLength(0);
  }

  private void releasePermit(long gatewaySequence) {
    permits.release();
    if (permitCount < MAX_PERMIT_COUNT && gatewaySequence % OUTCOMES_PER_ADDED_PERMIT == 0) {
      permitCount++;
      permits.release();
    }
  }
}
