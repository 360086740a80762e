package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.tools.distributed.CoordinationCodec.Firms;
import org.bilbrook.tools.distributed.CoordinationCodec.Logons;
import org.bilbrook.tools.distributed.CoordinationCodec.Probe;
import org.bilbrook.tools.distributed.CoordinationCodec.Summary;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.tools.run.LoadSession;
import org.bilbrook.tools.run.RunPlan;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * A load process's connection to the coordinator, on its own thread. It retries until the first
 * connection is established; losing that one ends the run.
 */
final class CoordinatorLink implements LoadSession.DrainTarget, AutoCloseable {
  private static final long PROBE_INTERVAL_NS = 10_000_000;
  private static final int CHUNK_LENGTH = 256 * 1024;
  private static final int MAX_QUEUED_UPLOAD_BYTES = 4 << 20;
  private static final long FAILURE_REPORT_TIMEOUT_S = 10;

  private final ClockSteering steering;
  private final ReconnectingLink link;
  private final EventLoop eventLoop;
  private final CompletableFuture<Void> clockLocked = new CompletableFuture<>();
  private final CompletableFuture<Firms> firms = new CompletableFuture<>();
  private final CompletableFuture<RunPlan> plan = new CompletableFuture<>();
  private final CompletableFuture<Void> completed = new CompletableFuture<>();
  private final Deque<Path> pendingFiles = new ArrayDeque<>();
  private final Deque<HostDelay> pendingDelays = new ArrayDeque<>();
  private volatile Probe ownProgress = Probe.INITIAL;
  private volatile Probe runProgress = ownProgress;
  private @Nullable Summary pendingSummary;
  private @Nullable FileChannel currentFile;
  private boolean isSummarySent;

  CoordinatorLink(InetSocketAddress address, Security security, TrueClock clock) {
    steering = new ClockSteering(clock, ClockSteering.OSCILLATOR_RATE_ERROR);
    var network = new NioNetwork();
    var session = new Session();
    link = new ReconnectingLink(network, address, security, session);
    eventLoop =
        EventLoop.start(
            session.roleName(),
            network,
            IdlePolicy.BLOCKING,
            this::failLink,
            List.of(link, session));
  }

  /** Waits until the true clock follows the coordinator's, unless {@code check} throws. */
  void awaitClockLock(Futures.Check check) throws IOException, InterruptedException {
    Futures.awaitResult(
        clockLocked, Futures.START_TIMEOUT, "the coordinator at " + link.getAddress(), check);
  }

  /** Returns the credentials of the clients in {@code assignment}. */
  Firms fetchFirms(LoadProcess.Assignment assignment) throws IOException, InterruptedException {
    withConnection(
        connection -> {
          connection.setMaxMessageLength(CoordinationCodec.MAX_MESSAGE_LENGTH);
          CoordinationCodec.sendJson(connection, CoordinationCodec.FIRMS, assignment);
        });
    return Futures.awaitResult(firms, Futures.START_TIMEOUT, "the credentials");
  }

  /** Reports this process's clients, and waits until those of all processes have logged on. */
  RunPlan awaitPlan(Logons logons) throws IOException, InterruptedException {
    withConnection(
        connection -> CoordinationCodec.sendJson(connection, CoordinationCodec.LOGONS, logons));
    return Futures.awaitResult(plan, Futures.START_TIMEOUT, "the other load processes");
  }

  /** Publishes how far this process has drained, and returns whether all processes have. */
  @Override
  public boolean isDrained(LoadStatus status) {
    Probe run = runProgress;
    boolean isDrained = run.isResolved() && status.countParticipantsBefore(run.lastSequence()) == 0;
    ownProgress =
        new Probe(
            0,
            0,
            0,
            status.getLastSequence(),
            status.getProgressCount(),
            status.isEveryOrderResolved(),
            isDrained);
    return run.isDrained() || completed.isDone();
  }

  /** Includes the other processes, because one that hosts only nodes makes no progress itself. */
  @Override
  public long getProgressCount(LoadStatus status) {
    return runProgress.progressCount();
  }

  /** Sends the recordings and the summary, and waits until the coordinator has them. */
  void uploadRecordings(
      List<Path> files, List<String> failures, HostReport host, List<HostDelay> hostDelays)
      throws IOException, InterruptedException {
    // The load has ended, so these exchanges are fast, and bound the error that it has caused.
    TimeUnit.NANOSECONDS.sleep(2 * ClockSteering.WINDOW_NS);
    var summary = new Summary(steering.getUncertaintyNs(), failures, host);
    withConnection(
        _ -> {
          pendingFiles.addAll(files);
          pendingDelays.addAll(hostDelays);
          pendingSummary = summary;
        });
    Futures.awaitResult(completed, Futures.UPLOAD_TIMEOUT, "the upload of the recordings");
  }

