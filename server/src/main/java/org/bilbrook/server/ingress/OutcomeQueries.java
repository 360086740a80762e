package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.OutcomeRequestDecoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryEncoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeReplyDecoder;
import org.bilbrook.transport.Connection;

/**
 * Forwards the gateways' requests for stored outcomes to one replica after another, until one has
 * them. A follower comes first, because a commit need not wait for its disk.
 */
final class OutcomeQueries {
  private static final long REPLY_TIMEOUT_NS = SECONDS.toNanos(2);

  /** A session's latest request. */
  private static final class Request {
    final GatewaySession session;
    boolean isPending;
    long firstSequence;
    long endSequence;

    /** The replies to this query and all later ones of the gateway answer this request. */
    long firstQueryId;

    /** Selects the replica. It carries over to the next request, for which that has a cursor. */
    int failureCount;

    long retryTimeNs;

    Request(GatewaySession session) {
      this.session = session;
    }
  }

  private final Int2ObjectHashMap<Request> requestsByGateway = new Int2ObjectHashMap<>();
  private final OutcomeQueryEncoder query =
      new OutcomeQueryEncoder()
          .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
  private final LeaderLink replicas;
  private final ReplyWriter replies;
  private long nextQueryId;

  OutcomeQueries(LeaderLink replicas, ReplyWriter replies) {
    this.replicas = replicas;
    this.replies = replies;
  }

  /** Forwards an {@code OutcomeRequest}, or throws {@link FormatException} if it is invalid. */
  void onRequest(GatewaySession session, DirectBuffer buffer, int offset, int length, long nowNs) {
    int blockLength = OutcomeRequestDecoder.BLOCK_LENGTH;
    int blockOffset = GatewayMessages.checkBlock(buffer, offset, length, blockLength);
    var message =
        new OutcomeRequestDecoder()
            .wrap(buffer, blockOffset, blockLength, OutcomeRequestDecoder.SCHEMA_VERSION);
    long firstSequence = message.firstGatewaySequence();
    long endSequence = message.endGatewaySequence();
    // A later outcome may be committed but not released, and would reveal a position early.
    if (firstSequence < 1
        || firstSequence >= endSequence
        || endSequence > session.nextOutcomeSequence) {
      throw new FormatException(
          "the requested outcomes [%d, %d) must be a non-empty part of [1, %d)"
              .formatted(firstSequence, endSequence, session.nextOutcomeSequence));
    }
    Request request = requestsByGateway.get(session.gatewayId);
    if (request == null || request.session != session) {
      request = new Request(session);
      requestsByGateway.put(session.gatewayId, request);
    } else if (request.isPending) {
      throw new FormatException("the previous OutcomeRequest has no StoredOutcomes yet");
    }
    request.isPending = true;
    request.firstSequence = firstSequence;
    request.endSequence = endSequence;
    request.firstQueryId = nextQueryId;
    sendQuery(request, nowNs);
  }

  /** Forwards a reply, whose blocks end at {@code limit}. */
  void onReply(OutcomeReplyDecoder reply, int limit, long nowNs) {
    Request request = requestsByGateway.get(reply.gatewayId());
    if (request == null
        || request.session.isRemoved
        || !request.isPending
        || reply.queryId() < request.firstQueryId) {
      return;
    }
    if (reply.isAvailable() == Flag.NO) {
      request.retryTimeNs = nowNs;
      return;
    }
    request.isPending = false;
    replies.sendStoredOutcomes(
        request.session.connection,
        reply.firstGatewaySequence(),
        reply.buffer(),
        reply.limit(),
        limit - reply.limit());
  }

  /** Sends each failed or overdue query to the next replica, and forgets removed sessions. */
  void retryQueries(long nowNs) {
    for (var requests = requestsByGateway.values().iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      if (request.session.isRemoved) {
        requests.remove();
      } else if (request.isPending && nowNs - request.retryTimeNs >= 0) {
        request.failureCount++;
        sendQuery(request, nowNs);
      }
    }
  }

  private void sendQuery(Request request, long nowNs) {
    List<Connection> connections = replicas.listConnections();
    query
        .gatewayId(request.session.gatewayId)
        .firmId(request.session.firm.id())
        .queryId(nextQueryId++)
        .epoch(replicas.getEpoch())
        .firstGatewaySequence(request.firstSequence)
        .endGatewaySequence(request.endSequence);
    boolean isSent =
        !connections.isEmpty()
            && connections
                .get(Math.floorMod(request.failureCount, connections.size()))
                .send(query.buffer(), 0, query.limit());
    request.retryTimeNs = isSent ? nowNs + REPLY_TIMEOUT_NS : nowNs;
  }
}
