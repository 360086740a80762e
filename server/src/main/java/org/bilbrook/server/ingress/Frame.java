package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.sbe.gateway.FrameDecoder;

/** A validated frame, which refers to the receive buffer. Mutable and reused. */
final class Frame {
  private final FrameDecoder decoder = new FrameDecoder();

  private final ResultBody resultBody = new ResultBody();
  private boolean hasResults;

  final Probe probe = new Probe();
  DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  long firstGatewaySequence;
  long confirmedGatewaySequence;
  long baseStampNs;
  boolean isWatermark;
  int orderCount;

  /** Orders whose stamp differs from their predecessor's; a basket shares one clock reading. */
  int stampCount;

  /** The union of the records' flags. */
  int flags;

  int recordsOffset;
  int recordsLength;
  int minTimeOffsetNs;
  int maxTimeOffsetNs;

  /** The most by which a stamp precedes that of an earlier order in this frame. */
  long maxInversionNs;

  /** The most by which {@link StampRepair} has lowered a stamp. */
  long maxLoweringNs;

  /** Decodes a message and checks every record's length, or throws {@link FormatException}. */
  void decode(DirectBuffer message, int offset, int length, boolean isPublisher) {
    hasResults = isPublisher;
    int templateId = GatewayMessages.readTemplateId(message, offset, length);
    if (templateId != FrameDecoder.TEMPLATE_ID) {
      throw new FormatException("templateId is " + templateId + ", expected a Frame");
    }
    int blockOffset =
        GatewayMessages.checkBlock(message, offset, length, FrameDecoder.BLOCK_LENGTH);
    decoder.wrap(message, blockOffset, FrameDecoder.BLOCK_LENGTH, FrameDecoder.SCHEMA_VERSION);
    buffer = message;
    maxLoweringNs = 0;
    firstGatewaySequence = decoder.firstGatewaySequence();
    confirmedGatewaySequence = decoder.confirmedGatewaySequence();
    baseStampNs = decoder.baseTimeNs();
    isWatermark = decoder.isWatermark() != 0;
    orderCount = decoder.orderCount();
    probe.decode(message, blockOffset + FrameDecoder.probeEncodingOffset());
    recordsOffset = GatewayMessages.getBodyOffset(message, offset);
    recordsLength = offset + length - recordsOffset;
    scanRecords();
    checkFlags();
  }

  private void checkFlags() {
    if (hasResults) {
      for (int position = recordsOffset;
          position < recordsOffset + recordsLength;
          position += OrderRecord.getRecordLength(buffer, position)) {
        resultBody.wrapRecord(buffer, position);
      }
    } else if ((flags & ~OrderRecord.CANCEL_ONLY_FLAG) != 0) {
      throw new FormatException("a payloadLength has the unknown flags 0x%x".formatted(flags));
    }
  }

  /** Removes the first {@code count} orders, which arrived before. */
  void skipOrders(int count) {
    if (count == 0) {
      return;
    }
    for (int index = 0; index < count; index++) {
      int recordLength = OrderRecord.getRecordLength(buffer, recordsOffset);
      recordsOffset += recordLength;
      recordsLength -= recordLength;
    }
    firstGatewaySequence += count;
    orderCount -= count;
    scanRecords();
  }

  /** Refers to a copy of the records whose stamps are lower by up to {@code loweringNs}. */
  void replaceRecords(DirectBuffer records, long loweringNs) {
    buffer = records;
    recordsOffset = 0;
    maxLoweringNs = loweringNs;
    scanRecords();
  }

  private void scanRecords() {
    int limit = recordsOffset + recordsLength;
    int position = recordsOffset;
    int minOffsetNs = Integer.MAX_VALUE;
    int maxOffsetNs = Integer.MIN_VALUE;
    int previousOffsetNs = 0;
    int changeCount = 0;
    long inversionNs = 0;
    int flagUnion = 0;
    for (int index = 0; index < orderCount; index++) {
      if (position + OrderRecord.HEADER_LENGTH > limit) {
        throw new FormatException("the frame ends before order " + index + " of " + orderCount);
      }
      int payloadLength = OrderRecord.getPayloadLength(buffer, position);
      if (payloadLength > Limits.MAX_PAYLOAD_LENGTH && !hasResults) {
        throw new FormatException(
            "payloadLength is " + payloadLength + ", above " + Limits.MAX_PAYLOAD_LENGTH);
      }
      flagUnion |= OrderRecord.getFlags(buffer, position);
      int timeOffsetNs = OrderRecord.getTimeOffsetNs(buffer, position);
      changeCount += index == 0 || timeOffsetNs != previousOffsetNs ? 1 : 0;
      previousOffsetNs = timeOffsetNs;
      minOffsetNs = Math.min(minOffsetNs, timeOffsetNs);
      maxOffsetNs = Math.max(maxOffsetNs, timeOffsetNs);
      inversionNs = Math.max(inversionNs, (long) maxOffsetNs - timeOffsetNs);
      position += OrderRecord.HEADER_LENGTH + payloadLength;
    }
    if (position != limit) {
      throw new FormatException(
          "%d orders take %d bytes, but the frame has %d"
              .formatted(orderCount, position - recordsOffset, recordsLength));
    }
    stampCount = changeCount;
    flags = flagUnion;
    maxInversionNs = inversionNs;
    minTimeOffsetNs = minOffsetNs;
    maxTimeOffsetNs = maxOffsetNs;
  }
}
