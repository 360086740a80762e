package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.tools.distributed.CoordinationCodec.Firms;
import org.bilbrook.tools.distributed.CoordinationCodec.Logons;
import org.bilbrook.tools.distributed.CoordinationCodec.Probe;
import org.bilbrook.tools.distributed.CoordinationCodec.Summary;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.RunPlan;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** Answers the time probes of the load processes and receives their results, on its own thread. */
final class CoordinatorServer implements AutoCloseable {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]+\\.[a-z]+");

  /** The results of one load process. */
  record Upload(String host, Summary summary, List<Path> files, List<HostDelay> hostDelays) {}

  private final int processCount;
  private final TrueClock clock;
  private final Path directory;
  private final Function<LoadProcess.Assignment, Firms> firmSelector;
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final CompletableFuture<List<Logons>> allLogons = new CompletableFuture<>();
  private final CompletableFuture<List<Upload>> allUploads = new CompletableFuture<>();
  private final CompletableFuture<Void> firstUpload = new CompletableFuture<>();
  private final EventLoop eventLoop;

  /** Accepts {@code processCount} holders of the admin certificate; files go to a directory. */
  CoordinatorServer(
      InetSocketAddress address,
      Security security,
      int processCount,
      TrueClock clock,
      Path directory,
      Function<LoadProcess.Assignment, Firms> firmSelector) {
    this.firmSelector = firmSelector;
    this.processCount = processCount;
    this.clock = clock;
    this.directory = directory;
    var network = new NioNetwork();
    try {
      network.listen(address, security, this::acceptPeer);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    eventLoop =
        EventLoop.start("coordinator", network, IdlePolicy.BLOCKING, this::failRun, List.of());
  }

  CompletableFuture<List<Logons>> getAllLogons() {
    return allLogons;
  }

  /** Returns a message for each load process that has ended during the load. */
  List<String> getFailures() {
    return List.copyOf(failures);
  }

  /** Completes when the load has drained, and the first recording begins to arrive. */
  CompletableFuture<Void> getFirstUpload() {
    return firstUpload;
  }

  /** Completes when every load process has sent its results or has ended. */
  CompletableFuture<List<Upload>> getAllUploads() {
    return allUploads;
  }

  void publishPlan(RunPlan plan) {
    eventLoop.execute(
        () ->
            peers.forEach(
                peer -> CoordinationCodec.sendJson(peer.connection, CoordinationCodec.PLAN, plan)));
  }

  @Override
  public void close() {
    eventLoop.close();
    peers.forEach(peer -> CloseHelper.quietClose(peer.fileOutput));
  }

  private ConnectionHandler acceptPeer(Connection connection) {
    if (!CertificateStore.ADMIN_NAME.equals(connection.getPeerName())
        || peers.size() == processCount) {
      connection.close("not one of the " + processCount + " load processes");
      return (_, _, _, _, _) -> {};
    }
    connection.setMaxMessageLength(CoordinationCodec.MAX_MESSAGE_LENGTH);
    peers.add(new Peer(connection, peers.size()));
    return peers.getLast();
  }

  private void failRun(Throwable cause) {
    allLogons.completeExceptionally(cause);
    allUploads.completeExceptionally(cause);
  }

  private final class Peer implements ConnectionHandler {
    private final Connection connection;
    private final int index;
    private final String host;
    private final List<Path> files = new ArrayList<>();
    private final List<HostDelay> hostDelays = new ArrayList<>();
    private Probe progress = Probe.INITIAL;
    private @Nullable Logons logons;
    private @Nullable Upload upload;
    private boolean hasEnded;
    private OutputStream fileOutput = OutputStream.nullOutputStream();

    Peer(Connection connection, int index) {
      this.connection = connection;
      this.index = index;
      host = connection.getRemoteAddress().getHostString();
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      byte type = CoordinationCodec.readType(buffer, offset, length);
      try {
        switch (type) {
          case CoordinationCodec.PROBE ->
              answerProbe(CoordinationCodec.readProbe(buffer, offset, length));
          case CoordinationCodec.LOGONS ->
              addLogons(CoordinationCodec.readJson(buffer, offset, length, Logons.class));
          case CoordinationCodec.FIRMS ->
              CoordinationCodec.sendJson(
                  source,
                  CoordinationCodec.FIRMS,
                  firmSelector.apply(
                      CoordinationCodec.readJson(
                          buffer, offset, length, LoadProcess.Assignment.class)));
          case CoordinationCodec.FILE_NAME ->
              startFile(CoordinationCodec.readJson(buffer, offset, length, String.class));
          case CoordinationCodec.FILE_DATA ->
              fileOutput.write(CoordinationCodec.readBytes(buffer, offset, length));
          case CoordinationCodec.HOST_DELAY ->
              hostDelays.add(CoordinationCodec.readJson(buffer, offset, length, HostDelay.class));
          case CoordinationCodec.SUMMARY ->
              addSummary(CoordinationCodec.readJson(buffer, offset, length, Summary.class));
          case CoordinationCodec.FAILURE ->
              reportFailure(
                  "has failed: "
                      + CoordinationCodec.readJson(buffer, offset, length, String.class));
          default -> source.close("unknown message type " + type);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onClosed(Connection source, String reason) {
      if (!hasEnded) {
        reportFailure("has ended early: " + reason);
      }
    }

    private void reportFailure(String description) {
      String message = "the load process on " + host + " " + description;
      failures.add(message);
      allLogons.completeExceptionally(new IOException(message));
      connection.close(message);
      recordEnd();
    }

    private void recordEnd() {
      hasEnded = true;
      if (peers.stream().allMatch(peer -> peer.hasEnded)) {
        allUploads.complete(
            peers.stream().map(peer -> peer.upload).filter(Objects::nonNull).toList());
      }
    }

    private void answerProbe(Probe probe) {
      progress = probe;
      boolean isComplete = peers.size() == processCount;
      long lastSequence = 0;
      long progressCount = 0;
      boolean isResolved = isComplete;
      boolean isDrained = isComplete;
      for (Peer peer : peers) {
        lastSequence = Math.max(lastSequence, peer.progress.lastSequence());
        progressCount += peer.progress.progressCount();
        isResolved &= peer.progress.isResolved();
        isDrained &= peer.progress.isDrained();
      }
      long hostNs = System.nanoTime();
      long trueTimeNs = clock.toTrueTimeNs(hostNs);
      CoordinationCodec.sendProbe(
          connection,
          new Probe(
              probe.sendHostNs(),
              trueTimeNs,
              trueTimeNs - hostNs,
              lastSequence,
              progressCount,
              isResolved,
              isDrained));
    }

    private void addLogons(Logons newLogons) {
      logons = newLogons;
      List<Logons> all = peers.stream().map(peer -> peer.logons).filter(Objects::nonNull).toList();
      if (all.size() == processCount) {
        allLogons.complete(all);
      }
    }

    private void startFile(String name) throws IOException {
      if (!FILE_NAME.matcher(name).matches()) {
        throw new IOException("invalid name of a recording: " + name);
      }
      firstUpload.complete(null);
      fileOutput.close();
      files.add(directory.resolve(index + "-" + name));
      fileOutput = Files.newOutputStream(files.getLast());
    }

    /** The summary's echo tells the load process that it may exit. */
    private void addSummary(Summary summary) throws IOException {
      fileOutput.close();
      upload = new Upload(host, summary, List.copyOf(files), List.copyOf(hostDelays));
      CoordinationCodec.sendJson(connection, CoordinationCodec.SUMMARY, summary);
      connection.flush();
      recordEnd();
    }
  }
}
