package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.core.clock.PathDelayEstimator;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.sbe.feed.HeartbeatEncoder;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.protocol.sbe.feed.ProgressDecoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeEncoder;
import org.bilbrook.protocol.sbe.feed.SealRequestDecoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.Subscription;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.KeySeal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key connection of one participant. */
final class ParticipantSession implements ConnectionHandler {
  /** The codecs that the sessions of one worker share, to stay in the processor's cache. */
  static final class Codecs {
    final FeedCodec codec = new FeedCodec();
    final KeyEncoder key = new KeyEncoder();
    final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    final ProgressDecoder progress = new ProgressDecoder();
    final Probe probe = new Probe();
    final KeySeal seal = new KeySeal();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ParticipantSession.class);
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SILENCE_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long IDLE_TIMEOUT_S = 5;
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** The first round trips include the logon's own queueing, and would overstate the path. */
  private static final int MIN_ECHO_COUNT = 8;

  /** A client sends about 10 reports a second; far more would take time from other firms' keys. */
  private static final int MAX_REPORT_COUNT_PER_SECOND = 500;

  private final Connection connection;
  private final int protocolVersion;
  private final Subscription subscription;
  private final ReleaseSettings settings;
  private final MarketClock marketClock;
  private final Codecs codecs;
  private final DeliveryRecorder recorder;
  private final Consumer<ParticipantSession> onClosed;
  private final PathDelayEstimator pathDelay = new PathDelayEstimator();

  private Firm firm;
  private byte @Nullable [] sealSecret;
  private long nextKeyIndex;
  private Connection lastKeyConnection;
  private int echoCount;
  private long compensationNs;
  private int plannedCompensationNs;
  private long probeMonotonicNs;
  private long probeReceiveTimeNs;
  private long lastReportTimeNs;
  private long reportPeriodStartNs;
  private int periodReportCount;
  private long reportedLagNs;
  private boolean isSilent;
  private boolean hasSentKey;
  private long nextHeartbeatTimeNs;

  ParticipantSession(
      TreeNode node,
      Connection connection,
      Firm firm,
      int protocolVersion,
      Subscription subscription,
      Codecs codecs,
      DeliveryRecorder recorder,
      Consumer<ParticipantSession> onClosed) {
    this.connection = connection;
    lastKeyConnection = connection;
    this.firm = firm;
    this.protocolVersion = protocolVersion;
    this.subscription = subscription;
    this.codecs = codecs;
    this.recorder = recorder;
    this.onClosed = onClosed;
    settings = node.settings();
    marketClock = node.marketClock();
    lastReportTimeNs = node.getMonotonicTimeNs();
    reportPeriodStartNs = lastReportTimeNs;
    nextHeartbeatTimeNs = lastReportTimeNs;
    connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
    updateCompensation();
  }

  int getFirmId() {
    return firm.id();
  }

  String getFirmName() {
    return firm.name();
  }

  Subscription getSubscription() {
    return subscription;
  }

  long getCompensationNs() {
    return compensationNs;
  }

  /** Fixes the compensation for the key that is being planned, and returns it. */
  int fixCompensationNs() {
    plannedCompensationNs = (int) compensationNs;
    return plannedCompensationNs;
  }

  int getPlannedCompensationNs() {
    return plannedCompensationNs;
  }

  /** Returns whether the participant is not receiving live batches within the spread target. */
  boolean isLagging() {
    return isSilent || !subscription.isAccepting() || reportedLagNs > settings.spreadTargetNs();
  }

  /** Adopts the firm's current entry, whose pinned delay may have changed. */
  void setFirm(Firm currentFirm) {
    firm = currentFirm;
    updateCompensation();
  }

  /** Queues {@code key} without flushing, and returns whether it is marked late. */
  boolean queueKey(PendingKey key, long nowNs, boolean isRelayDegraded) {
    boolean isLate =
        nowNs + plannedCompensationNs > key.releaseTimeNs + settings.spreadTargetNs()
            || !marketClock.isSynchronized()
            || isSilent
            || connection.getQueuedBytes() > 0;
    FeedCodec codec = codecs.codec;
    KeyEncoder encoder =
        codec
            .startMessage(codecs.key)
            .ciphertextId(key.ciphertextId)
            .batchNumber(key.batchNumber)
            .putKey(key.bytes, 0, key.bytes.length)
            .putDigest(key.digest, 0, key.digest.length)
            .releaseTimeNs(key.releaseTimeNs)
            .pathCompensationNs(plannedCompensationNs)
            .clockBoundNs((int) Math.min(marketClock.getBoundNs(), Integer.MAX_VALUE));
    encoder
        .flags()
        .clear()
        .late(isLate)
        .hold(settings.trustedHold() && marketClock.isSynchronized())
        .relayDegraded(isRelayDegraded);
    encodeRelayTime(encoder.relayTime(), nowNs);
    int length =
        protocolVersion == FeedCodec.FIRST_VERSION
            ? codec.convertKeyToFirstVersion()
            : FeedCodec.HEADER_LENGTH + encoder.encodedLength();
    if (sealSecret == null) {
      connection.send(codec.getSendBuffer(), 0, length);
    } else {
      DirectBuffer sealed =
          codecs.seal.sealKey(sealSecret, nextKeyIndex, codec.getSendBuffer(), length);
      lastKeyConnection = subscription.selectKeyConnection(key.ciphertextId);
      // The client waits for every index, so a message that a full queue rejects takes none.
      nextKeyIndex += lastKeyConnection.send(sealed, 0, sealed.capacity()) ? 1 : 0;
    }
    hasSentKey = true;
    return isLate;
  }

