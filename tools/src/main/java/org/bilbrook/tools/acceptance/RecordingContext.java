package org.bilbrook.tools.acceptance;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.FaultImpairments;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.transport.Poller;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that the threads of one recording share. */
final class RecordingContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingContext.class);

  private final RecordOptions options;
  private final TrueClock clock = new TrueClock();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final List<RunDescription.Fault> nodeFaults = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> faultCounts = new ConcurrentHashMap<>();
  private volatile boolean isLoading;

  RecordingContext(RecordOptions options) {
    this.options = options;
    clock.stepClock(options.commonOffset().toNanos());
  }

  RecordOptions getOptions() {
    return options;
  }

  /** Returns the gateways' common time source, which is the true time of the recording. */
  TrueClock getClock() {
    return clock;
  }

  void setLoading(boolean value) {
    isLoading = value;
  }

  boolean isLoadOver() {
    return !isLoading;
  }

  /** Returns false, possibly before {@code durationMs}, if the load has ended. */
  boolean sleepDuringLoad(long durationMs) throws InterruptedException {
    return !Poller.waitUntil(this::isLoadOver, Duration.ofMillis(durationMs));
  }

  boolean isSelected(FaultKind kind) {
    return options.faultKinds().contains(kind);
  }

  void reportFailure(String message) {
    LOGGER.error(message);
    failures.add(message);
  }

  /** The first word of {@code description} is the kind by which faults are counted. */
  void reportFault(String description) {
    LOGGER.info("fault {}", description);
    faultCounts.merge(description.split(" ", 2)[0], 1, Integer::sum);
  }

  /** Adds a fault that ends now to those that the checker attributes refusals to. */
  void addNodeFault(String kind, long startNs, RunDescription.Fault.Effect effect) {
    nodeFaults.add(new RunDescription.Fault(kind, startNs, clock.nanoTime(), startNs, effect));
  }

  void addNodeFault(RunDescription.Fault fault) {
    nodeFaults.add(fault);
  }

  List<RunDescription.Fault> getNodeFaults() {
    return FaultImpairments.addOverlapImpairments(
        nodeFaults.stream()
            .sorted(Comparator.comparingLong(RunDescription.Fault::startNs))
            .toList());
  }

  Manifest createManifest(RunDescription run, List<Path> files, List<HostDelay> hostDelays) {
    return new Manifest(
        Manifest.FORMAT_VERSION,
        options.seed(),
        run,
        files.stream().map(file -> file.getFileName().toString()).toList(),
        new TreeMap<>(faultCounts),
        List.copyOf(failures),
        hostDelays);
  }
}
