package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.MutableInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockHistory;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.protocol.sbe.control.AnnouncedStateRecordDecoder;
import org.bilbrook.protocol.sbe.control.ClockHistoryRecordDecoder;
import org.bilbrook.protocol.sbe.control.ConfigurationRecordDecoder;
import org.bilbrook.protocol.sbe.control.ConfirmationRecordDecoder;
import org.bilbrook.protocol.sbe.control.FeedHaltRecordDecoder;
import org.bilbrook.protocol.sbe.control.HaltRecordDecoder;
import org.bilbrook.protocol.sbe.control.HorizonSampleRecordDecoder;
import org.bilbrook.protocol.sbe.control.LeadershipRecordDecoder;
import org.bilbrook.protocol.sbe.control.LineageRecordDecoder;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.control.ModelRecordDecoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordDecoder;
import org.bilbrook.protocol.sbe.control.PrivateResultsRecordDecoder;
import org.bilbrook.protocol.sbe.control.RestorePointRecordDecoder;
import org.bilbrook.protocol.sbe.control.SessionRecordDecoder;
import org.bilbrook.protocol.sbe.control.StampExtensionRecordDecoder;
import org.bilbrook.protocol.sbe.control.StreamRecordDecoder;
import org.bilbrook.protocol.sbe.control.TopologyRecordDecoder;
import org.bilbrook.protocol.sbe.control.TradingDecisionRecordDecoder;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.LineageCodec;
import org.bilbrook.server.replica.outcome.OutcomeStore;
import org.jspecify.annotations.Nullable;

/**
 * The state that every replica derives from the committed log.
 *
 * <p>A snapshot is {@code i32 format version, i32 modelLength, i64 modelVersion, i64 historyHash},
 * the model, and a log entry without a batch whose outcome blocks and control records rebuild the
 * rest. Format version 1 lacks modelVersion and historyHash.
 */
public final class ReplicatedState {
  private static final int SNAPSHOT_VERSION = 2;
  private static final int MODEL_VERSION_OFFSET = 8;
  private static final int HISTORY_HASH_OFFSET = 16;
  private static final int SNAPSHOT_HEADER_LENGTH = 24;

  private final Session[] sessions = new Session[Limits.MAX_GATEWAY_COUNT];

  /** By gateway, the horizon at its last session record. A snapshot does not store it. */
  private final long[] sessionHorizonsNs = new long[Limits.MAX_GATEWAY_COUNT];

  private final ClockHistory[] clockHistories = new ClockHistory[Limits.MAX_GATEWAY_COUNT];
  private final OutcomeStore outcomes = new OutcomeStore();
  private final StreamTable streams = new StreamTable();
  private final AnnouncedState announcedState = new AnnouncedState();
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();

  private final Map<String, String> firmsByGatewayAlias = new HashMap<>();

  private final ExpandableArrayBuffer snapshotRecords = new ExpandableArrayBuffer();
  private Lineage lineage = Lineage.EMPTY;
  private LeadershipIdentity lastLeadership = LeadershipIdentity.NONE;
  private long nextBatchNumber = 1;
  private long nextSequence = 1;
  private long horizonNs;
  private long historyHash;
  private long modelVersion;
  private long lastBaseTimeNs = Long.MIN_VALUE;
  private long lastTieSeed;
  private long segmentCount;
  private byte[] encodedModel = new byte[0];
  private @Nullable SegmentContext unloggedContext;
  private boolean isHalted;
  private boolean isFeedHalted;
  private TradingDecision tradingDecision = TradingDecision.NONE;
  private RestorePoint restorePoint = RestorePoint.NONE;
  private Document document = Document.EMPTY;
  private FirmRegistry registry = FirmRegistry.NOT_LOADED;
  private Topology topology = Topology.EMPTY;

  public ReplicatedState() {
    Arrays.fill(sessions, Session.NONE);
    Arrays.fill(clockHistories, ClockHistory.NONE);
  }

  public static ReplicatedState decodeSnapshot(byte[] snapshot) {
    try {
      return readSnapshot(snapshot);
    } catch (IndexOutOfBoundsException e) {
      throw new FormatException("a field of the snapshot is out of range: " + e.getMessage());
    }
  }

