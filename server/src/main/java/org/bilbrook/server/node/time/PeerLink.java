package org.bilbrook.server.node.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.time.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.time.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.time.TimeProbeDecoder;
import org.bilbrook.protocol.sbe.time.TimeProbeEncoder;
import org.bilbrook.protocol.sbe.time.TimeProbeEncoder.HealthReportEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Exchanges probes with one peer. Both ends send periodically and echo the other's last probe. */
final class PeerLink implements ConnectionHandler {
  static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(5);
  static final long MAX_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(20);
  private static final long STALE_NS = MILLISECONDS.toNanos(500);
  private static final int MIN_PROBE_LENGTH =
      MessageSchema.HEADER_LENGTH + TimeProbeDecoder.BLOCK_LENGTH + HealthReportEncoder.HEADER_SIZE;
  private static final int MAX_MESSAGE_LENGTH = 1024;
  private static final int MAX_QUEUED_BYTES = 16 * 1024;
  private static final ReferenceEstimate NO_REFERENCE = new ReferenceEstimate(0, 0, -1);

  /** The end of a link whose monotonic clock has jumped. */
  enum JumpSource {
    NONE,
    OWN,
    PEER,
    UNKNOWN
  }

  /** Each end's real time minus its monotonic time, at this node's {@code timeNs}. */
  private record HostOffsets(long timeNs, long ownNs, long peerNs) {}

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final TimeProbeEncoder encoder = new TimeProbeEncoder();
  private final TimeProbeDecoder decoder = new TimeProbeDecoder();
  private final JumpDetector jumpDetector = new JumpDetector();
  private final JumpAttribution jumpAttribution;
  private final String peerName;
  private final HostClock host;
  private final PeerTable peerTable;

  private int peerIndex;
  private @Nullable Connection connection;
  private long probeIntervalNs = PROBE_INTERVAL_NS;
  private long sendTimeNs;

  // The last probe received on the current connection; valid if peerTime is not null.
  private @Nullable NodeTime peerTime;
  private long remoteSendTimeNs;
  private long receiveTimeNs;
  private boolean hasEcho;
  private long echoSendTimeNs;
  private long verifiedTimeNs = Long.MIN_VALUE;

  /** It outlives a connection, so that a reconnection during a delay keeps the offset. */
  private @Nullable OscillatorTracker tracker;

  private boolean isKernelShared;
  private JumpSource jumpSource = JumpSource.NONE;
  private boolean isOwnTimeDisputed;

  // A jump can show only some probes later, so only the older sample is certain to precede it.
  private HostOffsets latestOffsets = new HostOffsets(0, 0, 0);
  private HostOffsets previousOffsets = latestOffsets;

  PeerLink(int peerIndex, String peerName, HostClock host, PeerTable peerTable) {
    this.peerName = peerName;
    this.peerTable = peerTable;
    this.peerIndex = peerIndex;
    this.host = host;
    jumpAttribution = new JumpAttribution(host.monotonicClock().nanoTime());
  }

  /** Sends {@code ownTime} in a probe if one is due. */
  int sendDueProbe(NodeTime ownTime, long nowNs) {
    jumpAttribution.recordOwnTime(nowNs);
    if (connection == null || nowNs - sendTimeNs < getProbeIntervalNs()) {
      return 0;
    }
    sendTimeNs = nowNs;
    MutableDirectBuffer buffer = connection.claim(MAX_MESSAGE_LENGTH);
    if (buffer != null) {
      encodeProbe(buffer, ownTime);
      connection.commit(encoder.limit());
      connection.flush();
    }
    return 1;
  }

  long getProbeIntervalNs() {
    return connection == null || (hasEcho && isKernelShared)
        ? MAX_PROBE_INTERVAL_NS
        : probeIntervalNs;
  }

  /** Sets the interval that applies while the peer is on another kernel. */
  void setProbeIntervalNs(long newProbeIntervalNs) {
    probeIntervalNs = newProbeIntervalNs;
  }

  /** Returns the peer's clocks at {@code nowNs}, or null without enough recent probes. */
  @Nullable PeerView createView(long nowNs) {
    if (peerTime == null || tracker == null || !hasEcho || nowNs - echoSendTimeNs > STALE_NS) {
      return null;
    }
    if (isKernelShared) {
      return new PeerView(peerIndex, peerTime, nowNs, 0, 0, 0, true);
    }
    if (!tracker.isSettled()) {
      return null;
    }
    long remoteTimeNs = tracker.toRemoteTimeNs(nowNs);
    return new PeerView(
        peerIndex,
        peerTime,
        remoteTimeNs,
        tracker.getRate(),
        tracker.getRateBound(),
        tracker.getBoundNs(),
        false);
  }

