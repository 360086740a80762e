package org.bilbrook.server.replica.merge;

import org.agrona.DirectBuffer;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;
import org.jspecify.annotations.Nullable;

/** Validates the records of a run before the leader queues them. Mutable and reused. */
final class RunScanner {
  private final ResultBody resultBody = new ResultBody();
  private long[] descriptors = new long[0];
  private int firstNewOffset;
  private int minNewTimeOffsetNs;

  /**
   * Checks a run's records, or throws {@link FormatException}.
   *
   * @param knownCount the number of leading records that the leader already has
   */
  void scanRecords(RunHeaderDecoder header, int recordsOffset, int knownCount) {
    DirectBuffer buffer = header.buffer();
    int limit = recordsOffset + header.recordsLength();
    if (header.recordsLength() > OrderIndex.MAX_RECORDS_LENGTH) {
      throw new FormatException(
          "run of gateway %d has recordsLength %d, above the limit of %d"
              .formatted(
                  header.gatewayId(), header.recordsLength(), OrderIndex.MAX_RECORDS_LENGTH));
    }
    if (descriptors.length * OrderRecord.HEADER_LENGTH < limit - recordsOffset) {
      descriptors = new long[2 * (limit - recordsOffset) / OrderRecord.HEADER_LENGTH + 1];
    }
    int offset = recordsOffset;
    int count = 0;
    for (; count < knownCount && offset <= limit - OrderRecord.HEADER_LENGTH; count++) {
      offset += OrderRecord.getRecordLength(buffer, offset);
    }
    int newOffset = offset;
    long[] newDescriptors = descriptors;
    int maxLength = 0;
    int minTimeOffsetNs = Integer.MAX_VALUE;
    for (int index = 0; offset <= limit - OrderRecord.HEADER_LENGTH; index++, count++) {
      long recordHeader = OrderRecord.getHeader(buffer, offset);
      int payloadLength = OrderRecord.getPayloadLength(recordHeader);
      newDescriptors[index] = OrderIndex.createDescriptor(recordHeader, offset - newOffset);
      maxLength = Math.max(maxLength, payloadLength);
      minTimeOffsetNs = Math.min(minTimeOffsetNs, OrderRecord.getTimeOffsetNs(recordHeader));
      offset += OrderRecord.HEADER_LENGTH + payloadLength;
    }
    firstNewOffset = newOffset;
    boolean hasResults = header.kind() == RunKind.RESULTS;
    if (offset != limit
        || count != header.count()
        || (maxLength > Limits.MAX_PAYLOAD_LENGTH && !hasResults)) {
      throw new FormatException(
          "run of gateway %d does not hold %d valid records in %d bytes"
              .formatted(header.gatewayId(), header.count(), header.recordsLength()));
    }
    for (offset = recordsOffset;
        hasResults && offset < limit;
        offset += OrderRecord.getRecordLength(buffer, offset)) {
      resultBody.wrapRecord(buffer, offset);
    }
    minNewTimeOffsetNs = minTimeOffsetNs;
  }

  /**
   * Returns null unless the window of a scanned order has closed, or the declared bound could
   * exceed {@link BoundLimits}.
   *
   * @param movementNs how far the model can move the gateway's times, which includes its penalty
   */
  @Nullable RefusalReason findRefusalReason(
      RunHeaderDecoder header, long horizonNs, long movementNs) {
    if (header.boundNs() > BoundLimits.MAX_INGRESS_BOUND_NS) {
      return RefusalReason.CLOCK_OUT_OF_RANGE;
    }
    long minTimeNs = header.baseStampNs() - header.correctionNs() + minNewTimeOffsetNs;
    // A resent run states its exact distance from the held horizon, so it fails if that has moved.
    boolean isResent = header.kind() == RunKind.RESENT_ORDERS;
    long shiftNs = isResent ? 0 : movementNs;
    long maxLatenessNs = Math.min(header.maxLatenessNs() + shiftNs, BoundLimits.MAX_LATENESS_NS);
    if (minTimeNs >= horizonNs - maxLatenessNs) {
      return null;
    }
    return isResent ? RefusalReason.OVERLOADED : RefusalReason.WINDOW_CLOSED;
  }

  int getMinNewTimeOffsetNs() {
    return minNewTimeOffsetNs;
  }

  /** Returns the {@link OrderIndex} descriptors of the new records, until the next scan. */
  long[] getDescriptors() {
    return descriptors;
  }

  /** Returns the offset of the first record that the leader does not have yet. */
  int getFirstNewOffset() {
    return firstNewOffset;
  }
}