  private static ReplicatedState readSnapshot(byte[] snapshot) {
    var buffer = new UnsafeBuffer(snapshot);
    int version = buffer.getInt(0, LITTLE_ENDIAN);
    FormatException.checkVersion("snapshot", version, 1, SNAPSHOT_VERSION);
    int modelOffset = version == 1 ? MODEL_VERSION_OFFSET : SNAPSHOT_HEADER_LENGTH;
    int modelLength = buffer.getInt(Integer.BYTES, LITTLE_ENDIAN);
    Objects.checkFromIndexSize(modelOffset, modelLength, snapshot.length);
    int entryOffset = modelOffset + modelLength;
    var state = new ReplicatedState();
    if (version > 1) {
      state.modelVersion = buffer.getLong(MODEL_VERSION_OFFSET, LITTLE_ENDIAN);
      state.historyHash = buffer.getLong(HISTORY_HASH_OFFSET, LITTLE_ENDIAN);
    }
    state.encodedModel = Arrays.copyOfRange(snapshot, modelOffset, entryOffset);
    EntryView entry = new EntryView().wrap(buffer, entryOffset, snapshot.length - entryOffset);
    state.applySections(entry);
    state.applyOutcomes(entry);
    return state;
  }

  public byte[] encodeSnapshot() {
    var control = new ControlWriter(snapshotRecords);
    for (int gatewayId = 0; gatewayId < sessions.length; gatewayId++) {
      if (!sessions[gatewayId].equals(Session.NONE)) {
        control.writeSession(gatewayId, sessions[gatewayId]);
      }
      if (!clockHistories[gatewayId].equals(ClockHistory.NONE)) {
        control.writeClockHistory(gatewayId, clockHistories[gatewayId]);
      }
    }
    streams.writeStreams(control);
    control.writeAnnouncedState(announcedState);
    control.writeHalt(isHalted);
    control.writeFeedHalt(isFeedHalted);
    control.writeTradingDecision(tradingDecision);
    control.writeRestorePoint(restorePoint);
    control.writeLeadership(lastLeadership);
    control.writeLineage(lineage);
    control.writeConfiguration(document);
    if (topology.version() > 0) {
      control.writeTopology(TopologyCodec.encodeTopology(topology));
    }
    // The outcomes can have tens of mebibytes, so they are measured first and copied only once.
    var outcomesLength = new MutableInteger();
    outcomes.forEachUnconfirmed(
        (blocks, offset, _) -> outcomesLength.addAndGet(OutcomeBlocks.getLength(blocks, offset)));
    int entryOffset = SNAPSHOT_HEADER_LENGTH + encodedModel.length;
    int entryLength = EntryView.HEADER_LENGTH + outcomesLength.get() + control.getLimit();
    var snapshot = new UnsafeBuffer(new byte[entryOffset + entryLength]);
    snapshot.putInt(0, SNAPSHOT_VERSION, LITTLE_ENDIAN);
    snapshot.putInt(Integer.BYTES, encodedModel.length, LITTLE_ENDIAN);
    snapshot.putLong(MODEL_VERSION_OFFSET, modelVersion, LITTLE_ENDIAN);
    snapshot.putLong(HISTORY_HASH_OFFSET, historyHash, LITTLE_ENDIAN);
    snapshot.putBytes(SNAPSHOT_HEADER_LENGTH, encodedModel);
    EntryView.writeHeader(
        new UnsafeBuffer(snapshot, entryOffset, entryLength),
        nextBatchNumber,
        nextSequence,
        horizonNs,
        0,
        outcomesLength.get(),
        control.getLimit());
    var limit = new MutableInteger(entryOffset + EntryView.HEADER_LENGTH);
    outcomes.forEachUnconfirmed(
        (blocks, offset, _) -> {
          int length = OutcomeBlocks.getLength(blocks, offset);
          System.arraycopy(blocks, offset, snapshot.byteArray(), limit.getAndAdd(length), length);
        });
    snapshot.putBytes(limit.get(), snapshotRecords, 0, control.getLimit());
    return snapshot.byteArray();
  }

  /**
   * Like {@link #applyEntry}, except for {@link #applyOutcomes}, which must follow. It also extends
   * the lineage to {@code index}.
   *
   * @param knownHash the history hash through the entry, if this replica has proposed it
   */
  public void applyRecords(long index, EntryView entry, OptionalLong knownHash) {
    if (lastLeadership.equals(LeadershipIdentity.NONE)) {
      // A snapshot of an earlier release lacks its last entry's index, and all replicas must agree.
      lineage = lineage.withEnd(index - 1, nextSequence);
    }
    applyRecords(entry, knownHash);
    boolean isFeedClosed = restorePoint.isUnconfirmed(tradingDecision);
    lineage = lineage.withEnd(index, isFeedClosed ? restorePoint.keptSequence() + 1 : nextSequence);
  }

  /** Applies the next committed entry, and fails if it does not continue the total order. */
  public void applyEntry(EntryView entry) {
    applyRecords(entry, OptionalLong.empty());
    applyOutcomes(entry);
  }

  /** Completes {@link #applyRecords}. A batch's release need not wait for this part. */
  public void applyOutcomes(EntryView entry) {
    DirectBuffer blocks = entry.getOutcomes();
    outcomes.addOutcomes(nextBatchNumber - 1, blocks.byteArray(), 0, blocks.capacity());
  }

