package org.bilbrook.server.replica.outcome;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryDecoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeReplyEncoder;
import org.bilbrook.transport.Connection;

/** One query of a source, and its reply so far. It belongs to one thread at a time. */
final class OutcomeQuery {
  /** A reply shares its link with live outcomes, so it takes no block beyond this length. */
  private static final int MAX_REPLY_LENGTH = 32 * 1024;

  final int gatewayId;
  final int firmId;
  final long epoch;
  final long receiveTimeNs;

  private final long endSequence;
  private final Connection connection;
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private final OutcomeReplyEncoder reply = new OutcomeReplyEncoder();
  private long nextSequence;
  private int replyLength;
  private boolean isReplyComplete;

  OutcomeQuery(Connection connection, OutcomeQueryDecoder message, long receiveTimeNs) {
    this.connection = connection;
    this.receiveTimeNs = receiveTimeNs;
    gatewayId = message.gatewayId();
    firmId = message.firmId();
    epoch = message.epoch();
    nextSequence = message.firstGatewaySequence();
    endSequence = message.endGatewaySequence();
    reply
        .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
        .gatewayId(gatewayId)
        .queryId(message.queryId())
        .firstGatewaySequence(nextSequence)
        .isAvailable(Flag.YES);
    replyLength = reply.limit();
  }

  /** Returns the first gateway sequence number that the reply lacks. */
  long getNextSequence() {
    return nextSequence;
  }

  boolean isReplyComplete() {
    return isReplyComplete;
  }

  /** Copies {@code block} to the reply; returns false if that is complete. */
  boolean tryAddBlock(OutcomeBlock block) {
    if (isReplyComplete) {
      return false;
    }
    buffer.putBytes(replyLength, block.getBuffer(), block.getOffset(), block.getLength());
    replyLength += block.getLength();
    nextSequence = block.getNextGatewaySequence();
    isReplyComplete = replyLength >= MAX_REPLY_LENGTH || nextSequence >= endSequence;
    return true;
  }

  /** Ends the reply. One that has blocks leaves the expired range to the next query. */
  void completeAsExpired(long firstRetainedSequence) {
    isReplyComplete = true;
    if (replyLength == reply.limit()) {
      reply.firstGatewaySequence(Math.min(firstRetainedSequence, endSequence));
    }
  }

  /** Ends the reply. Without blocks, it refers the source to another replica. */
  void completeAsUnavailable() {
    isReplyComplete = true;
    if (replyLength == reply.limit()) {
      reply.isAvailable(Flag.NO);
    }
  }

  /** The source repeats a query whose reply the connection does not take. */
  void sendReply() {
    connection.send(buffer, 0, replyLength);
  }
}
