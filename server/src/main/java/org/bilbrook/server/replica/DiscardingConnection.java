package org.bilbrook.server.replica;

import java.net.InetSocketAddress;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/** The connection of {@link LeaderWarmUp}'s source: always open, and it discards every message. */
class DiscardingConnection implements Connection {
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

  @Override
  public MutableDirectBuffer claim(int maxLength) {
    return buffer;
  }

  @Override
  public void commit(int length) {}

  @Override
  public void flush() {}

  @Override
  public int getQueuedBytes() {
    return 0;
  }

  @Override
  public void setMaxQueuedBytes(int maxQueuedBytes) {}

  @Override
  public void setMaxMessageLength(int maxMessageLength) {}

  @Override
  public void setReadEnabled(boolean isEnabled) {}

  @Override
  public void setHandler(ConnectionHandler handler) {}

  @Override
  public String getPeerName() {
    return "warm-up";
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return new InetSocketAddress(0);
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void close(String reason) {}

  @Override
  public void closeAfterFlush(String reason) {}
}