  private void applyRecords(EntryView entry, OptionalLong knownHash) {
    if (entry.getBatchNumber() != nextBatchNumber || entry.getFirstSequence() != nextSequence) {
      throw new IllegalStateException(
          "log entry starts at batch %d and sequence %d, expected batch %d and sequence %d"
              .formatted(
                  entry.getBatchNumber(), entry.getFirstSequence(), nextBatchNumber, nextSequence));
    }
    if (entry.hasBatch()) {
      applyBatch(entry.getBatch(), knownHash);
    }
    applySections(entry);
  }

  private void applyBatch(BatchView batch, OptionalLong knownHash) {
    if (batch.getPreviousHash() != historyHash) {
      throw new IllegalStateException(
          "batch %d has previous hash %016x, expected %016x"
              .formatted(batch.getBatchNumber(), batch.getPreviousHash(), historyHash));
    }
    historyHash = knownHash.orElseGet(batch::computeHash);
    modelVersion = batch.getModelVersion();
    announcedState.applyBatch(batch.decodeEvents());
    if (batch.getOrderCount() > 0) {
      lastBaseTimeNs = batch.getBaseTimeNs();
      lastTieSeed = batch.getTieSeed();
    }
    if (batch.hasModel()) {
      encodedModel = batch.copyModelBytes();
    }
  }

  /** Notes that the next entry is the first of a segment. */
  public void startSegment() {
    unloggedContext = new SegmentContext(++segmentCount, modelVersion, encodedModel, document);
  }

  /** Returns the context of the current segment, until an entry has repeated it. */
  public @Nullable SegmentContext getUnloggedContext() {
    return unloggedContext;
  }

  public Lineage getLineage() {
    return lineage;
  }

  LeadershipIdentity getLastLeadership() {
    return lastLeadership;
  }

  public long getHistoryHash() {
    return historyHash;
  }

