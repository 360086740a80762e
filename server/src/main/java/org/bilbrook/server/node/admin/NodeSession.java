package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.admin.CommandReplyDecoder;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * An {@link AdminClient}'s connection to one node. It dials all of the node's addresses at once,
 * and keeps the first connection that presents the node's certificate.
 */
final class NodeSession implements ConnectionHandler {
  /** One call of a command, with its arguments as JSON. */
  @SuppressWarnings("ArrayRecordComponent") // Requests are not compared.
  record Request(long id, String command, byte[] arguments) {}

  private final AdminCodec codec;
  private final List<InetSocketAddress> addresses;
  private final List<Connection> connections = new ArrayList<>();
  private @Nullable Connection established;
  private @Nullable Request request;
  private @Nullable Reply reply;
  private String closeReason = "";

  /** The error of a failed session is that of the first of {@code addresses}. */
  NodeSession(
      Network network, AdminCodec codec, Security security, List<InetSocketAddress> addresses) {
    this.codec = codec;
    this.addresses = addresses;
    for (InetSocketAddress address : addresses) {
      Connection connection = network.connect(address, security, this);
      connection.setMaxMessageLength(AdminCodec.MAX_MESSAGE_LENGTH);
      connections.add(connection);
    }
  }

  /** Returns false if the session has ended, or is silent while the node has other addresses. */
  boolean isUsable(List<InetSocketAddress> currentAddresses) {
    return !isClosed() && (reply != null || addresses.containsAll(currentAddresses));
  }

  void sendRequest(Request newRequest) {
    request = newRequest;
    reply = null;
    flushRequest();
  }

  /** Returns the reply to the last request, or null while it is outstanding. */
  @Nullable Reply getReply() {
    return reply;
  }

  boolean hasResult(Predicate<JsonNode> condition) {
    return reply != null && reply.result() != null && condition.test(reply.result());
  }

  void close() {
    connections.forEach(connection -> connection.close("the node has another address"));
  }

  @Override
  public void onConnected(Connection connection) {
    if (established == null) {
      established = connection;
      connections.stream()
          .filter(it -> !it.equals(connection))
          .forEach(it -> it.close("the node has another address"));
      flushRequest();
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    codec.readHeader(buffer, offset, length);
    CommandReplyDecoder decoder = codec.readBody(new CommandReplyDecoder());
    if (request == null || decoder.requestId() != request.id) {
      return;
    }
    String body = new String(AdminCodec.readBytes(decoder::wrapBody), StandardCharsets.UTF_8);
    try {
      reply =
          decoder.isError() != 0
              ? new Reply(null, body)
              : new Reply(AdminJson.MAPPER.readTree(body), "");
    } catch (IOException e) {
      reply = new Reply(null, "the reply is not JSON: " + e.getMessage());
    }
  }

  @Override
  public void onClosed(Connection source, String reason) {
    if (closeReason.isEmpty()
        || source.equals(established == null ? connections.getFirst() : established)) {
      closeReason = reason;
    }
    if (reply == null && isClosed()) {
      reply = new Reply(null, closeReason);
    }
  }

  private boolean isClosed() {
    return connections.stream().allMatch(Connection::isClosed);
  }

  private void flushRequest() {
    if (established != null && request != null) {
      codec.sendRequest(established, request.id, request.command, request.arguments);
      established.flush();
    }
  }
}
