package org.bilbrook.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Records the events of the connections that it handles. */
class RecordingHandler implements ConnectionHandler {
  final List<Connection> connections = new ArrayList<>();
  final List<byte[]> messages = new ArrayList<>();
  final List<Long> receiveTimesNs = new ArrayList<>();
  final List<String> closeReasons = new ArrayList<>();
  private @Nullable Connection lastConnection;

  Connection getConnection() {
    return Objects.requireNonNull(lastConnection);
  }

  @Override
  public void onConnected(Connection connection) {
    lastConnection = connection;
    connections.add(connection);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    var message = new byte[length];
    buffer.getBytes(offset, message);
    messages.add(message);
    receiveTimesNs.add(receiveTimeNs);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    closeReasons.add(reason);
  }
}
