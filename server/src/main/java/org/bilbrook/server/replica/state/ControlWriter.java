package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockHistory;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.sbe.control.AnnouncedStateRecordEncoder;
import org.bilbrook.protocol.sbe.control.ClockHistoryRecordEncoder;
import org.bilbrook.protocol.sbe.control.ConfigurationRecordEncoder;
import org.bilbrook.protocol.sbe.control.ConfirmationRecordEncoder;
import org.bilbrook.protocol.sbe.control.FeedHaltRecordEncoder;
import org.bilbrook.protocol.sbe.control.HaltRecordEncoder;
import org.bilbrook.protocol.sbe.control.LeadershipRecordEncoder;
import org.bilbrook.protocol.sbe.control.LineageRecordEncoder;
import org.bilbrook.protocol.sbe.control.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.control.ModelRecordEncoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordEncoder;
import org.bilbrook.protocol.sbe.control.PrivateResultsRecordEncoder;
import org.bilbrook.protocol.sbe.control.RestorePointRecordEncoder;
import org.bilbrook.protocol.sbe.control.SessionRecordEncoder;
import org.bilbrook.protocol.sbe.control.StreamRecordEncoder;
import org.bilbrook.protocol.sbe.control.TopologyRecordEncoder;
import org.bilbrook.protocol.sbe.control.TradingDecisionRecordEncoder;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.LineageCodec;
import org.bilbrook.server.replica.outcome.OutcomeIndex;

/** Appends control records to a log entry or a snapshot. */
public final class ControlWriter {
  private static final int CONTEXT_HEADERS_LENGTH =
      2 * (Integer.BYTES + MessageHeaderEncoder.ENCODED_LENGTH)
          + ModelRecordEncoder.BLOCK_LENGTH
          + ModelRecordEncoder.modelHeaderLength()
          + ConfigurationRecordEncoder.BLOCK_LENGTH
          + ConfigurationRecordEncoder.documentHeaderLength();
  private static final int CLOCK_HISTORY_RECORD_LENGTH =
      Integer.BYTES
          + MessageHeaderEncoder.ENCODED_LENGTH
          + ClockHistoryRecordEncoder.BLOCK_LENGTH
          + ClockHistoryRecordEncoder.historyHeaderLength()
          + ClockHistory.ENCODED_LENGTH;

  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final SessionRecordEncoder sessionRecord = new SessionRecordEncoder();
  private final OutcomeIndexRecordEncoder outcomeIndexRecord = new OutcomeIndexRecordEncoder();
  private final MutableDirectBuffer buffer;
  private int limit;

  public ControlWriter(MutableDirectBuffer buffer) {
    this.buffer = buffer;
  }

  public void startAt(int offset) {
    limit = offset;
  }

  /** Returns the offset after the last record. */
  public int getLimit() {
    return limit;
  }

  public void writeSession(int gatewayId, Session session) {
    session.encode(gatewayId, sessionRecord.wrapAndApplyHeader(buffer, getMessageOffset(), header));
    finishRecord(sessionRecord.limit());
  }

  public void writeHalt(boolean isHalted) {
    var encoder = new HaltRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(encoder.isHalted((short) (isHalted ? 1 : 0)).limit());
  }

  public void writeConfirmation(int gatewayId, long confirmedSequence) {
    var encoder =
        new ConfirmationRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(encoder.gatewayId(gatewayId).confirmedGatewaySequence(confirmedSequence).limit());
  }

  /** Returns the record's length, or 0 if the entry has no space for it. */
  public int tryWriteOutcomeIndex(IntToLongFunction nextGatewaySequences) {
    if (getMessageOffset() + OutcomeIndex.MAX_RECORD_LENGTH > Limits.MAX_ENTRY_LENGTH) {
      return 0;
    }
    outcomeIndexRecord.wrapAndApplyHeader(buffer, getMessageOffset(), header);
    OutcomeIndex.encodeRecord(outcomeIndexRecord, nextGatewaySequences);
    finishRecord(outcomeIndexRecord.limit());
    return outcomeIndexRecord.encodedLength();
  }

  public void writeFeedHalt(boolean isHalted) {
    var encoder =
        new FeedHaltRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(encoder.isHalted((short) (isHalted ? 1 : 0)).limit());
  }

  public void writeRestorePoint(RestorePoint point) {
    var encoder =
        new RestorePointRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    encoder.epoch(point.epoch()).keptSequence(point.keptSequence());
    finishRecord(encoder.baseEpoch(point.baseEpoch()).limit());
  }

