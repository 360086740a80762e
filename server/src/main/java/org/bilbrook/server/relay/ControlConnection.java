package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.EndpointsEncoder;
import org.bilbrook.protocol.sbe.feed.RequestCheckpointDecoder;
import org.bilbrook.protocol.sbe.feed.ServerStatusEncoder;
import org.bilbrook.protocol.sbe.feed.StandbyDecoder;
import org.bilbrook.protocol.sbe.feed.StartSessionDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection of a participant, which carries one session at a time. Without one it
 * is a standby, and costs only its {@code ServerStatus} messages.
 */
final class ControlConnection implements ConnectionHandler, ParticipantMemory.Holder {
  static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * A standby's timeout of 5 s is counted in statuses, so that this relay's pause does not count.
   */
  private static final int MAX_UNANSWERED_STATUS_COUNT = 20;

  /** A client sends about 10 messages a second; far more would take time from other firms' keys. */
  private static final int MAX_MESSAGE_COUNT_PER_SECOND = 500;

  /** A long list of topics takes the time of many messages, and counts as many. */
  private static final int BYTES_PER_COUNTED_MESSAGE = 4 << 10;

  /** Keeps a client that ignores requests from using up those of others. */
  private static final long RETURN_REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** Well below the difference at which a client takes a path for impaired. */
  private static final long MAX_CLOCK_BOUND_NS = TimeUnit.MILLISECONDS.toNanos(2);

  final Connection connection;
  final boolean isLocal;
  Firm firm;
  @Nullable ParticipantSession session;
  long nextStatusTimeNs;
  boolean isTagRequested;
  boolean isOrderingRequested;
  boolean isRecorder;

  private final WorkerContext context;
  private final ControlConnections owner;
  private String endpoints;
  private boolean isPreferred;
  private long partialMessageCapacity;
  private long nextReturnRequestTimeNs;
  private int unansweredStatusCount;
  private long ratePeriodStartNs;
  private int periodMessageCount;

  ControlConnection(
      WorkerContext context, ControlConnections owner, Connection connection, Firm firm) {
    this.context = context;
    this.owner = owner;
    this.connection = connection;
    this.firm = firm;
    isLocal = context.state.uplink.isLocal(connection.getRemoteAddress());
    connection.setMaxMessageLength(FeedCodec.MAX_SELECTION_LENGTH);
    endpoints = owner.getEndpoints(firm);
    ratePeriodStartNs = context.node.getMonotonicTimeNs();
    nextReturnRequestTimeNs = ratePeriodStartNs;
  }

  /** Sends a {@code ServerStatus}, after the endpoints if they have changed. */
  void sendStatus(long nowNs) {
    nextStatusTimeNs = nowNs + STATUS_INTERVAL_NS;
    if (session == null && ++unansweredStatusCount > MAX_UNANSWERED_STATUS_COUNT) {
      connection.close("no Standby message during " + MAX_UNANSWERED_STATUS_COUNT + " statuses");
    }
    FeedCodec codec = context.codec;
    String current = owner.getEndpoints(firm);
    if (!current.equals(endpoints)
        && codec.sendMessage(
            connection::send, codec.startMessage(new EndpointsEncoder()).endpoints(current))) {
      endpoints = current;
    }
    boolean isWarm = !context.state.isWarmingUp.getAsBoolean();
    boolean isReturnRequested =
        session == null
            && isWarm
            && isPreferred
            && nowNs - nextReturnRequestTimeNs >= 0
            && owner.takeReturnPermit(nowNs);
    if (isReturnRequested) {
      nextReturnRequestTimeNs = nowNs + RETURN_REQUEST_INTERVAL_NS;
    }
    RelayProgress progress = context.state.progress;
    ServerStatusEncoder status = codec.startMessage(context.statusEncoder);
    MarketClock clock = context.node.marketClock();
    boolean isClockExact =
        clock.isSynchronized() && !clock.isDoubtful() && clock.getBoundNs() <= MAX_CLOCK_BOUND_NS;
    long toleranceNs = Math.max(clock.getBoundNs(), context.node.settings().spreadTargetNs() / 8);
    status
        .pathToleranceNs(isClockExact && isWarm ? (int) toleranceNs : 0)
        .sendTimeNs(isClockExact ? clock.getTimeNs() : 0)
        .isLocal((short) (isLocal && !isRelayLeaving() ? 1 : 0))
        .isReturnRequested((short) (isReturnRequested ? 1 : 0))
        .progress()
        .epoch(progress.epoch())
        .term(progress.term())
        .positionNs(progress.positionNs())
        .isDraining((short) (context.state.isDraining ? 1 : 0));
    codec.sendMessage(connection::send, status);
    connection.flush();
  }