  void flushKeys() {
    lastKeyConnection.flush();
  }

  /** Applies the timeouts, and sends a heartbeat if no key was sent during the last interval. */
  void runTimers(long nowNs, long settledBatchNumber, boolean isRelayDegraded) {
    if (nowNs - nextHeartbeatTimeNs < 0) {
      return;
    }
    nextHeartbeatTimeNs = nowNs + HEARTBEAT_INTERVAL_NS;
    boolean wasSilent = isSilent;
    isSilent = nowNs - lastReportTimeNs > SILENCE_LIMIT_NS;
    // It takes two runs, so that a pause of this relay does not close every connection.
    if (wasSilent && nowNs - lastReportTimeNs > TimeUnit.SECONDS.toNanos(IDLE_TIMEOUT_S)) {
      connection.close("no Progress message for " + IDLE_TIMEOUT_S + " s");
    } else if (!hasSentKey) {
      FeedCodec codec = codecs.codec;
      HeartbeatEncoder encoder =
          codec.startMessage(codecs.heartbeat).releasedBatchNumber(settledBatchNumber);
      encoder.flags().clear().relayDegraded(isRelayDegraded);
      encodeRelayTime(encoder.relayTime(), marketClock.getTimeNs());
      codec.sendMessage(connection, encoder);
      connection.flush();
    }
    hasSentKey = false;
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    FeedCodec codec = codecs.codec;

    limitReportRate(receiveTimeNs);
    if (codec.readHeader(buffer, offset, length) == SealRequestDecoder.TEMPLATE_ID
        && sealSecret == null) {
      sealSecret = new byte[SealRequestDecoder.secretLength()];
      codec.wrapDecoder(new SealRequestDecoder()).getSecret(sealSecret, 0, sealSecret.length);
      return;
    }
    ProgressDecoder progress = codec.wrapDecoder(codecs.progress);
    subscription.setRequested(progress.isLiveRequested() != 0);
    reportedLagNs = progress.maxLagNs();
    lastReportTimeNs = receiveTimeNs;
    isSilent = false;
    if (marketClock.isSynchronized()) {
      addProbe(
          codecs.probe.decode(
              codec.getMessage(), FeedCodec.HEADER_LENGTH + ProgressDecoder.probeEncodingOffset()),
          marketClock.toMarketTimeNs(receiveTimeNs));
      recorder.recordProgress(
          firm.id(), progress.nextBatchNumber(), reportedLagNs, probeReceiveTimeNs);
    }
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    LOGGER.debug("participant {} disconnected: {}", firm.name(), reason);
    onClosed.accept(this);
  }

  private void limitReportRate(long nowNs) {
    if (nowNs - reportPeriodStartNs > TimeUnit.SECONDS.toNanos(1)) {
      reportPeriodStartNs = nowNs;
      periodReportCount = 0;
    }
    if (++periodReportCount > MAX_REPORT_COUNT_PER_SECOND) {
      throw new IllegalStateException(
          "more than " + MAX_REPORT_COUNT_PER_SECOND + " Progress messages in one second");
    }
  }

  private void addProbe(Probe probe, long receiveTimeNs) {
    probeMonotonicNs = probe.getMonotonicNs();
    probeReceiveTimeNs = receiveTimeNs;
    // The round trips of a lagging reader measure its queue, not its path.
    if (probe.getEchoNs() != Probe.NO_ECHO && !isLagging()) {
      pathDelay.addProbe(probe, receiveTimeNs);
      echoCount = Math.min(MIN_ECHO_COUNT, echoCount + 1);
      updateCompensation();
    }
  }

  private void updateCompensation() {
    long delayNs = firm.limits().pinnedDelayNs();
    if (delayNs == Firm.MEASURED_DELAY) {
      delayNs = echoCount < MIN_ECHO_COUNT ? 0 : pathDelay.getDownlinkDelayNs();
    }
    compensationNs = Math.clamp(delayNs, 0, settings.maxPathCompensationNs());
  }

  private void encodeRelayTime(RelayTimeEncoder encoder, long nowNs) {
    encoder
        .sendTimeNs(marketClock.isSynchronized() ? nowNs : 0)
        .probeMonotonicNs(probeMonotonicNs)
        .probeReceiveTimeNs(probeReceiveTimeNs);
  }
}
