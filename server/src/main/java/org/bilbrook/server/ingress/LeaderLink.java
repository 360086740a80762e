package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.sequencer.AllowanceReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.ConfirmationsEncoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LimitedGatewaysDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestEncoder;
import org.bilbrook.protocol.sbe.sequencer.MarketFitUpdateDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeReplyDecoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomesDecoder;
import org.bilbrook.protocol.sbe.sequencer.RenewalReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.ReplicaHeartbeatDecoder;
import org.bilbrook.protocol.sbe.sequencer.SessionClosedDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceAcceptedDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceHeartbeatEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceStatusDecoder;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to every replica, so that a failover needs no handshake, and exchanges the
 * messages of the sequencer schema with the leader of the highest term.
 */
final class LeaderLink {
  private static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(50);
  private static final long CONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(3000);

  /** Confirmations are periodic, so they are dropped rather than queued behind this much. */
  private static final int MAX_CONFIRMATION_QUEUED_BYTES = 1024 * 1024;

  /** Receives the messages of the current leader. */
  interface Listener {
    /** The next leader has another history, to which no session or fragment of this one belongs. */
    void onEpochChanged();

    /** The workers of these gateways are failing, slow or stopping. Repeated until they move. */
    void onGatewaysDisplaced(BitSet gatewayIds, long nowNs);

    /**
     * A leader accepted this source; the log has only the sessions in {@code gatewayIdsBySession}.
     */
    void onSourceAccepted(Map<Long, Integer> gatewayIdsBySession);

    void onLogonAccepted(LogonAcceptedDecoder message, long nowNs);

    void onSessionClosed(long sessionId, CloseReason reason, long nowNs);

    /** Outcome blocks are in {@code buffer} from {@code offset} to {@code limit}. */
    void onOutcomes(
        long resolvedFragmentNumber, DirectBuffer buffer, int offset, int limit, long nowNs);

    void onMarketFit(MarketFit fit, OptionalLong marketSlewNs);

    /** The firms of exactly these gateways exceed their quota of unconfirmed outcomes. */
    void onLimitedGateways(BitSet gatewayIds);

    /** Any replica can send this. Its outcome blocks end at {@code limit}. */
    void onOutcomeReply(OutcomeReplyDecoder reply, int limit, long nowNs);

    /** Returns the fragment for which the next leader must hold its horizon, or 0. */
    long getLastHandoverFragmentNumber();
  }

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final OutcomesDecoder outcomesDecoder = new OutcomesDecoder();
  private final ReplicaHeartbeatDecoder heartbeatDecoder = new ReplicaHeartbeatDecoder();
  private final ExpandableArrayBuffer scratch = new ExpandableArrayBuffer();
  private final SourceHeartbeatEncoder heartbeat = new SourceHeartbeatEncoder();
  private final List<Replica> replicas = new ArrayList<>();
  private final BitSet displacedGatewayIds = new BitSet();
  private final Network network;
  private final Supplier<List<IngressConfig.Replica>> replicaSource;
  private final RandomGenerator random;
  private final long silenceTimeoutNs;
  private final LeaderProgress progress;
  private final NanoClock clock;
  private final MarketClock marketClock;
  private final Listener listener;
  private final Supplier<FirmRegistry> registry;

  private List<IngressConfig.Replica> followedReplicas = List.of();
  private @Nullable Replica leader;
  private long leaderTerm;
  private long epoch;
  private long incarnation;
  private boolean acceptsLogons;
  private boolean isCutOff;
  private boolean isAccepted;
  private boolean mustEvacuate;
  private boolean isSpaceExhausted;
  private boolean hasHadMarketTime;
  private long marketFrameIntervalNs;
  private long commitDelayNs;
  private long meanReadLength;
  private long requiredFrameIntervalNs;
  private double utilization;
  private long observedCommitIndex;
  private long observedHorizonNs;

  private long heartbeatDueNs;