  public void writeLeadership(LeadershipIdentity identity) {
    var encoder =
        new LeadershipRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    encoder.leadershipId(identity.leadershipId()).logEpoch(identity.logEpoch());
    finishRecord(encoder.publicEpoch(identity.publicEpoch()).siteId(identity.siteId()).limit());
  }

  /** Writes nothing for an empty list. */
  public void writePrivateResults(DirectBuffer records) {
    if (records.capacity() > 0) {
      var encoder =
          new PrivateResultsRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
      finishRecord(encoder.putResults(records, 0, records.capacity()).limit());
    }
  }

  void writeAnnouncedState(AnnouncedState state) {
    byte[] events = encodeEvents(state.listEvents());
    byte[] queuedEvents = encodeEvents(state.getQueuedEvents());
    finishRecord(
        new AnnouncedStateRecordEncoder()
            .wrapAndApplyHeader(buffer, getMessageOffset(), header)
            .putEvents(events, 0, events.length)
            .putQueuedEvents(queuedEvents, 0, queuedEvents.length)
            .limit());
  }

  private static byte[] encodeEvents(List<MarketEvent> events) {
    var content = new UnsafeBuffer(new byte[events.size() * MarketEvent.ENCODED_LENGTH]);
    for (int index = 0; index < events.size(); index++) {
      events.get(index).encode(content, index * MarketEvent.ENCODED_LENGTH);
    }
    return content.byteArray();
  }

  void writeStream(Consumer<StreamRecordEncoder> fieldWriter) {
    var encoder = new StreamRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    fieldWriter.accept(encoder);
    finishRecord(encoder.limit());
  }

  void writeLineage(Lineage lineage) {
    byte[] bytes = LineageCodec.encodeLineage(lineage);
    var encoder = new LineageRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(encoder.putLineage(bytes, 0, bytes.length).limit());
  }

  public void writeTradingDecision(TradingDecision decision) {
    var encoder =
        new TradingDecisionRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(
        encoder.epoch(decision.epoch()).isHalted((short) (decision.isHalted() ? 1 : 0)).limit());
  }

  public void writeConfiguration(Document document) {
    var encoder =
        new ConfigurationRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    encoder
        .version(document.version())
        .putDocument(document.content(), 0, document.content().length);
    finishRecord(encoder.limit());
  }

  /** Writes nothing, and returns false, if the entry has no space for {@code document}. */
  public boolean tryWriteTopology(byte[] document) {
    if (limit + CONTEXT_HEADERS_LENGTH + document.length > Limits.MAX_ENTRY_LENGTH) {
      return false;
    }
    writeTopology(document);
    return true;
  }

  void writeTopology(byte[] document) {
    var encoder =
        new TopologyRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    finishRecord(encoder.putDocument(document, 0, document.length).limit());
  }

  /** Writes nothing, and returns false, if the entry has no space for {@code context}. */
  public boolean tryWriteContext(SegmentContext context) {
    int length = context.model().length + context.document().content().length;
    if (limit + CONTEXT_HEADERS_LENGTH + length > Limits.MAX_ENTRY_LENGTH) {
      return false;
    }
    var encoder = new ModelRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    encoder
        .modelVersion(context.modelVersion())
        .putModel(context.model(), 0, context.model().length);
    finishRecord(encoder.limit());
    writeConfiguration(context.document());
    return true;
  }

  /** Writes nothing, and returns false, if the entry has no space for {@code history}. */
  boolean tryWriteClockHistory(int gatewayId, ClockHistory history) {
    if (limit + CLOCK_HISTORY_RECORD_LENGTH > Limits.MAX_ENTRY_LENGTH) {
      return false;
    }
    writeClockHistory(gatewayId, history);
    return true;
  }

  void writeClockHistory(int gatewayId, ClockHistory history) {
    var encoder =
        new ClockHistoryRecordEncoder().wrapAndApplyHeader(buffer, getMessageOffset(), header);
    encoder.gatewayId(gatewayId).putHistory(history.encode(), 0, ClockHistory.ENCODED_LENGTH);
    finishRecord(encoder.limit());
  }

  private int getMessageOffset() {
    return limit + Integer.BYTES;
  }

  private void finishRecord(int messageLimit) {
    buffer.putInt(limit, messageLimit - getMessageOffset(), LITTLE_ENDIAN);
    limit = messageLimit;
  }
}