  /** Returns whether the peer has recently reported that it has market time. */
  boolean isPeerSynchronized(long nowNs) {
    return peerTime != null
        && peerTime.isSynchronized()
        && hasEcho
        && nowNs - echoSendTimeNs <= STALE_NS;
  }

  /**
   * Returns the monotonic send time of the last probe whose arrival on another kernel matched the
   * tracked offset, or {@link Long#MIN_VALUE}.
   */
  long getVerifiedTimeNs() {
    return verifiedTimeNs;
  }

  /** Returns whose jump is the reason that the offset is being learned again. */
  JumpSource getJumpSource(long nowNs) {
    return nowNs - receiveTimeNs > STALE_NS ? JumpSource.NONE : jumpSource;
  }

  /** See {@link JumpAttribution#isOwnTimeDisputed}. It lasts until the offset is learned again. */
  boolean isOwnTimeDisputed(long nowNs) {
    return isOwnTimeDisputed && nowNs - receiveTimeNs <= STALE_NS;
  }

  JumpDetector getJumpDetector() {
    return jumpDetector;
  }

  /** Returns whether a recent probe shows a jump that may be this node's. */
  boolean isOwnJumpPossible(long nowNs) {
    return jumpDetector.isContradicted()
        && jumpSource != JumpSource.PEER
        && nowNs - receiveTimeNs <= STALE_NS;
  }

  void setPeerIndex(int index) {
    peerIndex = index;
  }

  void closeConnection(String reason) {
    if (connection != null) {
      connection.close(reason);
    }
  }

  @Override
  public void onConnected(Connection newConnection) {
    closeConnection("the peer has reconnected");
    connection = newConnection;
    connection.setMaxMessageLength(MAX_MESSAGE_LENGTH);
    connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
    sendTimeNs = host.monotonicClock().nanoTime() - probeIntervalNs;
    jumpDetector.reset();
    peerTime = null;
    hasEcho = false;
    isKernelShared = host.kernelId() != HostClock.UNKNOWN_KERNEL;
  }

