package org.bilbrook.log.consensus;

import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogMessages;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.FragmentDecoder;
import org.bilbrook.protocol.sbe.log.HelloDecoder;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Maintains {@link Peer#inbound}, and joins each peer's flows into its one stream of requests. */
final class PeerAcceptor implements Acceptor {
  private final ConsensusContext context;
  private final FlowHandshake handshake;
  private final int fragmentLength;
  private final Function<Peer, ConnectionHandler> handlerFactory;
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final FragmentDecoder fragment = new FragmentDecoder();

  /** Creates an acceptor; a handler gets its peer's requests, and the end of each stream. */
  PeerAcceptor(
      ConsensusContext context,
      FlowHandshake handshake,
      Function<Peer, ConnectionHandler> handlerFactory) {
    this.context = context;
    this.handshake = handshake;
    fragmentLength = context.limits().fragmentLength();
    this.handlerFactory = handlerFactory;
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    Peer peer = context.findPeer(connection.getPeerName());
    if (peer != null) {
      return new FlowHandler(peer);
    }
    connection.close("'" + connection.getPeerName() + "' is not a replica");
    return (_, _, _, _, _) -> {};
  }

  void closeStream(Peer peer) {
    if (peer.receiver != null) {
      peer.receiver.close(peer.name + " is not a replica");
    }
  }

  int doWork() {
    int workCount = 0;
    for (int index = 0; index < context.peers().size(); index++) {
      StripedReceiver stream = context.peers().get(index).receiver;
      workCount += stream == null ? 0 : stream.doWork();
    }
    return workCount;
  }

  private final class FlowHandler implements ConnectionHandler {
    private final Peer peer;
    private final ConnectionHandler requestHandler;
    private @Nullable StripedReceiver stream;
    private int flowIndex;

    FlowHandler(Peer peer) {
      this.peer = peer;
      requestHandler = handlerFactory.apply(peer);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (peer.isRemoved) {
        connection.close(peer.name + " is not a replica");
        return;
      }
      if (stream == null) {
        joinStream(connection, handshake.verifyHello(peer, buffer, offset, length));
        return;
      }
      try {
        if (LogMessages.decodeTemplateId(header, buffer, offset, length)
            != FragmentDecoder.TEMPLATE_ID) {
          throw new FormatException("template " + header.templateId() + " is no fragment");
        }
        stream.onFragment(
            flowIndex,
            fragment.wrapAndApplyHeader(buffer, offset, header),
            offset + length,
            receiveTimeNs);
        peer.inboundOffset = stream.getReceivedOffset();
      } catch (RuntimeException e) {
        // The other flows must deliver nothing after a request that failed.
        stream.close(e.toString());
        throw e;
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (stream != null) {
        stream.close(reason);
        if (connection.equals(peer.inbound)) {
          peer.inbound = null;
          peer.receiver = null;
        }
        requestHandler.onClosed(connection, reason);
      }
    }

    private void joinStream(Connection connection, @Nullable HelloDecoder hello) {
      if (hello == null) {
        handshake.sendHello(connection, 0, 0);
        connection.closeAfterFlush(peer.refusal);
        return;
      }
      if (hello.flowIndex() == 0 && handshake.isFromCopy(peer)) {
        connection.close(peer.name + " answers at its address with another epoch");
        return;
      }
      StripedReceiver current = peer.receiver;
      flowIndex = hello.flowIndex();
      if (flowIndex == 0) {
        if (current != null) {
          current.close("replaced by a newer connection");
        }
        stream = new StripedReceiver(hello.streamId(), fragmentLength, connection, requestHandler);
        peer.receiver = stream;
        peer.inbound = connection;
      } else if (current != null && current.getStreamId() == hello.streamId()) {
        stream = current;
        current.addFlow(connection);
      } else {
        connection.close("the stream of flow " + flowIndex + " has ended");
        return;
      }
      handshake.sendHello(connection, hello.streamId(), flowIndex);
    }
  }
}
