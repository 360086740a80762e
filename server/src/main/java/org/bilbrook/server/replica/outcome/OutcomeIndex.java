package org.bilbrook.server.replica.outcome;

import java.util.function.IntToLongFunction;
import org.agrona.collections.MutableLong;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordDecoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordEncoder;
import org.bilbrook.protocol.sbe.control.OutcomeIndexRecordEncoder.GatewaysEncoder;

/**
 * The periodic control record with each gateway's next sequence number. It lets a binary search
 * skip the parts of the log in which a gateway has no outcome. See journal/stored-outcomes.md.
 */
public final class OutcomeIndex {
  public static final int MAX_RECORD_LENGTH =
      MessageSchema.HEADER_LENGTH
          + GatewaysEncoder.HEADER_SIZE
          + Limits.MAX_GATEWAY_COUNT * GatewaysEncoder.sbeBlockLength();

  static final long NO_RECORD = 0;

  private static final int MIN_INTERVAL_LENGTH = 256 * 1024;
  private static final int LOG_BYTES_PER_RECORD_BYTE = 256;

  private OutcomeIndex() {}

  /** Returns the bytes of log entries between a record of {@code recordLength} and the next. */
  public static int computeIntervalLength(int recordLength) {
    return Math.max(MIN_INTERVAL_LENGTH, LOG_BYTES_PER_RECORD_BYTE * recordLength);
  }

  /**
   * Encodes the body of a record.
   *
   * @param nextSequences by gateway, the first sequence number without an outcome
   */
  public static void encodeRecord(
      OutcomeIndexRecordEncoder encoder, IntToLongFunction nextSequences) {
    GatewaysEncoder gateways = encoder.gatewaysCount(Limits.MAX_GATEWAY_COUNT);
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      long nextSequence = nextSequences.applyAsLong(gatewayId);
      if (nextSequence > 1) {
        gateways.next().gatewayId(gatewayId).nextGatewaySequence(nextSequence);
      }
    }
    gateways.resetCountToIndex();
  }

  /** Returns the gateway's next sequence number after {@code entry}, or {@link #NO_RECORD}. */
  static long findNextSequence(EntryView entry, int gatewayId) {
    var nextSequence = new MutableLong(NO_RECORD);
    entry.visitControlRecords(
        (buffer, offset, length) -> {
          if (MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length)
              == OutcomeIndexRecordDecoder.TEMPLATE_ID) {
            var decoder = new OutcomeIndexRecordDecoder();
            decoder.wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            nextSequence.set(decodeNextSequence(decoder, gatewayId));
          }
        });
    return nextSequence.get();
  }

  private static long decodeNextSequence(OutcomeIndexRecordDecoder decoder, int gatewayId) {
    for (var gateway : decoder.gateways()) {
      if (gateway.gatewayId() == gatewayId) {
        return gateway.nextGatewaySequence();
      }
    }
    return 1;
  }
}