  private boolean isRelayLeaving() {
    Member member = context.node.topology().get().findMember(context.node.config().name());
    return member == null || member.state() == Member.State.LEAVING;
  }

  /** Adopts the firm's entry in {@code registry}, or closes if that no longer permits the feed. */
  void revalidateFirm(FirmRegistry registry) {
    Firm current = registry.revalidateFirm(firm);
    boolean isResultsOnly = !firm.hasRole(FirmRole.PARTICIPANT);
    if (current == null
        || !current.hasRole(isResultsOnly ? FirmRole.RESULTS : FirmRole.PARTICIPANT)) {
      reject(
          Status.UNAUTHORIZED,
          "the credentials of firm " + firm.name() + " have been revoked or replaced");
    } else if (registry.hasLostCommit()) {
      reject(Status.UNAVAILABLE, FirmRegistry.LOST_COMMIT_REASON);
    } else {
      firm = current;
      if (session != null) {
        session.setFirm(current);
      }
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    limitMessageRate(1 + length / BYTES_PER_COUNTED_MESSAGE, receiveTimeNs);
    unansweredStatusCount = 0;
    partialMessageCapacity = 0;
    FeedCodec codec = context.codec;
    try {
      int templateId = codec.readHeader(buffer, offset, length);
      if (templateId == StandbyDecoder.TEMPLATE_ID) {
        isPreferred = codec.wrapDecoder(context.standbyDecoder).isPreferred() != 0;
        owner.stopSession(this);
      } else if (templateId == RequestCheckpointDecoder.TEMPLATE_ID) {
        requestCheckpoint(CheckpointRequest.decode(codec.copyBody()));
      } else if (session != null) {
        session.onMessage(templateId, receiveTimeNs);
      } else {
        codec.wrapDecoder(new StartSessionDecoder());
        owner.startSession(this);
      }
    } catch (FormatException e) {
      reject(Status.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /** The queue has just grown by one read, which the reservation covers after the fact. */
  @Override
  public void onPartialMessage(Connection source, int receivedLength, long receiveTimeNs) {
    long capacity = connection.getQueueCapacity();
    context.memory.reserveBytes(Math.max(0, capacity - partialMessageCapacity));
    partialMessageCapacity = capacity;
  }

  @Override
  public long getHeldBytes() {
    if (connection.isClosed()) {
      return 0;
    }
    return connection.getQueueCapacity() + (session == null ? 0 : session.getHeldBytes());
  }

  @Override
  public boolean isStalled() {
    return partialMessageCapacity > 0 || (session != null && !session.writer.isWritable());
  }

  @Override
  public void close(String reason) {
    if (session != null) {
      session.writer.close(reason);
      session.stream.close();
    }
    connection.close(reason);
  }

  @Override
  public void onOversizedMessage(Connection source, String reason) {
    reject(Status.MALFORMED, reason);
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    owner.removeConnection(this, reason);
  }

  /** With the digest of a full batch, a firm could test guesses of its orders. */
  private void requestCheckpoint(CheckpointRequest request) {
    if (request.isOrderingOnly() || firm.hasRole(FirmRole.PARTICIPANT)) {
      owner.checkpoints.addRequest(this, request);
    } else {
      reject(Status.UNAUTHORIZED, "firm " + firm.name() + " may not read the full feed");
    }
  }

  void reject(Status status, String reason) {
    if (session == null) {
      FirmAcceptor.rejectConnection(connection, status, reason);
    } else {
      session.writer.rejectSession(status, reason);
    }
  }

  private void limitMessageRate(int messageCount, long nowNs) {
    if (nowNs - ratePeriodStartNs > TimeUnit.SECONDS.toNanos(1)) {
      ratePeriodStartNs = nowNs;
      periodMessageCount = 0;
    }
    periodMessageCount += messageCount;
    if (periodMessageCount > MAX_MESSAGE_COUNT_PER_SECOND) {
      throw new FormatException(
          "more than " + MAX_MESSAGE_COUNT_PER_SECOND + " messages in one second");
    }
  }
}