  LeaderLink(IngressConfig config, Network network, LeaderProgress progress, Listener listener) {
    this.progress = progress;
    this.listener = listener;
    clock = network.getClock();
    marketClock = config.marketClock();
    registry = config.firmRegistry();
    requiredFrameIntervalNs = config.settings().frameIntervalNs();
    random = config.random();
    incarnation = random.nextLong();
    silenceTimeoutNs = 2 * config.settings().silenceTimeoutNs();
    heartbeat
        .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, headerEncoder)
        .sourceId(config.sourceId())
        .isDraining(Flag.NO);
    heartbeatDueNs = clock.nanoTime();

    this.network = network;
    replicaSource = config.replicas();
    updateReplicas();
  }

  /** Returns the connection to a leader that has accepted this source, or null. */
  @Nullable Connection getConnection() {
    return isAccepted && leader != null ? leader.link.getConnection() : null;
  }

  /**
   * Returns the open connections to the replicas in the configured order, but the leader's last.
   */
  List<Connection> listConnections() {
    return replicas.stream()
        .sorted(Comparator.comparing(replica -> replica.equals(leader)))
        .flatMap(replica -> Stream.ofNullable(replica.link.getConnection()))
        .toList();
  }

  long getNowNs() {
    return clock.nanoTime();
  }

  /** Returns the epoch of the last leader, or 0 before the first. */
  long getEpoch() {
    return epoch;
  }

  /** Tells the replicas, from the next {@link #maintainLinks} on, that this source is draining. */
  void announceDrain(long nowNs) {
    heartbeat.isDraining(Flag.YES);
    heartbeatDueNs = nowNs;
  }

  /** Returns whether the leader hands over the gateways that leave this worker. */
  boolean mustEvacuate() {
    return mustEvacuate && getConnection() != null;
  }

  /** Returns whether the last leader has halted trading for disk space. */
  boolean isSpaceExhausted() {
    return isSpaceExhausted;
  }

  /** Returns the latest horizon that a leader has released, or 0. */
  long getObservedHorizonNs() {
    return observedHorizonNs;
  }

  /** Returns the market's frame interval, or this worker's own until a leader has set one. */
  long getFrameIntervalNs() {
    return marketFrameIntervalNs > 0 ? marketFrameIntervalNs : requiredFrameIntervalNs;
  }

  void setUtilization(double value) {
    utilization = value;
  }

  void setCutOff(boolean value) {
    isCutOff = value;
  }

  void setAcceptsLogons(boolean value) {
    acceptsLogons = value;
  }

  /** Returns the leader's time from a slot's closure to its commit, without a queue. */
  long getCommitDelayNs() {
    return commitDelayNs;
  }

  /** Returns the mean length that the leader has read from a source since the last call. */
  long takeMeanReadLength() {
    long length = meanReadLength;
    meanReadLength = 0;
    return length;
  }

  void setRequiredFrameIntervalNs(long intervalNs) {
    requiredFrameIntervalNs = intervalNs;
  }

  /** Returns when the leader was last heard, if {@link #getConnection} is not null. */
  long getLastMessageTimeNs() {
    return Objects.requireNonNull(leader).lastMessageTimeNs;
  }

  /** Reconnects and sends heartbeats. */
  int maintainLinks(long nowNs) {

    boolean isHeartbeatDue = nowNs - heartbeatDueNs >= 0;
    if (isHeartbeatDue) {
      heartbeatDueNs = nowNs + HEARTBEAT_INTERVAL_NS;
      updateReplicas();
    }
    int workCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      ReconnectingLink link = replicas.get(index).link;
      workCount += link.doWork() + replicas.get(index).deliverHeldOutcomes(nowNs);
      if (isHeartbeatDue) {
        link.send(encodeHeartbeat(), 0, heartbeat.limit());
      }
    }
    return workCount;
  }

  /** Sends the request if there is a leader; the caller repeats it after each acceptance. */
  void sendLogonRequest(GatewaySession session) {
    Connection connection = getConnection();
    if (connection == null) {
      return;
    }
    LogonRequestEncoder request =
        new LogonRequestEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .gatewayId(session.gatewayId)
            .sessionId(session.sessionId)
            .clientInstanceId(session.logon.clientInstanceId())
            .attempt(session.logon.attempt())
            .renewalDigest(session.renewalDigest)
            .cancelsOnDisconnect(session.cancelsOnDisconnect ? Flag.YES : Flag.NO)
            .connectTimeNs(marketClock.getTimeNs() - (clock.nanoTime() - session.connectTimeNs))
            .isPublisher(session.isPublisher() ? Flag.YES : Flag.NO)
            .isConditional(
                session.logon.isConditional() && session.isPublisher() ? Flag.YES : Flag.NO)
            .isReconnect(session.logon.isReconnect() ? Flag.YES : Flag.NO);
    if (!connection.send(scratch, 0, request.limit())) {
      connection.close("the leader does not read logon requests");
    }
  }

  /** Without a leader no lease runs, so the renewal is dropped. */
  void sendLeaseRenewal(LeaseRenewal renewal, long secretDigest) {
    Connection connection = getConnection();
    if (connection != null) {
      RenewalReportEncoder message =
          new RenewalReportEncoder()
              .wrapAndApplyHeader(scratch, 0, headerEncoder)
              .gatewayId(renewal.gatewayId())
              .clientInstanceId(renewal.clientInstanceId())
              .number(renewal.number())
              .secretDigest(secretDigest);
      connection.send(scratch, 0, message.limit());
    }
  }

  /** Reports the gateway sequence up to which the rate limit admits orders at {@code nowNs}. */
  void sendAllowance(GatewaySession session, long sequenceLimit, long nowNs) {
    Connection connection = getConnection();
    if (connection != null) {
      AllowanceReportEncoder report =
          new AllowanceReportEncoder()
              .wrapAndApplyHeader(scratch, 0, headerEncoder)
              .gatewayId(session.gatewayId)
              .sessionId(session.sessionId)
              .sequenceLimit(sequenceLimit)
              .timeNs(marketClock.toMarketTimeNs(nowNs));
      // The next report replaces one that does not fit.
      connection.send(scratch, 0, report.limit());
    }
  }

  /** Sends the sessions' confirmations ahead of the fragments that wait. */
  void sendConfirmations(List<GatewaySession> sessions) {
    Connection connection = getConnection();
    if (connection != null && connection.getQueuedBytes() < MAX_CONFIRMATION_QUEUED_BYTES) {
      var message = new ConfirmationsEncoder().wrapAndApplyHeader(scratch, 0, headerEncoder);
      var gateways = message.gatewaysCount(sessions.size());
      for (GatewaySession session : sessions) {
        gateways
            .next()
            .gatewayId(session.gatewayId)
            .confirmedGatewaySequence(session.confirmedGatewaySequence)
            .clientInstanceId(session.logon.clientInstanceId());
      }
      connection.send(scratch, 0, message.limit());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each change replaces the list.
  private void updateReplicas() {
    List<IngressConfig.Replica> current = replicaSource.get();
    if (current == followedReplicas) {
      return;
    }
    for (Replica replica : List.copyOf(replicas)) {
      if (!current.contains(replica.config)) {
        replicas.remove(replica);
        replica.link.close();
      }
    }
    for (IngressConfig.Replica config : current) {
      if (!followedReplicas.contains(config)) {
        replicas.add(new Replica(network, config));
      }
    }
    followedReplicas = current;
  }

  private DirectBuffer encodeHeartbeat() {
    return heartbeat.epoch(epoch).observedCommitIndex(observedCommitIndex).buffer();
  }

  /** A leader sends the registry only once its log has every commit that this node has seen. */
  private void selectLeader() {
    if (!registry.get().isLoaded()) {
      return;
    }
    Replica best = null;
    long bestTerm = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      if (replica.term > bestTerm && registry.get().permitsEpoch(replica.leaderEpoch)) {
        best = replica;
        bestTerm = replica.term;
      }
    }
    // A term has one leader, and a closed connection resets its term to 0.
    if (bestTerm == leaderTerm && (best == null || best.leaderEpoch == epoch)) {
      return;
    }
    leader = best;
    leaderTerm = bestTerm;
    isAccepted = false;
    if (best != null) {
      adoptEpoch(best.leaderEpoch);
      SourceResumeEncoder resume =
          new SourceResumeEncoder()
              .wrapAndApplyHeader(scratch, 0, headerEncoder)
              .term(bestTerm)
              .incarnation(incarnation)
              .observedHorizonNs(observedHorizonNs)
              .lastHandoverFragmentNumber(listener.getLastHandoverFragmentNumber());
      best.link.send(scratch, 0, resume.limit());
    }
  }

  private void adoptEpoch(long leaderEpoch) {
    if (epoch != 0 && epoch != leaderEpoch) {
      IngressMonitor.LOG.warn(
          "Closing all sessions: the log's epoch changed from {} to {}",
          Long.toHexString(epoch),
          Long.toHexString(leaderEpoch));
      incarnation = random.nextLong();
      observedCommitIndex = 0;
      observedHorizonNs = 0;

      listener.onEpochChanged();
    }
    epoch = leaderEpoch;
  }

  private void onSourceAccepted(SourceAcceptedDecoder message) {
    if (message.term() == leaderTerm) {
      var gatewayIdsBySession = new LinkedHashMap<Long, Integer>();
      message.sessions().forEach(it -> gatewayIdsBySession.put(it.sessionId(), it.gatewayId()));
      isAccepted = true;
      mustEvacuate = false;
      listener.onSourceAccepted(gatewayIdsBySession);
    }
  }

  private void onSourceStatus(SourceStatusDecoder status, long nowNs) {
    // An ingress that is only starting must not be excluded.
    hasHadMarketTime |= marketClock.isSynchronized();
    SourceReportEncoder report =
        new SourceReportEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .echoNs(status.leaderTimeNs())
            .isCutOff(isCutOff ? Flag.YES : Flag.NO)
            .acceptsLogons(acceptsLogons ? Flag.YES : Flag.NO)
            .utilization((float) utilization)
            .requiredFrameIntervalNs((int) requiredFrameIntervalNs)
            .isClockDoubtful(hasHadMarketTime && marketClock.isDoubtful() ? Flag.YES : Flag.NO);
    Objects.requireNonNull(leader).link.send(scratch, 0, report.limit());
    mustEvacuate = status.mustEvacuate() == Flag.YES;
    isSpaceExhausted =
        headerDecoder.blockLength() > SourceStatusDecoder.isSpaceExhaustedEncodingOffset()
            && status.isSpaceExhausted() == Flag.YES;
    progress.update(epoch, leaderTerm, status.positionNs(), mustEvacuate);
    marketFrameIntervalNs = status.frameIntervalNs();
    commitDelayNs = status.commitDelayNs();
    if (headerDecoder.blockLength() > SourceStatusDecoder.meanReadLengthEncodingOffset()) {
      meanReadLength += status.meanReadLength();
    }
    displacedGatewayIds.clear();
    for (var gateway : status.displacedGateways()) {
      displacedGatewayIds.set(gateway.gatewayId());
    }
    if (!displacedGatewayIds.isEmpty()) {
      listener.onGatewaysDisplaced(displacedGatewayIds, nowNs);
    }
  }

  private void onLeaderMessage(DirectBuffer buffer, int offset, int length, long nowNs) {
    switch (headerDecoder.templateId()) {
      case OutcomesDecoder.TEMPLATE_ID -> {
        outcomesDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        observedCommitIndex = Math.max(observedCommitIndex, outcomesDecoder.commitIndex());
        observedHorizonNs = Math.max(observedHorizonNs, outcomesDecoder.horizonNs());
        listener.onOutcomes(
            outcomesDecoder.resolvedFragmentNumber(),
            buffer,
            outcomesDecoder.limit(),
            offset + length,
            nowNs);
      }
      case SourceStatusDecoder.TEMPLATE_ID ->
          onSourceStatus(
              new SourceStatusDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder), nowNs);
      case LogonAcceptedDecoder.TEMPLATE_ID ->
          listener.onLogonAccepted(
              new LogonAcceptedDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder), nowNs);
      case SessionClosedDecoder.TEMPLATE_ID -> {
        var message = new SessionClosedDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder);
        listener.onSessionClosed(message.sessionId(), message.reason(), nowNs);
      }
      case LimitedGatewaysDecoder.TEMPLATE_ID -> {
        var message =
            new LimitedGatewaysDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder);
        byte[] gatewayIds = new byte[message.gatewayIdsLength()];
        message.getGatewayIds(gatewayIds, 0, gatewayIds.length);
        listener.onLimitedGateways(BitSet.valueOf(gatewayIds));
      }
      case MarketFitUpdateDecoder.TEMPLATE_ID -> {
        var fit = new UnsafeBuffer();
        var message =
            new MarketFitUpdateDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder);
        boolean hasSlew =
            headerDecoder.blockLength() >= MarketFitUpdateDecoder.BLOCK_LENGTH
                && message.marketSlewNs() != MarketFitUpdateDecoder.marketSlewNsNullValue();
        message.wrapFit(fit);
        listener.onMarketFit(
            MarketFit.decode(fit, 0, fit.capacity()),
            hasSlew ? OptionalLong.of(message.marketSlewNs()) : OptionalLong.empty());
      }
      default -> throw new FormatException("unknown templateId " + headerDecoder.templateId());
    }
  }

  private final class Replica implements ConnectionHandler {
    final IngressConfig.Replica config;
    final ReconnectingLink link;
    final EarlyOutcomes earlyOutcomes = new EarlyOutcomes(marketClock);
    final ReplicaSilenceTimeout silenceTimeout = new ReplicaSilenceTimeout(silenceTimeoutNs);
    long term;
    long leaderEpoch;
    long lastMessageTimeNs;

    Replica(Network network, IngressConfig.Replica replica) {
      config = replica;
      link = new ReconnectingLink(network, replica.address(), replica.security(), this);
      link.setIdleTimeoutNs(silenceTimeoutNs);
      link.setConnectTimeoutNs(CONNECT_TIMEOUT_NS);
    }

    @Override
    public void onConnected(Connection connection) {
      lastMessageTimeNs = clock.nanoTime();
      connection.send(encodeHeartbeat(), 0, heartbeat.limit());
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      silenceTimeout.recordGap(receiveTimeNs - lastMessageTimeNs);
      link.setIdleTimeoutNs(silenceTimeout.getTimeoutNs());
      lastMessageTimeNs = receiveTimeNs;

      int templateId = MessageSchema.SEQUENCER.readTemplateId(buffer, offset, length);
      headerDecoder.wrap(buffer, offset);
      if (templateId == ReplicaHeartbeatDecoder.TEMPLATE_ID) {
        term = heartbeatDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder).leaderTerm();
        leaderEpoch = heartbeatDecoder.epoch();

        selectLeader();
      } else if (templateId == OutcomeReplyDecoder.TEMPLATE_ID) {
        var reply = new OutcomeReplyDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder);
        listener.onOutcomeReply(reply, offset + length, receiveTimeNs);
      } else if (!equals(leader)) {
        return;
      } else if (templateId == SourceAcceptedDecoder.TEMPLATE_ID) {
        onSourceAccepted(
            new SourceAcceptedDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder));
      } else if (isAccepted && !tryHoldOutcomes(connection, buffer, offset, length)) {
        onLeaderMessage(buffer, offset, length, receiveTimeNs);
      }
    }

    int deliverHeldOutcomes(long nowNs) {
      return earlyOutcomes.deliverDueMessage(this, nowNs);
    }

    private boolean tryHoldOutcomes(
        Connection connection, DirectBuffer buffer, int offset, int length) {
      if (headerDecoder.templateId() != OutcomesDecoder.TEMPLATE_ID) {
        return false;
      }
      long sendTimeNs =
          outcomesDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder).sendTimeNs();
      return earlyOutcomes.tryHoldMessage(
          connection, buffer, offset, length, sendTimeNs, clock.nanoTime());
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (equals(leader)) {
        IngressMonitor.LOG.warn("Lost the leader at {}: {}", link.getAddress(), reason);
      }
      term = 0;
      selectLeader();
    }
  }
}