  /** Tells the coordinator why this process aborts, if the connection still exists. */
  void reportFailure(Exception cause) {
    String message = cause instanceof IOException ? cause.getMessage() : cause.toString();
    try {
      eventLoop.execute(
          () -> {
            Connection connection = link.getConnection();
            if (connection == null) {
              completed.completeExceptionally(cause);
            } else {
              CoordinationCodec.sendJson(
                  connection, CoordinationCodec.FAILURE, String.valueOf(message));
            }
          });
    } catch (RejectedExecutionException linkStopped) {
      return;
    }
    // The coordinator closes the connection in reply. Closing it first could discard the message.
    completed
        .exceptionally(_ -> null)
        .completeOnTimeout(null, FAILURE_REPORT_TIMEOUT_S, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() {
    eventLoop.close();
    CloseHelper.quietClose(currentFile);
  }

  private void withConnection(Consumer<Connection> action) {
    eventLoop.execute(
        () -> {
          Connection connection = link.getConnection();
          if (connection != null) {
            action.accept(connection);
          }
        });
  }

  private void failLink(Throwable cause) {
    List.of(clockLocked, firms, plan, completed)
        .forEach(future -> future.completeExceptionally(cause));
  }

  private final class Session implements Agent, ConnectionHandler {
    private final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_LENGTH);
    private long nextProbeNs = System.nanoTime();

    @Override
    public int doWork() throws IOException {
      Connection connection = link.getConnection();
      if (connection == null || isSummarySent) {
        return 0;
      }
      if (pendingSummary != null) {
        return continueUpload(connection, pendingSummary);
      }
      long nowNs = System.nanoTime();
      if (nowNs - nextProbeNs >= 0) {
        nextProbeNs = nowNs + PROBE_INTERVAL_NS;
        Probe own = ownProgress;
        CoordinationCodec.sendProbe(
            connection,
            new Probe(
                nowNs,
                0,
                0,
                own.lastSequence(),
                own.progressCount(),
                own.isResolved(),
                own.isDrained()));
      }
      return 0;
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      byte type = CoordinationCodec.readType(buffer, offset, length);
      switch (type) {
        case CoordinationCodec.PROBE -> {
          Probe reply = CoordinationCodec.readProbe(buffer, offset, length);
          runProgress = reply;
          steering.addExchange(
              reply.sendHostNs(), reply.trueTimeNs(), reply.steeringNs(), receiveTimeNs);
          if (steering.isLocked()) {
            clockLocked.complete(null);
          }
        }
        case CoordinationCodec.FIRMS ->
            firms.complete(CoordinationCodec.readJson(buffer, offset, length, Firms.class));
        case CoordinationCodec.PLAN -> {
          steering.startMeasurement();
          plan.complete(CoordinationCodec.readJson(buffer, offset, length, RunPlan.class));
        }
        case CoordinationCodec.SUMMARY -> completed.complete(null);
        default -> connection.close("unknown message type " + type);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      link.close();
      failLink(new IOException("the connection to the coordinator has ended: " + reason));
    }

    @Override
    public String roleName() {
      return "coordinator-link";
    }

    private int continueUpload(Connection connection, Summary summary) throws IOException {
      if (connection.getQueuedBytes() > MAX_QUEUED_UPLOAD_BYTES) {
        return 0;
      }
      if (currentFile != null) {
        int length = currentFile.read(chunk.clear());
        if (length >= 0) {
          CoordinationCodec.sendBytes(
              connection, CoordinationCodec.FILE_DATA, new UnsafeBuffer(chunk.array()), length);
        } else {
          currentFile.close();
          currentFile = null;
        }
      } else if (!pendingFiles.isEmpty()) {
        Path file = pendingFiles.removeFirst();
        currentFile = FileChannel.open(file);
        CoordinationCodec.sendJson(
            connection, CoordinationCodec.FILE_NAME, file.getFileName().toString());
      } else if (!pendingDelays.isEmpty()) {
        CoordinationCodec.sendJson(
            connection, CoordinationCodec.HOST_DELAY, pendingDelays.removeFirst());
      } else {
        CoordinationCodec.sendJson(connection, CoordinationCodec.SUMMARY, summary);
        isSummarySent = true;
      }
      return 1;
    }
  }
}
