package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LocateDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressDecoder;
import org.bilbrook.protocol.sbe.feed.SelectTopicsDecoder;
import org.bilbrook.protocol.sbe.feed.SubscribeDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;

/** One feed on a {@link ControlConnection}: its requests, its reports and their timeouts. */
final class ParticipantSession {
  static final long UNKNOWN_BACKLOG = -1;

  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SILENCE_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_PUBLISHER_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_S = 5;

  final FeedWriter writer;
  final FeedStream stream;
  final PathCompensation path;

  /** Whether the participant is on the host of a forwarding edge, and so uses no uplink. */
  final boolean isLocal;

  private final WorkerContext context;
  private final Spool spool;
  private final SessionView view;
  private Firm firm;
  private long lastReportTimeNs;
  private long reportedLagNs;
  private long backlogNs = UNKNOWN_BACKLOG;
  private long nextHeartbeatTimeNs;

  /** Whether the spool's release position covers every batch that was released before the logon. */
  private boolean isLiveEndConfirmed;

  ParticipantSession(WorkerContext context, Spool spool, Connection control, Firm firm) {
    isLocal = context.state.uplink.isLocal(control.getRemoteAddress());
    this.context = context;
    this.spool = spool;
    this.firm = firm;
    view = new SessionView(context.results, spool, firm);
    writer = new FeedWriter(context, control, !firm.hasRole(FirmRole.PARTICIPANT), view);
    path = new PathCompensation(context.node.settings());
    stream = new FeedStream(context, spool, writer, path, firm.id());
    path.updateCompensation(firm, context.state.zoneDelays);
    lastReportTimeNs = context.node.getMonotonicTimeNs();
    nextHeartbeatTimeNs = lastReportTimeNs;
  }

  Firm getFirm() {
    return firm;
  }

  /** Returns the heap memory that it occupies beside its control connection. */
  long getHeldBytes() {
    return writer.getDataQueueCapacity() + stream.getHistoryBytes() + view.getTopicBytes();
  }

  void setFirm(Firm current) {
    firm = current;
    view.setFirm(current);
  }

  /** Returns whether the participant receives batches at their release times, or nearly. */
  private boolean isLive() {
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    return stream.isCaughtUp(releasedBatchNumber)
        || (stream.hasBacklog(releasedBatchNumber) && !writer.wasLastKeyReplayed());
  }

  ParticipantStatus createStatus() {
    boolean isLate =
        !isLive() || writer.isSilent() || reportedLagNs > context.node.settings().spreadTargetNs();
    return new ParticipantStatus(
        firm.id(),
        firm.name(),
        firm.zone(),
        path.getMeasuredDelayNs(),
        path.getCompensationNs(),
        backlogNs,
        path.isOutlier(),
        isLate,
        firm.hasRole(FirmRole.PUBLISHER)
            && (!isLive() || writer.isSilent() || backlogNs > MAX_PUBLISHER_BACKLOG_NS));
  }

  /** Applies the timeouts, and sends a heartbeat if no key was sent during the last interval. */
  void runTimers(long nowNs) {
    if (nowNs - nextHeartbeatTimeNs < 0) {
      return;
    }
    nextHeartbeatTimeNs = nowNs + HEARTBEAT_INTERVAL_NS;
    path.updateCompensation(firm, context.state.zoneDelays);
    // It takes two runs, so that a pause of this relay does not close every connection.
    if (writer.isSilent() && nowNs - lastReportTimeNs > TimeUnit.SECONDS.toNanos(IDLE_TIMEOUT_S)) {
      writer.close("no Progress message for " + IDLE_TIMEOUT_S + " s");
    }
    writer.setSilent(nowNs - lastReportTimeNs > SILENCE_LIMIT_NS);
    // The leader may have released more than a relay that is cut off from it knows.
    isLiveEndConfirmed |= stream.hasHeardFromLeader();
    writer.sendHeartbeatIfIdle(
        isLiveEndConfirmed && stream.isWithinLiveLag(), stream.getNextBatchNumber());
  }

  /** Handles the message whose header the context's codec has just read. */
  void onMessage(int templateId, long receiveTimeNs) {
    FeedCodec codec = context.codec;
    switch (templateId) {
      case LocateDecoder.TEMPLATE_ID -> stream.onLocate(codec.wrapDecoder(new LocateDecoder()));
      case SelectTopicsDecoder.TEMPLATE_ID -> stream.onSelectTopics(codec.copyBody());
      case SubscribeDecoder.TEMPLATE_ID ->
          stream.onSubscribe(codec.wrapDecoder(new SubscribeDecoder()));
      default -> onProgress(codec.wrapDecoder(context.progressDecoder), receiveTimeNs);
    }
  }

  private void onProgress(ProgressDecoder progress, long receiveTimeNs) {
    reportedLagNs = progress.maxLagNs();
    lastReportTimeNs = receiveTimeNs;
    writer.setSilent(false);
    MarketClock clock = context.node.marketClock();
    if (clock.isSynchronized()) {
      long marketTimeNs = clock.toMarketTimeNs(receiveTimeNs);
      Probe probe =
          context.probe.decode(
              progress.buffer(), progress.offset() + ProgressDecoder.probeEncodingOffset());
      backlogNs = measureBacklogNs(progress.nextBatchNumber(), marketTimeNs);
      writer.setProbe(probe.getMonotonicNs(), marketTimeNs + clock.getBoundNs());
      // The round trips of a lagging reader measure its queue, not its path.
      if (!stream.hasBacklog(spool.getReleasedBatchNumber())
          && reportedLagNs <= context.node.settings().spreadTargetNs()) {
        path.addProbe(probe, marketTimeNs);
      }
      context.recorder.recordProgress(
          firm.id(), progress.nextBatchNumber(), reportedLagNs, marketTimeNs);
    }
  }

  private long measureBacklogNs(long nextBatchNumber, long marketTimeNs) {
    if (nextBatchNumber > spool.getReleasedBatchNumber()) {
      return 0;
    }
    TreeKeyDecoder key = spool.getKey(nextBatchNumber);
    return key == null || key.releaseTimeNs() == 0
        ? UNKNOWN_BACKLOG
        : Math.max(0, marketTimeNs - ArrivalMeasurements.getDueTimeNs(key) - key.sendWindowNs());
  }
}
