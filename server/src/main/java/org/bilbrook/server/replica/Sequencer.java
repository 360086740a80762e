package org.bilbrook.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.history.History;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.sequencer.AllowanceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.ClockSummaryReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.ConfirmationsDecoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryDecoder;
import org.bilbrook.protocol.sbe.sequencer.RenewalReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceHeartbeatDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeDecoder;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.outcome.OutcomeQueryChannel;
import org.bilbrook.server.replica.session.SourceLink;
import org.bilbrook.server.replica.session.SourceManager;
import org.bilbrook.server.replica.state.CommitAuditor;
import org.bilbrook.server.replica.state.HaltCause;
import org.bilbrook.server.replica.state.LeadershipEnds;
import org.bilbrook.server.replica.state.LeadershipIdentity;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.server.replica.state.RestorePoint;
import org.bilbrook.server.replica.state.RollbackDetector;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.PassiveAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's state machine. It applies the committed log, keeps a connection with every source,
 * and runs a {@link Leadership} while the replica leads. Only the {@link ConfigurationStore}
 * methods and {@link #setHalted} may be called from other threads.
 */
public final class Sequencer implements PassiveAgent, LogListener, ConfigurationStore {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
  private static final long HEARTBEAT_INTERVAL_NS = 50_000_000;

  /** Closes the connection of a source that vanished without a reset. */
  private static final long SOURCE_IDLE_TIMEOUT_NS = 10_000_000_000L;

  /**
   * What a sequencer depends on.
   *
   * @param distributor its duty cycle is run by the sequencer
   * @param modelExecutor runs computations of up to seconds
   * @param random draws the tie seeds, which firms must not be able to predict, and the leadership
   *     identifiers, which must not repeat
   */
  public record Services(
      SequencerSettings settings,
      ReplicatedLog log,
      BatchDistributor distributor,
      MarketClock marketClock,
      NanoClock monotonicClock,
      Executor modelExecutor,
      RandomGenerator random) {}

  private final Services services;
  private final OutcomeQueryChannel outcomeQueries;
  private final SequencerCounters counters = new SequencerCounters();
  private final ModelUpdater models;
  private final TopologyLog topology;
  private final UtcOffsetFilter utcOffsets;
  private final UnsafeBuffer entryBuffer = new UnsafeBuffer(new byte[Limits.MAX_ENTRY_LENGTH]);
  private final EntryView entry = new EntryView();
  private final List<SourceHandler> handlers = new ArrayList<>();
  private final IntHashSet connectedSourceIds = new IntHashSet();
  private final RollbackDetector rollbackDetector;

  /** A snapshot does not set this, but a leader logs the segment's context after one. */
  private long appliedIndex;

  /** The least of the last commits of the ingresses that follow a leader of this epoch. */
  private long minReportedIndex = Long.MAX_VALUE;

  /** Holds the name of an ingress once for each of its connections that is not silent. */
  private final Queue<String> ingressNames = new ConcurrentLinkedQueue<>();

  private final Queue<Runnable> operatorRequests = new ConcurrentLinkedQueue<>();
  private ReplicatedState state = new ReplicatedState();
  private @Nullable Leadership leadership;
  private LeadershipIdentity identity = LeadershipIdentity.NONE;
  private long nextHeartbeatNs;
  private volatile @Nullable LeaderCommit leaderCommit;
  private volatile Document document = Document.EMPTY;
  private volatile History history = History.UNKNOWN;
  private volatile boolean isLeader;
  private volatile long appliedTerm;

  /** False while a starting replica may still take a removed node for a member. */
  private volatile boolean isTopologyCurrent;

  /** Creates a sequencer outside a cluster, as in a warm-up. */
  public Sequencer(Services services) {
    this(services, new OutcomeQueryChannel(), null);
  }

  public Sequencer(
      Services services, OutcomeQueryChannel outcomeQueries, @Nullable LiveTopology liveTopology) {
    topology = new TopologyLog(liveTopology);
    isTopologyCurrent = liveTopology == null;
    this.outcomeQueries = outcomeQueries;
    this.services = services;
    utcOffsets = new UtcOffsetFilter(services.marketClock());
    rollbackDetector = new RollbackDetector(services.log());
    models = new ModelUpdater(services.modelExecutor(), services.settings().modelIntervalNs());
    nextHeartbeatNs = getNowNs();
  }

  /** Returns the firm registry's document in the state of a snapshot. */
  public static Document decodeDocument(byte[] snapshot) {
    return ReplicatedState.decodeSnapshot(snapshot).getDocument();
  }

  /** Returns the handler of a connection from an authenticated ingress. */
  public ConnectionHandler acceptSource(Connection connection) {
    return new SourceHandler(new SourceLink(connection, services.marketClock()));
  }

  @Override
  public int doWork() {
    int workCount = services.log().poll(this);
    long nowNs = getNowNs();
    models.updateModel(nowNs, leadership != null, state.getEncodedModel());
    Runnable request = operatorRequests.poll();
    if (request != null) {
      request.run();
    }
    topology.pollChange(leadership != null);
    Leadership current = leadership;
    if (current != null) {
      limitRestorePoint(current.getHaltSwitch());
      current.runTimers(nowNs, connectedSourceIds::contains, appliedIndex >= minReportedIndex);
      workCount += current.proposeEntry(nowNs);
    }
    workCount += services.distributor().doWork();
    if (current != null) {
      workCount += current.releaseEntries();
    }
    if (nowNs - nextHeartbeatNs >= 0) {
      utcOffsets.trackOffset();
      sendHeartbeats(nowNs);
    }
    return workCount + outcomeQueries.sendReplies();
  }

  @Override
  public String roleName() {
    return "sequencer";
  }

  @Override
  public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
    entry.wrap(buffer, offset, length);
    appliedIndex = index;
    state.applyRecords(
        index,
        entry,
        leadership == null ? OptionalLong.empty() : leadership.findProposedHash(entry));
    publishState();
    if (appliedTerm != term) {
      appliedTerm = term;
    }
    if (entry.hasBatch() && entry.getBatch().hasModel()) {
      counters.modelCount.incrementAndGet();
    }
    if (leadership != null) {
      long fingerprint = CommitAuditor.computeFingerprint(buffer, offset, length);
      leaderCommit =
          new LeaderCommit(identity.publicEpoch(), state.getLineage().withFingerprint(fingerprint));
      publishCommittedHash();
      leadership.onEntryCommitted(index, entry);
    }
    state.applyOutcomes(entry);
    if (leadership != null) {
      leadership.onOutcomesApplied(entry);
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    // The ingress warm-up also calls this method. The log reports each elected leader at INFO.
    LOG.debug("Leading term {} from sequence {}", term, state.getNextSequence());
    models.adoptLoggedModel(state.getEncodedModel());
    long nowNs = getNowNs();
    services.marketClock().advanceTo(state.getHorizonNs());
    publishCommittedHash();
    publishTopology(getPublicEpoch());
    long siteId = topology.selectSiteId(state.getLineage().siteId());
    identity = LeadershipIdentity.drawIdentity(state, services.log(), siteId, services.random());
    services.distributor().setEpoch(identity.publicEpoch());
    services.distributor().onLeadershipGained(term, state.getNextBatchNumber() - 1);
    models.onLeadershipGained();
    leadership =
        new Leadership(
            term,
            identity,
            state,
            services,
            models,
            topology,
            utcOffsets,
            counters,
            entryBuffer,
            nowNs);
    rollbackDetector.resetProcessedReports();
    limitRestorePoint(leadership.getHaltSwitch());
    publishState();
    topology.onLeadershipGained();
    isLeader = true;
    counters.leadershipCount.incrementAndGet();
    sendHeartbeats(nowNs);
  }

  @Override
  public void onLeadershipLost() {
    if (leadership != null) {
      LOG.info("No longer leading term {}", leadership.getTerm());
      isLeader = false;
      long endPosition = services.log().getEndPosition(leadership.getTerm());
      getLeadershipEnds().addPositions(Map.of(identity.leadershipId(), endPosition));
      leadership.close();
      counters.ingressReports = List.of();
      topology.onLeadershipLost();
      leadership = null;
      leaderCommit = null;
      services.distributor().onLeadershipLost();
      sendHeartbeats(getNowNs());
    }
  }

  @Override
  public byte[] createSnapshot() {
    state.startSegment();
    return state.encodeSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    state = ReplicatedState.decodeSnapshot(snapshot);
    state.startSegment();
    publishState();
  }

  @Override
  public Document getDocument() {
    return document;
  }

  @Override
  public History getHistory() {
    return history;
  }

  @Override
  public boolean isFirstEpoch() {
    return services.log().isFirstEpoch();
  }

  @Override
  public boolean hasLostCommit() {
    return services.log().isCommitLost();
  }

  @Override
  public boolean verifyLineages(String witnessName, List<Lineage> lineages) {
    return isCredible(witnessName) && rollbackDetector.verifyReport(witnessName, lineages);
  }

  @Override
  public boolean verifyNonMemberLineages(String witnessName, List<Lineage> lineages) {
    return rollbackDetector.verifyNonMemberReport(witnessName, lineages);
  }

  @Override
  public boolean isCaughtUp() {
    LogStatus status = services.log().getStatus();
    return leaderCommit != null
        || (isTopologyCurrent && status.leaderName() != null && status.term() == appliedTerm);
  }

  @Override
  public @Nullable LeaderCommit getLeaderCommit() {
    return leaderCommit;
  }

  @Override
  public boolean isPassive() {
    return !isLeader;
  }

  @Override
  public boolean isLeader() {
    return isLeader;
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(long expectedVersion, byte[] content) {
    if (content.length > MAX_DOCUMENT_LENGTH) {
      throw new IllegalArgumentException(
          "document has " + content.length + " bytes; the limit is " + MAX_DOCUMENT_LENGTH);
    }
    var future = new CompletableFuture<Boolean>();
    operatorRequests.add(
        () -> {
          if (leadership != null && expectedVersion == document.version()) {
            leadership.changeDocument(new Document(expectedVersion + 1, content), future);
          } else {
            future.complete(false);
          }
        });
    return future;
  }

  /**
   * Halts or resumes trading. Thread-safe.
   *
   * @return a future that completes with true once the change is committed, and with false if the
   *     request must be repeated at the leader
   */
  public CompletableFuture<Boolean> setHalted(boolean isHalted) {
    var future = new CompletableFuture<Boolean>();
    operatorRequests.add(
        () -> {
          if (leadership != null) {
            leadership.getHaltSwitch().startChange(isHalted, future);
          } else {
            future.complete(false);
          }
        });
    return future;
  }

  /**
   * Returns whether a worker of the ingress {@code name} is connected and not silent. Thread-safe.
   */
  boolean isIngressConnected(String name) {
    return ingressNames.contains(name);
  }

  /** Returns the latest measurements of the ingresses, or none on a follower. Thread-safe. */
  public List<NodeReport> getIngressReports() {
    return counters.ingressReports;
  }

  CommitAuditor getCommitAuditor() {
    return rollbackDetector.getAuditor();
  }

  LeadershipEnds getLeadershipEnds() {
    return rollbackDetector.getLeadershipEnds();
  }

  SequencerCounters getCounters() {
    return counters;
  }

  /** Returns whether to act on the evidence of a node. A removed one may have lost its key. */
  private boolean isCredible(@Nullable String witnessName) {
    return isTopologyCurrent && !topology.isRemoved(witnessName);
  }

  private long getNowNs() {
    return services.monotonicClock().nanoTime();
  }

  private long getLeaderTerm() {
    return leadership == null ? 0 : leadership.getTerm();
  }

  private void publishCommittedHash() {
    services.distributor().setCommittedHash(state.getNextBatchNumber() - 1, state.getHistoryHash());
  }

  /** Returns the epoch that other nodes and firms see, or 0 if it is not known yet. */
  private long getPublicEpoch() {
    return leadership != null
        ? identity.publicEpoch()
        : LeadershipIdentity.findPublicEpoch(state, services.log());
  }

  /** Lowers the epoch's restore point if a witness has reported a history that diverges earlier. */
  private void limitRestorePoint(HaltSwitch halt) {
    RestorePoint point = halt.getRestorePoint();
    if (point != null) {
      halt.setRestorePoint(rollbackDetector.limitRestorePoint(point));
      counters.restorePoint.setRelease(halt.getRestorePoint());
    }
  }

  private void publishState() {
    document = state.getDocument();
    services.distributor().setTopicIndex(state.getStreams());
    rollbackDetector.setAppliedLineage(state.getLineage());
    counters.committedSequence.setRelease(state.getNextSequence() - 1);
    HaltCause cause = state.getTradingDecision().findHaltCause(services.log());
    counters.restorePoint.setRelease(
        leadership == null
            ? RestorePoint.findCurrent(state, services.log())
            : leadership.getHaltSwitch().getRestorePoint());
    long epoch = getPublicEpoch();
    publishTopology(epoch);
    boolean isConfirmed = cause != HaltCause.RESTORE;
    if (history.epoch() != epoch || history.isConfirmed() != isConfirmed) {
      history = new History(epoch, isConfirmed);
    }

    if (cause == null && leadership != null && leadership.getHaltSwitch().isFeedDown()) {
      cause = HaltCause.NO_FEED;
    }
    if (cause == null && state.isHalted()) {
      cause = HaltCause.DISK_SPACE;
    } else if (cause == null
        && leadership != null
        && leadership.getHaltSwitch().isPublisherMissing()) {
      cause = HaltCause.NO_PUBLISHER;
    }
    counters.haltCause.setRelease(cause);
  }

  private void publishTopology(long epoch) {
    boolean isOfEarlierEpoch = LeadershipIdentity.isOfEarlierEpoch(state, services.log());
    if (topology.publishTopology(epoch, state.getTopology(), isOfEarlierEpoch)) {
      handlers.forEach(SourceHandler::checkSourceId);
    }
  }

  private void sendHeartbeats(long nowNs) {
    nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
    services.distributor().setEpoch(getPublicEpoch());
    if (!isTopologyCurrent) {
      ReplicatedLog log = services.log();
      isTopologyCurrent =
          leadership != null
              || (topology.hasAskedPeers()
                  && log.getDeliveredPosition() >= log.getStatus().commitIndex());
    }
    if (leadership != null) {
      boolean isFeedReachable = services.distributor().isFeedReachable();
      leadership.getHaltSwitch().recordFeedState(isFeedReachable, HEARTBEAT_INTERVAL_NS);
      publishState();
    }
    for (SourceHandler handler : handlers) {
      handler.link.sendHeartbeat(getLeaderTerm(), getPublicEpoch());
      handler.reportObservedCommit();
      handler.advanceSilenceTimer();
    }
  }

  /** Decodes the messages of one source. */
  private final class SourceHandler implements ConnectionHandler {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final FragmentDecoder fragment = new FragmentDecoder();
    private final SourceLink link;

    /** Stays 0 while backpressure disables reading. */
    private long silenceNs;

    private boolean isResponsive;
    private long observedEpoch;
    private long observedIndex;

    SourceHandler(SourceLink link) {
      this.link = link;
    }

    @Override
    public void onConnected(Connection connection) {
      connection.setMaxMessageLength(FragmentWriter.MAX_FRAGMENT_LENGTH);
      handlers.add(this);
      setResponsive(true);
      link.sendHeartbeat(getLeaderTerm(), getPublicEpoch());
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      restartSilenceTimer();
      int templateId = MessageSchema.SEQUENCER.readTemplateId(buffer, offset, length);
      header.wrap(buffer, offset);
      if (templateId == SourceHeartbeatDecoder.TEMPLATE_ID) {
        var heartbeat = new SourceHeartbeatDecoder().wrapAndApplyHeader(buffer, offset, header);
        int sourceId = topology.resolveSourceId(connection.getPeerName(), heartbeat.sourceId());
        if (sourceId == SourceLink.UNKNOWN_SOURCE_ID) {
          connection.close(
              "peer " + connection.getPeerName() + " is not an ingress of the topology");
          return;
        }
        link.setSourceId(sourceId);
        link.setDraining(heartbeat.isDraining() == Flag.YES);
        connectedSourceIds.add(sourceId);
        recordObservedCommit(heartbeat);
      } else if (link.getSourceId() == SourceLink.UNKNOWN_SOURCE_ID) {
        throw new FormatException("the first message of a source must be SourceHeartbeat");
      } else if (templateId == OutcomeQueryDecoder.TEMPLATE_ID) {
        var query = new OutcomeQueryDecoder().wrapAndApplyHeader(buffer, offset, header);
        outcomeQueries.addQuery(connection, query, receiveTimeNs);
      } else if (leadership != null) {
        onLeaderMessage(leadership, buffer, offset, length);
      }
    }

    @Override
    public void onPartialMessage(Connection connection, int receivedLength, long receiveTimeNs) {
      restartSilenceTimer();
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      handlers.remove(this);
      setResponsive(false);
      LOG.info("Ingress worker {} disconnected: {}", link.getSourceId(), reason);
    }

    /** Closes a link whose ingress has left, or whose id came from an outdated cluster file. */
    void checkSourceId() {
      int sourceId = link.getSourceId();
      if (sourceId != SourceLink.UNKNOWN_SOURCE_ID
          && sourceId != topology.resolveSourceId(link.getConnection().getPeerName(), sourceId)) {
        link.getConnection().close("the topology has changed the id of source " + sourceId);
      }
    }

    void advanceSilenceTimer() {
      silenceNs = link.isReadEnabled() ? silenceNs + HEARTBEAT_INTERVAL_NS : 0;
      if (silenceNs > PeerTable.SILENCE_TIMEOUT_NS) {
        setResponsive(false);
      }
      if (silenceNs > SOURCE_IDLE_TIMEOUT_NS) {
        link.getConnection().close("the source sent nothing within the idle timeout");
      }
    }

    private void restartSilenceTimer() {
      silenceNs = 0;
      setResponsive(true);
    }

    private void setResponsive(boolean isNowResponsive) {
      if (isResponsive == isNowResponsive) {
        return;
      }
      isResponsive = isNowResponsive;
      String ingressName = String.valueOf(link.getConnection().getPeerName());
      if (isResponsive) {
        ingressNames.add(ingressName);
      } else {
        ingressNames.remove(ingressName);
      }
    }

    /** Passes the last heartbeat's commit to the log, as soon as its sender is credible. */
    void reportObservedCommit() {
      if (observedIndex == 0 || !isCredible(link.getConnection().getPeerName())) {
        return;
      }
      long epoch = getPublicEpoch();
      // A replica with an empty disk has no epoch, and must not conclude that nothing was lost.
      if (epoch == 0 || epoch == observedEpoch) {
        services.log().reportObservedCommit(observedIndex);
      }
      observedIndex = 0;
    }

    private void recordObservedCommit(SourceHeartbeatDecoder heartbeat) {
      observedEpoch = heartbeat.epoch();
      observedIndex = heartbeat.observedCommitIndex();
      reportObservedCommit();
      long epoch = getPublicEpoch();
      // An ingress adopts an epoch only after a leader has verified its stored commits.
      if (epoch != 0 && epoch == heartbeat.epoch()) {
        minReportedIndex = Math.min(minReportedIndex, heartbeat.observedCommitIndex());
      }
    }

    private void onLeaderMessage(Leadership current, DirectBuffer buffer, int offset, int length) {
      SourceManager sources = current.getSources();
      switch (header.templateId()) {
        case FragmentDecoder.TEMPLATE_ID -> {
          fragment.wrapAndApplyHeader(buffer, offset, header);
          current.onFragment(link, fragment, offset + length);
        }
        case SourceResumeDecoder.TEMPLATE_ID -> {
          var resume = new SourceResumeDecoder().wrapAndApplyHeader(buffer, offset, header);
          if (resume.term() == current.getTerm()) {
            sources.onResume(link, resume);
          }
        }
        case LogonRequestDecoder.TEMPLATE_ID ->
            sources.onLogonRequest(
                link,
                new LogonRequestDecoder().wrapAndApplyHeader(buffer, offset, header),
                services.marketClock().getTimeNs());
        case SourceReportDecoder.TEMPLATE_ID ->
            link.onReport(
                new SourceReportDecoder().wrapAndApplyHeader(buffer, offset, header), getNowNs());
        case ConfirmationsDecoder.TEMPLATE_ID ->
            sources.onConfirmations(
                new ConfirmationsDecoder().wrapAndApplyHeader(buffer, offset, header));
        case RenewalReportDecoder.TEMPLATE_ID ->
            sources.onLeaseRenewal(
                new RenewalReportDecoder().wrapAndApplyHeader(buffer, offset, header));
        case AllowanceReportDecoder.TEMPLATE_ID ->
            sources.onAllowanceReport(
                link, new AllowanceReportDecoder().wrapAndApplyHeader(buffer, offset, header));
        case ClockSummaryReportDecoder.TEMPLATE_ID -> {
          var report = new ClockSummaryReportDecoder().wrapAndApplyHeader(buffer, offset, header);
          var summary = new UnsafeBuffer();
          report.wrapSummary(summary);
          current.onClockSummary(link, ClockSummary.decode(summary, 0, summary.capacity()));
        }
        default -> throw new FormatException("unknown sequencer message " + header.templateId());
      }
    }
  }
}