  public long getNextBatchNumber() {
    return nextBatchNumber;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public long getHorizonNs() {
    return horizonNs;
  }

  /** Returns the last batch's tie seed, if the horizon has not passed its orders' common key. */
  public OptionalLong getSplitTieSeed() {
    return lastBaseTimeNs == horizonNs ? OptionalLong.of(lastTieSeed) : OptionalLong.empty();
  }

  /** Returns the model in force; empty before the first. */
  public byte[] getEncodedModel() {
    return encodedModel;
  }

  public TradingDecision getTradingDecision() {
    return tradingDecision;
  }

  /** Returns whether trading is halted for lack of disk space. */
  public boolean isHalted() {
    return isHalted;
  }

  /** Returns whether trading is halted because no edge relay reports. */
  public boolean isFeedHalted() {
    return isFeedHalted;
  }

  public RestorePoint getRestorePoint() {
    return restorePoint;
  }

  public Document getDocument() {
    return document;
  }

  /** Returns the logged topology, whose version is 0 if the log has none. */
  public Topology getTopology() {
    return topology;
  }

  public Session[] copySessions() {
    return sessions.clone();
  }

  /** Returns the horizon before the gateway's last session record, or 0 if that is unknown. */
  public long getSessionHorizonNs(int gatewayId) {
    return sessionHorizonsNs[gatewayId];
  }

  public ClockHistory[] copyClockHistories() {
    return clockHistories.clone();
  }

  public StreamTable getStreams() {
    return streams;
  }

  /** Returns the name of the firm, even a revoked one, that {@code recipient} denotes, or null. */
  public @Nullable String resolveRecipient(String recipient) {
    return registry.findFirm(recipient) == null ? firmsByGatewayAlias.get(recipient) : recipient;
  }

  public AnnouncedState getAnnouncedState() {
    return announcedState;
  }

  public FirmRegistry getRegistry() {
    return registry;
  }

  public OutcomeStore getOutcomes() {
    return outcomes;
  }

  private void applySections(EntryView entry) {
    nextBatchNumber = entry.getNextBatchNumber();
    nextSequence = entry.getNextSequence();
    // The registry in a snapshot sets the limits for its outcomes.
    entry.visitControlRecords(this::applyControlRecord);
    announcedState.applyCommittedState(registry, tradingDecision);
    streams.applyEntry(entry);
    horizonNs = entry.getHorizonNs();
  }

  private void applyControlRecord(DirectBuffer buffer, int offset, int length) {
    int templateId = MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length);
    switch (templateId) {
      case SessionRecordDecoder.TEMPLATE_ID -> {
        var decoder = new SessionRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        sessions[decoder.gatewayId()] = Session.decode(decoder);
        sessionHorizonsNs[decoder.gatewayId()] = horizonNs;
      }
      case ClockHistoryRecordDecoder.TEMPLATE_ID -> {
        var decoder = new ClockHistoryRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        var history = new UnsafeBuffer();
        decoder.wrapHistory(history);
        clockHistories[decoder.gatewayId()] = ClockHistory.decode(history, 0, history.capacity());
      }
      case HaltRecordDecoder.TEMPLATE_ID ->
          isHalted =
              new HaltRecordDecoder().wrapAndApplyHeader(buffer, offset, header).isHalted() != 0;
      case FeedHaltRecordDecoder.TEMPLATE_ID ->
          isFeedHalted =
              new FeedHaltRecordDecoder().wrapAndApplyHeader(buffer, offset, header).isHalted()
                  != 0;
      case ConfirmationRecordDecoder.TEMPLATE_ID -> {
        var decoder = new ConfirmationRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        outcomes.confirmOutcomes(decoder.gatewayId(), decoder.confirmedGatewaySequence());
      }
      case AnnouncedStateRecordDecoder.TEMPLATE_ID -> {
        var decoder = new AnnouncedStateRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        var events = new UnsafeBuffer();
        var queued = new UnsafeBuffer(new byte[0]);
        decoder.wrapEvents(events);
        if (decoder.limit() < offset + length) {
          decoder.wrapQueuedEvents(queued);
        }
        announcedState.restoreState(
            MarketEvent.decodeEvents(events, 0, events.capacity()),
            MarketEvent.decodeEvents(queued, 0, queued.capacity()));
      }
      case StreamRecordDecoder.TEMPLATE_ID ->
          streams.restoreStream(
              new StreamRecordDecoder().wrapAndApplyHeader(buffer, offset, header));
      case StampExtensionRecordDecoder.TEMPLATE_ID,
          PrivateResultsRecordDecoder.TEMPLATE_ID,
          OutcomeIndexRecordDecoder.TEMPLATE_ID,
          HorizonSampleRecordDecoder.TEMPLATE_ID -> {}
      case TradingDecisionRecordDecoder.TEMPLATE_ID -> {
        var decoder = new TradingDecisionRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        tradingDecision = new TradingDecision(decoder.epoch(), decoder.isHalted() != 0);
      }
      case RestorePointRecordDecoder.TEMPLATE_ID -> {
        var decoder = new RestorePointRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        long baseEpoch = Math.max(0, decoder.baseEpoch()); // An absent field is negative.
        restorePoint = new RestorePoint(decoder.epoch(), decoder.keptSequence(), baseEpoch);
      }
      case LeadershipRecordDecoder.TEMPLATE_ID -> {
        var decoder = new LeadershipRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        lastLeadership = lastLeadership.decodeSuccessor(decoder, header.blockLength());
        lineage =
            lineage
                .withLeadership(decoder.logEpoch(), decoder.leadershipId())
                .withSiteId(lastLeadership.siteId());
      }
      case LineageRecordDecoder.TEMPLATE_ID -> {
        var decoder = new LineageRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        byte[] content = new byte[Objects.checkIndex(decoder.lineageLength(), length)];
        decoder.getLineage(content, 0, content.length);
        lineage = LineageCodec.decodeLineage(content).withSiteId(lastLeadership.siteId());
      }
      case ConfigurationRecordDecoder.TEMPLATE_ID -> {
        var decoder = new ConfigurationRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        // A repeated document can follow a newer one.
        if (decoder.version() > document.version()) {
          byte[] content = new byte[Objects.checkIndex(decoder.documentLength(), length)];
          decoder.getDocument(content, 0, content.length);
          document = new Document(decoder.version(), content);
          registry = RegistryCodec.decodeRegistry(document);
          outcomes.applyRegistry(registry);
          for (Firm firm : registry.getFirms()) {
            firm.gatewayIds()
                .forEach(
                    id -> firmsByGatewayAlias.put(ResultLabel.GATEWAY_PREFIX + id, firm.name()));
          }
        }
      }
      case TopologyRecordDecoder.TEMPLATE_ID -> {
        var decoder = new TopologyRecordDecoder().wrapAndApplyHeader(buffer, offset, header);
        byte[] content = new byte[Objects.checkIndex(decoder.documentLength(), length)];
        decoder.getDocument(content, 0, content.length);
        topology = TopologyCodec.decodeTopology(content);
      }
      case ModelRecordDecoder.TEMPLATE_ID -> {
        long version =
            new ModelRecordDecoder().wrapAndApplyHeader(buffer, offset, header).modelVersion();
        if (unloggedContext != null && unloggedContext.modelVersion() == version) {
          unloggedContext = null;
        }
      }
      default -> throw new FormatException("unknown control record " + templateId);
    }
  }
}
