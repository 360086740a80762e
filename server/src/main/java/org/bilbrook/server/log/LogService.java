package org.bilbrook.server.log;

import java.nio.file.Path;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.*;
import org.bilbrook.server.log.jraft.JRaftEngine;
import org.bilbrook.server.log.storage.*;
import org.bilbrook.transport.*;

/** Runs one replica of the log on its own threads, sockets and directory. */
public final class LogService implements AutoCloseable, ReplicatedLog {
  private final JRaftEngine engine;
  private final EventLoop loop;
  private final AgentRunner maintenance;

  private LogService(
      Path directory,
      LogMembership membership,
      LogSettings settings,
      Runnable wakeup,
      ErrorHandler errorHandler) {
    Disk disk = FileDisk.createDirectory(directory);
    var tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> 1);
    var writer = new LogWriter(disk, tail, LogLoader.recover(disk, tail), () -> {});
    var snapshotWriter = new SnapshotWriter(disk, tail);
    var network = new NioNetwork();
    engine =
        new JRaftEngine(
            directory,
            membership,
            settings.electionTimeoutMs(),
            network,
            tail,
            writer,
            snapshotWriter,
            wakeup);
    loop =
        EventLoop.start(
            "log",
            network,
            IdlePolicy.valueOf(System.getProperty("log.idle", "LOW_LATENCY")),
            errorHandler,
            List.of(engine.getRpcAgent()));
    maintenance =
        new AgentRunner(
            new SleepingMillisIdleStrategy(2),
            errorHandler,
            null,
            new CompositeAgent(snapshotWriter, new SegmentAllocator(disk, tail, System::nanoTime)));
    AgentRunner.startOnThread(maintenance);
  }

  /** Starts the replica; {@code wakeup} wakes the thread that polls it. */
  public static LogService start(
      Path directory,
      LogMembership membership,
      LogSettings settings,
      Runnable wakeup,
      ErrorHandler errorHandler) {
    return new LogService(directory, membership, settings, wakeup, errorHandler);
  }

  public ReplicatedLog getLog() {
    return this;
  }

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    return engine.append(term, buffer, offset, length);
  }

  @Override
  public int poll(LogListener listener) {
    return engine.poll(listener);
  }

  @Override
  public boolean isSpaceExhausted() {
    return false;
  }

  @Override
  public void reportObservedCommit(long index) {}

  @Override
  public LogStatus getStatus() {
    throw new UnsupportedOperationException("no status with JRaft");
  }

  @Override
  public LogReader openReader() {
    throw new UnsupportedOperationException("no reader with JRaft");
  }

  @Override
  public void close() {
    maintenance.close();
    loop.close();
  }
}
