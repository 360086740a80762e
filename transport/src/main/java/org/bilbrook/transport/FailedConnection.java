package org.bilbrook.transport;

import java.net.InetSocketAddress;

/** The result of a connect that could not open a socket; its owner closes it with the cause. */
final class FailedConnection extends FramedConnection {
  FailedConnection(ConnectionScheduler scheduler, InetSocketAddress remoteAddress) {
    super(scheduler, remoteAddress);
  }

  @Override
  void writeOutbound() {}

  @Override
  void closeStream() {}

  @Override
  void onReadStateChanged() {}
}
