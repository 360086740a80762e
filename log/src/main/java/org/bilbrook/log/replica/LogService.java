package org.bilbrook.log.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.ErrorHandler;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.consensus.Consensus;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.log.history.Retention;
import org.bilbrook.log.history.SegmentExporter;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.FenceWriter;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.DurationHistogram;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.KernelRandom;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link LogReplica} on its own threads, sockets and directory. */
public final class LogService implements AutoCloseable {
  public static final String WRITER_THREAD_NAME = "log-writer";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogService.class);
  private static final long WRITER_INTERVAL_NS = 100_000_000;
  private static final long MAINTENANCE_INTERVAL_NS = 1_200_000;

  /** Closed from the head, so in the reverse order of creation. */
  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

  private final Map<String, Executor> diskThreadsByName = new LinkedHashMap<>();
  private final LogReplica replica;
  private final EventLoop consensusLoop;
  private volatile CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

  /**
   * Loads the directory and starts the replica.
   *
   * @param fenceDirectory is created if needed, and must survive the loss of {@code directory}
   * @param wakeup wakes the thread that calls {@link ReplicatedLog#poll} when events are ready
   * @param errorHandler receives a fatal failure, such as a failed write; it must stop the process
   */
  public LogService(
      Path directory,
      Path fenceDirectory,
      LogMembership membership,
      LogSettings settings,
      Supplier<Network> networkFactory,
      Function<Path, Disk> diskFactory,
      Runnable wakeup,
      ErrorHandler errorHandler) {
    try {
      Disk disk = diskFactory.apply(directory);
      FileChannel lockFile = LogDirectory.lockDirectory(directory);
      resources.push(lockFile);
      DirectoryLock.REPLICA.acquireLock(lockFile);
      var writerThread = new DiskThread(WRITER_THREAD_NAME, WRITER_INTERVAL_NS, errorHandler);
      var maintenanceThread =
          new DiskThread("log-maintenance", MAINTENANCE_INTERVAL_NS, errorHandler);
      Network consensusNetwork = networkFactory.get();
      Network historyNetwork = networkFactory.get();
      resources.push(consensusNetwork);
      resources.push(historyNetwork);
      SegmentExporter exporter =
          startExporter(settings, disk, directory, membership.localName(), errorHandler);
      var fenceWriter =
          new FenceWriter(
              Files.isDirectory(fenceDirectory)
                  ? Fence.load(new FileDisk(fenceDirectory), membership.localName())
                  : Fence.NONE,
              () -> FileDisk.createDirectory(fenceDirectory),
              membership.localName(),
              System::nanoTime);
      var environment =
          new LogReplica.Environment(
              disk,
              fenceWriter,
              LogFiles.SEGMENT_LENGTH,
              consensusNetwork,
              historyNetwork,
              ConsensusLimits.DEFAULTS,
              new Retention(settings, exporter),
              KernelRandom.openGenerator(),
              writerThread::wakeUp,
              wakeup);
      long startNs = System.nanoTime();
      replica = new LogReplica(membership, settings, environment);
      LOGGER.info(
          "Loaded {} up to position {} in {} ms",
          directory,
          replica.getStatus().lastIndex(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
      LogFiles.createRetentionFile(disk);
      writerThread.start(TimeSlice::requestShortSlice, List.of(replica.getWriter()));
      maintenanceThread.start(() -> {}, replica.getMaintenanceAgents());
      resources.push(writerThread);
      resources.push(maintenanceThread);
      var fenceThread = new DiskThread("log-fence", WRITER_INTERVAL_NS, errorHandler);
      fenceThread.start(() -> {}, List.of(fenceWriter));
      resources.push(fenceThread);
      startMarkerServer(lockFile, errorHandler);
      EventLoop historyLoop =
          EventLoop.start(
              "log-history",
              historyNetwork,
              IdlePolicy.BLOCKING,
              errorHandler,
              List.of(replica.getHistoryAgent()));
      resources.push(historyLoop);
      diskThreadsByName.put(writerThread.getName(), writerThread);
      diskThreadsByName.put(maintenanceThread.getName(), maintenanceThread);
      diskThreadsByName.put(historyLoop.getName(), historyLoop);
      consensusLoop =
          EventLoop.start(
              "log-consensus",
              consensusNetwork,
              IdlePolicy.LOW_LATENCY,
              errorHandler,
              List.of(replica.getConsensus()));
      resources.push(consensusLoop);
    } catch (RuntimeException e) {
      CloseHelper.quietCloseAll(resources);
      throw e;
    }
  }

  public EventLoop getConsensusLoop() {
    return consensusLoop;
  }

  /**
   * Returns the threads that block on the log's disk. The exporter is not among them: all replicas
   * may share its mount, and trading does not depend on it.
   */
  public Map<String, Executor> getDiskThreadsByName() {
    return Collections.unmodifiableMap(diskThreadsByName);
  }

  public DurationHistogram getSyncDurations() {
    return replica.getWriter().getSyncDurations();
  }

  public LogReplica getLog() {
    return replica;
  }

  /**
   * Starts to transfer the leadership to {@code targetName}, or to any follower if that is empty.
   */
  public CompletableFuture<Void> transferLeadership(String targetName) {
    return CompletableFuture.runAsync(
        () -> replica.getConsensus().transferLeadership(targetName), consensusLoop);
  }

  /**
   * Starts to transfer the leadership to any follower, if this replica leads and one can take it.
   */
  public void startTransfer() {
    transfer = transferLeadership("");
  }

  /** Returns whether the transfer was not possible, or another replica leads. */
  public boolean isTransferComplete() {
    Consensus.Summary summary = replica.getConsensus().getSummary();
    return transfer.isCompletedExceptionally()
        || (summary.role() != LogStatus.Role.LEADER && summary.leaderName() != null);
  }

  /** See {@link Consensus#forceRecovery}. */
  public CompletableFuture<Void> forceRecovery(long epochId, LogVersion keptVersion) {
    return CompletableFuture.runAsync(
        () -> replica.getConsensus().forceRecovery(epochId, keptVersion), consensusLoop);
  }

  /** See {@link Consensus#pollRequest}. */
  public CompletableFuture<String> pollRequest(MemberRequest request) {
    return CompletableFuture.supplyAsync(
        () -> replica.getConsensus().pollRequest(request), consensusLoop);
  }

  /** See {@link Consensus#pollLoss}. */
  public CompletableFuture<String> pollLoss(long segmentNumber) {
    return CompletableFuture.supplyAsync(
        () -> replica.getConsensus().pollLoss(segmentNumber), consensusLoop);
  }

  /** Starts to verify every segment, and to repair the damaged ones. */
  public void startScrub() {
    replica.getHistoryAgent().requestScrub();
  }

  @Override
  public void close() {
    CloseHelper.closeAll(resources);
    resources.clear();
  }

  private void startMarkerServer(FileChannel lockFile, ErrorHandler errorHandler) {
    var server =
        new MarkerServer(
            lockFile,
            new SecureRandom().nextLong(Long.MAX_VALUE / 2),
            replica.getConsensus().getMarkerRequests()::pollMarkerPosition);
    var thread = new DiskThread("log-markers", MarkerServer.POLL_INTERVAL_NS, errorHandler);
    thread.start(() -> {}, List.of(server));
    resources.push(thread);
  }

  private @Nullable SegmentExporter startExporter(
      LogSettings settings,
      Disk disk,
      Path logDirectory,
      String replicaName,
      ErrorHandler errorHandler) {
    if (settings.exportDirectory().isEmpty()) {
      return null;
    }
    Path directory = Path.of(settings.exportDirectory());
    Supplier<Disk> exportDisk = () -> openExportDirectory(directory, logDirectory);
    var exporter = new SegmentExporter(disk, exportDisk, replicaName, LogFiles.SEGMENT_LENGTH);
    // A missing or hung mount must not stop trading, so only this thread touches it.
    var thread = new DiskThread("log-export", MAINTENANCE_INTERVAL_NS, errorHandler);
    thread.start(() -> checkExportDirectory(exportDisk), List.of(exporter));
    resources.push(thread);
    return exporter;
  }

  /** Warns at the start, since the first export may be weeks away. */
  private static void checkExportDirectory(Supplier<Disk> exportDisk) {
    try {
      LOGGER.info("Segments are exported to {}", exportDisk.get());
    } catch (UncheckedIOException e) {
      LOGGER.warn("{}; no segment is deleted until it is", e.getMessage());
    }
  }

  static Disk openExportDirectory(Path directory, Path logDirectory) {
    String requirement = "a writable directory";
    if (Files.isDirectory(directory) && Files.isWritable(directory)) {
      var disk = new FileDisk(directory);
      if (!disk.isInMemory() || new FileDisk(logDirectory).isInMemory()) {
        return disk;
      }
      requirement = "on a disk";
    }
    String message = "export_directory " + directory + " is not " + requirement;
    throw new UncheckedIOException(message, new IOException(message));
  }
}
