package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.CiphertextFanout;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.feed.FeedCodec;

/**
 * One live thread of a relay. It forwards ciphertext and keys to child relays at once, and to
 * participants it forwards ciphertext at once and keys at their release time. It never decrypts or
 * retransmits: a participant fills any gap from the worker's replay thread.
 */
public final class RelayWorker implements Agent {
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Every session's timers run within this many timer intervals. */
  private static final int TIMER_SLICE_COUNT = 25;

  private final TreeNode node;
  private final Supplier<FirmRegistry> registry;
  private final ReleasedWatermark watermark;
  private final DeliveryRecorder recorder;
  private final CiphertextFanout fanout;
  private final ChildRelays children;
  private final ParentLinks parents;
  private final FirmAcceptor acceptor;
  private final WorkerMeasurements measurements;
  private final KeyReleaser releaser;
  private final List<ParticipantSession> sessions = new ArrayList<>();
  private final ParticipantSession.Codecs codecs = new ParticipantSession.Codecs();

  private long lastKeyBatchNumber;
  private long leaderContactTimeNs;
  private long nextTimerTimeNs;
  private long nextReportTimeNs;
  private int timerSessionIndex;
  private long registryVersion;
  private volatile WorkerStatus status = WorkerStatus.INITIAL;

  /** Listens on the ports of worker {@code workerIndex}, on the network of {@code node}. */
  public RelayWorker(
      TreeNode node,
      int workerIndex,
      Supplier<FirmRegistry> registry,
      ReleasedWatermark watermark,
      DeliveryRecorder recorder) {
    this.node = node;
    this.registry = registry;
    this.watermark = watermark;
    this.recorder = recorder;
    NodePorts ports = node.config().ports();
    fanout =
        new CiphertextFanout(
            node, ports.getFirmDataPort(workerIndex), ports.getFirmReplayPort(workerIndex));
    children = new ChildRelays(node, ports.getPeerPort(workerIndex), fanout);
    parents = new ParentLinks(node, workerIndex, new Upstream());
    acceptor =
        new FirmAcceptor(
            node,
            ports.getFirmPort(workerIndex),
            registry,
            node.settings().maxConnectionsPerFirm(),
            FirmAcceptor.OverflowPolicy.REJECT_NEWEST,
            this::addSession);
    measurements = new WorkerMeasurements(node.settings());
    releaser = new KeyReleaser(node, fanout, sessions, watermark, measurements, recorder);
    nextTimerTimeNs = node.getMonotonicTimeNs();
    nextReportTimeNs = nextTimerTimeNs;
    leaderContactTimeNs = nextTimerTimeNs - ReleasedWatermark.LEADER_TIMEOUT_NS;
  }

  /** Returns a recent status. Thread-safe. */
  public WorkerStatus getStatus() {
    return status;
  }

  @Override
  public int doWork() {
    int workCount = releaser.doWork();
    long nowNs = node.getMonotonicTimeNs();
    if (nowNs - nextTimerTimeNs >= 0 && !releaser.isBusy()) {
      nextTimerTimeNs = nowNs + TIMER_INTERVAL_NS;
      parents.maintainLinks();
      runSessionTimers(nowNs);
      if (nowNs - nextReportTimeNs >= 0) {
        nextReportTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
        runPeriodicTasks(nowNs);
      }
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "relay";
  }

  private ConnectionHandler addSession(Connection connection, Firm firm, int protocolVersion) {
    var session =
        new ParticipantSession(
            node,
            connection,
            firm,
            protocolVersion,
            fanout.addSubscription(connection, false),
            codecs,
            recorder,
            this::removeSession);
    sessions.add(session);
    return session;
  }

  private void removeSession(ParticipantSession session) {
    sessions.remove(session);
    fanout.removeSubscription(session.getSubscription());
  }

  private boolean hasLeader(long nowNs) {
    return nowNs - leaderContactTimeNs < ReleasedWatermark.LEADER_TIMEOUT_NS;
  }

  /** Takes a slice of the sessions, so that heartbeats to all of them cannot delay a key. */
  private void runSessionTimers(long nowNs) {
    boolean isDegraded =
        !hasLeader(nowNs) || measurements.isDegraded(node.marketClock().getTimeNs());
    for (int i = Math.ceilDiv(sessions.size(), TIMER_SLICE_COUNT); i > 0; i--) {
      timerSessionIndex = (timerSessionIndex + 1) % sessions.size();
      sessions
          .get(timerSessionIndex)
          .runTimers(nowNs, releaser.getSettledBatchNumber(), isDegraded);
    }
  }

  private void runPeriodicTasks(long nowNs) {
    acceptor.closeExpired(nowNs);
    fanout.closeExpired(nowNs);
    refreshFirms();
    children.sendHeartbeat(
        parents.getTerm(),
        hasLeader(nowNs) ? releaser.getReleasedBatchNumber() : FeedCodec.UNKNOWN_BATCH_NUMBER,
        nowNs);
    List<String> lateParticipants = new ArrayList<>();
    int liveCount = 0;
    long maxCompensationNs = 0;
    for (ParticipantSession session : sessions) {
      liveCount += session.getSubscription().isAccepting() ? 1 : 0;
      if (session.isLagging()) {
        lateParticipants.add(session.getFirmName());
      } else {
        maxCompensationNs = Math.max(maxCompensationNs, session.getCompensationNs());
      }
    }
    TreeTiming timing =
        measureTiming(liveCount, maxCompensationNs).combineWith(children.combineTimings());
    parents.sendReport(timing, nowNs);
    status =
        new WorkerStatus(
            parents.getTerm(),
            releaser.getReleasedBatchNumber(),
            sessions.size(),
            lateParticipants,
            children.getChildCount(),
            measurements.getDeliveryCount(),
            measurements.getLateDeliveryCount(),
            measurements.getMissedReleaseCount(),
            timing);
  }

  private TreeTiming measureTiming(int liveCount, long maxCompensationNs) {
    if (liveCount == 0) {
      return TreeTiming.EMPTY;
    }
    long keyCostNs = liveCount * releaser.getSendCostNs();
    return new TreeTiming(
        measurements.computeKeyDelayNs(),
        measurements.computeDataDelayNs(),
        maxCompensationNs,
        node.settings().trustedHold() ? 0 : keyCostNs,
        keyCostNs,
        liveCount * fanout.getSendCostNs());
  }

  private void refreshFirms() {
    FirmRegistry current = registry.get();
    if (current.getVersion() != registryVersion) {
      registryVersion = current.getVersion();
      for (ParticipantSession session : sessions) {
        Firm firm = current.findFirm(session.getFirmName());
        if (firm != null) {
          session.setFirm(firm);
        }
      }
    }
  }

  private final class Upstream implements ParentLinks.Receiver {
    @Override
    public void onCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length) {
      measurements.recordCiphertextArrival(ciphertextId, node.marketClock().getTimeNs());
      fanout.enqueueCiphertext(ciphertextId, buffer, offset, length);
    }

    @Override
    public void onKey(TreeKeyDecoder key, DirectBuffer message) {
      if (key.batchNumber() > lastKeyBatchNumber) {
        lastKeyBatchNumber = key.batchNumber();
        children.broadcastMessage(message, 0, message.capacity());
        releaser.addKey(key);
      }
    }

    @Override
    public void onHeartbeat(long releasedBatchNumber, long receiveTimeNs) {
      leaderContactTimeNs = receiveTimeNs;
      // In this order, so that the replay thread never takes an old watermark for current.
      releaser.setLeaderWatermark(releasedBatchNumber);
      watermark.recordLeaderContact(receiveTimeNs);
    }
  }
}
