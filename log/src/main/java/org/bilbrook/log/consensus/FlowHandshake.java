package org.bilbrook.log.consensus;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.log.LogMessages;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.HelloDecoder;
import org.bilbrook.protocol.sbe.log.HelloEncoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderEncoder;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a flow between replicas. No term or vote crosses it unless both name the same cluster. */
final class FlowHandshake {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlowHandshake.class);

  private final String clusterIdentity;
  private final ConsensusState state;
  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final HelloEncoder encoder = new HelloEncoder();
  private final HelloDecoder decoder = new HelloDecoder();

  FlowHandshake(String clusterIdentity, ConsensusState state) {
    this.state = state;
    this.clusterIdentity = clusterIdentity;
  }

  void sendHello(Connection connection, long streamId, int flowIndex) {
    encoder
        .wrapAndApplyHeader(output, 0, headerEncoder)
        .streamId(streamId)
        .flowIndex((short) flowIndex)
        .epochId(state.getEpoch().id())
        .clusterIdentity(clusterIdentity);
    connection.send(output, 0, encoder.limit());
  }

  /**
   * Returns whether the last verified hello is from a copy of {@code peer}: its epoch is neither
   * this replica's nor that of the process which answers at the peer's address.
   */
  boolean isFromCopy(Peer peer) {
    if (peer.report == null
        || headerDecoder.blockLength() <= HelloDecoder.epochIdEncodingOffset()) {
      return false;
    }
    long epochId = decoder.epochId();
    return epochId != peer.report.epoch().id()
        && (epochId == 0 || epochId != state.getEpoch().id());
  }

  /** Returns the peer's hello, or null with {@link Peer#refusal} set if its identity differs. */
  @Nullable HelloDecoder verifyHello(Peer peer, DirectBuffer buffer, int offset, int length) {
    int templateId = LogMessages.decodeTemplateId(headerDecoder, buffer, offset, length);
    if (templateId != HelloDecoder.TEMPLATE_ID) {
      throw new FormatException("a flow starts with template " + templateId + "; expected a hello");
    }
    decoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
    if (decoder.flowIndex() >= StripedSender.MAX_FLOW_COUNT
        || decoder.limit() + HelloDecoder.clusterIdentityHeaderLength() > offset + length
        || MessageHeaderDecoder.ENCODED_LENGTH + decoder.sbeDecodedLength() != length) {
      throw new FormatException(
          "the hello of flow " + decoder.flowIndex() + " with length " + length + " is malformed");
    }
    String peerIdentity = decoder.clusterIdentity();
    if (peerIdentity.equals(clusterIdentity)) {
      peer.refusal = "";
      return decoder;
    }
    String refusal =
        "%s is configured for %s, but this replica for %s"
            .formatted(peer.name, peerIdentity, clusterIdentity);
    if (!refusal.equals(peer.refusal)) {
      LOGGER.error("Connections are refused: {}", refusal);
    }
    peer.refusal = refusal;
    return null;
  }
}
