package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that the threads of one recording share. */
final class RecordingContext {
  enum Phase {
    CONNECTING,
    LOADING,
    DRAINING,
    STOPPED
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingContext.class);

  private final RecordOptions options;
  private final Executor fileExecutor;
  private final List<String> errors = new CopyOnWriteArrayList<>();
  private final List<String> faults = new CopyOnWriteArrayList<>();
  private final List<Manifest.Restart> restarts = new CopyOnWriteArrayList<>();
  private final List<Timeline.SingleFault> singleFaults = new CopyOnWriteArrayList<>();
  private final List<Timeline.FullDisk> fullDisks = new CopyOnWriteArrayList<>();
  private final List<Timeline.RateLimit> rateLimits = new CopyOnWriteArrayList<>();
  private final AtomicInteger ingressRestartCount = new AtomicInteger();
  private final long startNs = System.nanoTime();
  private volatile Phase phase = Phase.CONNECTING;

  RecordingContext(RecordOptions options, Executor fileExecutor) {
    this.options = options;
    this.fileExecutor = fileExecutor;
  }

  RecordOptions getOptions() {
    return options;
  }

  Phase getPhase() {
    return phase;
  }

  void setPhase(Phase value) {
    LOGGER.info("phase {}", value);
    phase = value;
  }

  boolean isLoadOver() {
    return phase != Phase.LOADING;
  }

  /** Returns whether faults of this kind are due now. */
  boolean isInjecting(FaultKind kind) {
    return phase == Phase.LOADING && options.faultKinds().contains(kind);
  }

  NoisyClock createClock(int gatewayId) {
    return new NoisyClock(options, gatewayId, startNs);
  }

  void reportRestart(Manifest.Restart restart) {
    restarts.add(restart);
  }

  RowWriter createWriter(Path file, int columnCount) throws IOException {
    return new RowWriter(file, columnCount, fileExecutor);
  }

  void reportError(String message) {
    LOGGER.error(message);
    errors.add(message);
  }

  void reportFault(String description) {
    LOGGER.info("fault {}", description);
    faults.add(description + " at " + Instant.now());
  }

  /** From now on, refusals are counted for {@code kind}. */
  void startSingleFault(String kind) {
    singleFaults.add(new Timeline.SingleFault(kind, System.nanoTime()));
  }

  /** Reports that the disks have been full from {@code fullSinceNs} until now. */
  void reportFullDisk(long fullSinceNs) {
    fullDisks.add(new Timeline.FullDisk(fullSinceNs, System.nanoTime()));
  }

  void reportIngressRestart() {
    ingressRestartCount.incrementAndGet();
  }

  /**
   * Returns a number that differs from every earlier one if an ingress may have restarted since.
   */
  int getIngressGeneration() {
    return options.isOnClusterHost()
        ? ingressRestartCount.get()
        : ingressRestartCount.incrementAndGet();
  }

  void reportRateLimit(Timeline.RateLimit limit) {
    rateLimits.add(limit);
  }

  Timeline createTimeline(Timeline.@Nullable Revocation revocation) {
    return new Timeline(
        Timeline.FORMAT_VERSION,
        List.copyOf(singleFaults),
        options.isOnClusterHost() ? List.copyOf(fullDisks) : null,
        List.copyOf(rateLimits),
        revocation);
  }

  Manifest createManifest(List<Integer> gatewayIds, int publisherId, int participantCount) {
    return new Manifest(
        Manifest.FORMAT_VERSION,
        options.seed(),
        options.spreadTarget().toNanos(),
        gatewayIds.stream().filter(this::isReferenceGateway).toList(),
        gatewayIds,
        publisherId,
        participantCount,
        List.copyOf(restarts),
        gatewayIds.stream()
            .filter(id -> id != publisherId)
            .flatMap(id -> createClock(id).getDegradation().stream())
            .toList(),
        List.copyOf(faults),
        List.copyOf(errors));
  }

  /**
   * Without a reported bound, the declared bound is around market time. With one it is around the
   * gateways' time source, which need not be market time.
   */
  private boolean isReferenceGateway(int gatewayId) {
    return (options.isOnClusterHost() && options.commonOffset().isZero())
        || createClock(gatewayId).getBoundNs() == NoisyClock.NO_BOUND;
  }
}