  @Override
  public void onClosed(Connection closedConnection, String reason) {
    if (closedConnection.equals(connection)) {
      connection = null;
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long newReceiveTimeNs) {
    int templateId = MessageSchema.TIME.readTemplateId(buffer, offset, length);
    if (templateId != TimeProbeDecoder.TEMPLATE_ID || length < MIN_PROBE_LENGTH) {
      throw new FormatException(
          "time message has templateId %d and length %d, expected %d and at least %d"
              .formatted(templateId, length, TimeProbeDecoder.TEMPLATE_ID, MIN_PROBE_LENGTH));
    }
    TimeProbeDecoder probe = decoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
    jumpAttribution.recordProbe(probe.sendTimeNs(), newReceiveTimeNs, peerTime == null);
    peerTime = decodeNodeTime(probe);
    remoteSendTimeNs = probe.sendTimeNs();
    receiveTimeNs = newReceiveTimeNs;
    isKernelShared &= probe.kernelId() == host.kernelId();
    if (probe.hasEcho() != 0) {
      boolean isNewEcho = echoSendTimeNs != probe.echoSendTimeNs();
      echoSendTimeNs = probe.echoSendTimeNs();
      addExchange(probe.echoReceiveTimeNs(), peerTime);
      hasEcho = true;
      if (isNewEcho) {
        recordHealth(probe);
      }
    }
  }

  private void recordHealth(TimeProbeDecoder probe) {
    long heldNs = remoteSendTimeNs - probe.echoReceiveTimeNs();
    List<Long> delaysNs = new ArrayList<>();
    probe.healthReport().forEach(entry -> delaysNs.add(entry.delayNs()));
    var report = new PeerTable.Report(delaysNs, probe.isSlow() != 0);
    peerTable.recordExchange(
        peerName, receiveTimeNs - echoSendTimeNs - heldNs, report, receiveTimeNs);
  }

  private void addExchange(long echoReceiveTimeNs, NodeTime peer) {
    // Virtual machines restored from one snapshot share a boot id, so causality must agree too.
    isKernelShared &=
        echoReceiveTimeNs - echoSendTimeNs >= 0 && receiveTimeNs - remoteSendTimeNs >= 0;
    boolean wasSettled = tracker != null && tracker.isSettled();
    if (tracker != null
        && tracker.addExchange(
            echoSendTimeNs, echoReceiveTimeNs, remoteSendTimeNs, receiveTimeNs)) {
      if (tracker.isSettled()) {
        if (!wasSettled) {
          jumpDetector.reset();
          jumpAttribution.reset();
        }
        if (!isKernelShared) {
          jumpDetector.updateBaseline(tracker, receiveTimeNs);
          jumpAttribution.updateBaseline(
              echoSendTimeNs, echoReceiveTimeNs, receiveTimeNs, tracker, peer);
        }
        jumpSource = JumpSource.NONE;
        isOwnTimeDisputed = false;
        verifiedTimeNs = isKernelShared ? Long.MIN_VALUE : echoSendTimeNs;
      }
    } else {
      if (tracker != null && wasSettled && !isKernelShared) {
        long jumpNs = remoteSendTimeNs - tracker.toRemoteTimeNs(receiveTimeNs);
        jumpSource = findJumpSource(jumpNs, peer.hostOffsetNs());
      }
      tracker = new OscillatorTracker(receiveTimeNs, remoteSendTimeNs);
    }
    jumpDetector.addExchange(echoSendTimeNs, echoReceiveTimeNs, remoteSendTimeNs, receiveTimeNs);
    if (!tracker.isSettled() && !isKernelShared) {
      // The first exchanges after a jump can be too slow to prove its size.
      jumpAttribution.addExchange(
          echoSendTimeNs, echoReceiveTimeNs, remoteSendTimeNs, receiveTimeNs, peer);
      isOwnTimeDisputed |= jumpAttribution.isOwnTimeDisputed();
      if (jumpSource == JumpSource.UNKNOWN) {
        jumpSource = jumpAttribution.findSuspendedEnd();
      }
    }
    if (!tracker.isSettled() || receiveTimeNs - latestOffsets.timeNs() >= STALE_NS) {
      previousOffsets = latestOffsets;
      latestOffsets = new HostOffsets(receiveTimeNs, host.measureOffsetNs(), peer.hostOffsetNs());
    }
  }

  /**
   * Returns the end whose monotonic clock has moved against its own real-time clock. The peer's
   * monotonic clock has gained at least {@code jumpNs} on this node's.
   */
  private JumpSource findJumpSource(long jumpNs, long peerHostOffsetNs) {
    int sign = Long.signum(jumpNs);
    long ownChangeNs = sign * (host.measureOffsetNs() - previousOffsets.ownNs());
    long peerChangeNs = sign * (previousOffsets.peerNs() - peerHostOffsetNs);
    long maxDriftNs =
        (long) (WallClockFollower.MAX_HOST_SLEW * (receiveTimeNs - previousOffsets.timeNs()));
    if (Math.max(ownChangeNs, peerChangeNs) > Math.max(maxDriftNs, Math.abs(jumpNs) / 2)) {
      return ownChangeNs > peerChangeNs ? JumpSource.OWN : JumpSource.PEER;
    }
    // In a connection's first exchange, a new offset only shows that the peer has rebooted.
    return hasEcho ? JumpSource.UNKNOWN : JumpSource.NONE;
  }

  private void encodeProbe(MutableDirectBuffer buffer, NodeTime time) {
    ReferenceEstimate reference = time.reference() == null ? NO_REFERENCE : time.reference();
    encoder
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .echoSendTimeNs(remoteSendTimeNs)
        .echoReceiveTimeNs(receiveTimeNs)
        .kernelId(host.kernelId())
        .hostOffsetNs(host.measureOffsetNs())
        .hostSlew(time.hostSlew())
        .anchorMonotonicNs(time.mapping().anchorMonotonicNs())
        .anchorMarketNs(time.mapping().anchorMarketNs())
        .slew(time.mapping().slew())
        .stepFloorNs(time.stepFloorNs())
        .medianLinkBoundNs(time.medianLinkBoundNs())
        .majorityBoundNs(time.majorityBoundNs())
        .referenceOffsetNs(reference.offsetNs())
        .referenceSlew(reference.slew())
        .referenceBoundNs(reference.boundNs())
        .hasEcho((short) (peerTime != null ? 1 : 0))
        .isSynchronized((short) (time.isSynchronized() ? 1 : 0))
        .isDoubtful((short) (time.isDoubtful() ? 1 : 0));
    PeerTable.Report report = peerTable.getOwnReport();
    encoder.isSlow((short) (report.isSlow() ? 1 : 0));
    HealthReportEncoder reportEncoder = encoder.healthReportCount(report.delaysNs().size());
    report.delaysNs().forEach(delayNs -> reportEncoder.next().delayNs(delayNs));
    encoder.sendTimeNs(host.monotonicClock().nanoTime());
  }

  private static NodeTime decodeNodeTime(TimeProbeDecoder probe) {
    return new NodeTime(
        new TimeMapping(probe.anchorMonotonicNs(), probe.anchorMarketNs(), probe.slew()),
        probe.hostOffsetNs(),
        probe.hostSlew(),
        probe.stepFloorNs(),
        probe.medianLinkBoundNs(),
        probe.majorityBoundNs(),
        probe.referenceBoundNs() < 0
            ? null
            : new ReferenceEstimate(
                probe.referenceOffsetNs(), probe.referenceSlew(), probe.referenceBoundNs()),
        probe.isSynchronized() != 0,
        probe.isDoubtful() != 0);
  }
}
