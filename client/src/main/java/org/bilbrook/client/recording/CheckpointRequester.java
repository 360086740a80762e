package org.bilbrook.client.recording;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.EndpointsDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.RequestCheckpointEncoder;
import org.bilbrook.protocol.sbe.feed.SignedCheckpointDecoder;
import org.bilbrook.protocol.sbe.feed.StandbyEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ScheduledAgent;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TimeoutClock;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;

/**
 * Requests a recording's checkpoints on a standby connection of its own. Any relay can supply any
 * checkpoint, so after a failure it repeats the request at the next node.
 */
final class CheckpointRequester implements ScheduledAgent, ConnectionHandler {
  /** The recording, whose methods run on this agent's thread. */
  interface Recording {
    /** Returns the batches that have no checkpoint, or null. */
    @Nullable CheckpointRequest findUnsignedBatches();

    /** Returns the relays that the feed has learned of, which this connection may never hear of. */
    List<Endpoint> getAdvertisedRelays();

    /** Returns whether no further batch will be recorded. */
    boolean isClosing();

    void onCheckpoint(Checkpoint checkpoint);

    void onFailure(String reason, boolean isFinal);
  }

  /** Also that of the {@code Standby} messages that keep an idle connection open. */
  private static final long REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Credentials credentials;
  private final TlsMaterial tlsMaterial;
  private final Network network;
  private final Recording recording;
  private final FeedCodec codec = new FeedCodec();
  private final TimeoutClock replyClock;

  /** From this connection's last {@code Endpoints} message. */
  private List<Endpoint> changedRelays = List.of();

  private int attemptCount;
  private @Nullable Connection connection;
  private @Nullable CheckpointRequest pendingRequest;
  private long nextSendTimeNs;

  CheckpointRequester(Credentials credentials, Network network, Recording recording) {
    this.credentials = credentials;
    this.network = network;
    this.recording = recording;
    tlsMaterial = credentials.createTlsMaterial();
    nextSendTimeNs = network.getClock().nanoTime();
    replyClock = new TimeoutClock(nextSendTimeNs);
  }

  @Override
  public int doWork() {
    long nowNs = network.getClock().nanoTime();
    if (connection != null && pendingRequest != null) {
      if (replyClock.checkExpiry(nowNs, REPLY_TIMEOUT_NS)) {
        connection.close("no checkpoint within the timeout");
      }
    } else if (nowNs - nextSendTimeNs >= 0 || (connection != null && recording.isClosing())) {
      sendRequest(nowNs);
    }
    return 0;
  }

  @Override
  public long getIdleTimeoutNs() {
    return RETRY_DELAY_NS;
  }

  @Override
  public String roleName() {
    return "recorder-" + credentials.firm();
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == RejectDecoder.TEMPLATE_ID) {
      var reject = codec.wrapDecoder(new RejectDecoder());
      Status status = FeedCodec.readField(reject::status);
      String reason = FeedCodec.readField(reject::reason);
      if (status != Status.UNAVAILABLE && status != Status.TOO_MANY_CONNECTIONS) {
        recording.onFailure(reason, true);
      }
      source.close(reason);
    } else if (templateId == EndpointsDecoder.TEMPLATE_ID) {
      var message = codec.wrapDecoder(new EndpointsDecoder());
      changedRelays = Endpoint.parseLines(FeedCodec.readField(message::endpoints));
    } else if (templateId == SignedCheckpointDecoder.TEMPLATE_ID && pendingRequest != null) {
      var checkpoint =
          new Checkpoint(codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());
      if (checkpoint.getRange().lastBatchNumber() < pendingRequest.lastBatchNumber()) {
        nextSendTimeNs = receiveTimeNs;
      }
      pendingRequest = null;
      recording.onCheckpoint(checkpoint);
    }
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    connection = null;
    pendingRequest = null;
    nextSendTimeNs = network.getClock().nanoTime() + RETRY_DELAY_NS;
    recording.onFailure(reason, false);
  }

  private void sendRequest(long nowNs) {
    pendingRequest = recording.findUnsignedBatches();
    if (pendingRequest == null && connection == null) {
      return;
    }
    nextSendTimeNs = nowNs + REQUEST_INTERVAL_NS;
    connection = connection == null ? openConnection() : connection;
    if (pendingRequest != null) {
      var message = codec.startMessage(new RequestCheckpointEncoder());
      codec.appendBody(message, pendingRequest.encode());
      codec.sendMessage(connection::send, message);
      replyClock.restartAt(nowNs);
    } else {
      codec.sendMessage(
          connection::send, codec.startMessage(new StandbyEncoder()).isPreferred((short) 0));
    }
  }

  /** Each attempt goes to the next node, since the workers of one node mostly fail together. */
  static Endpoint selectEndpoint(List<Endpoint> endpoints, int attemptIndex) {
    List<String> nodes = endpoints.stream().map(Endpoint::node).distinct().toList();
    String node = nodes.get(Math.floorMod(attemptIndex, nodes.size()));
    List<Endpoint> workers = endpoints.stream().filter(it -> it.node().equals(node)).toList();
    return workers.get(Math.floorMod(attemptIndex / nodes.size(), workers.size()));
  }

  private Connection openConnection() {
    // Any of the lists may be out of date.
    List<Endpoint> endpoints =
        Stream.of(recording.getAdvertisedRelays(), changedRelays, credentials.relays())
            .flatMap(List::stream)
            .distinct()
            .toList();
    Endpoint endpoint = selectEndpoint(endpoints, attemptCount++);
    Connection opened =
        network.connect(
            endpoint.toSocketAddress(), Security.forClient(tlsMaterial, endpoint.node()), this);
    LogonEncoder logon = codec.encodeLogon(credentials.firm(), credentials.token(), true, false);
    logon.options().recorder(true);
    codec.sendMessage(opened::send, logon);
    return opened;
  }
}
