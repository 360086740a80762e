package org.bilbrook.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** The UDP socket of a {@link NioListener}. */
final class DatagramReceiver {
  /** The kernel caps this at net.core.rmem_max. */
  private static final int SOCKET_BUFFER_LENGTH = 2 << 20;

  /** More than the socket buffer holds, so that a poll reads all that arrived before it. */
  private static final int MAX_DATAGRAMS_PER_POLL = 8192;

  private final ByteBuffer input = ByteBuffer.allocateDirect(DatagramSender.MAX_DATAGRAM_LENGTH);
  private final UnsafeBuffer inputView = new UnsafeBuffer(input);
  private final DatagramChannel channel;
  private final DatagramHandler handler;
  private final NanoClock clock;

  DatagramReceiver(
      NioNetwork network,
      DatagramChannel channel,
      InetSocketAddress address,
      DatagramHandler handler)
      throws IOException {
    this.channel = channel;
    this.handler = handler;
    clock = network.getClock();
    channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_LENGTH).bind(address);
    network.register(channel).interestOps(SelectionKey.OP_READ).attach(this);
  }

  void receiveDatagrams() {
    for (int count = 0; count < MAX_DATAGRAMS_PER_POLL && tryReceiveDatagram(); count++) {
      handler.onDatagram(inputView, input.position(), clock.nanoTime());
    }
  }

  private boolean tryReceiveDatagram() {
    try {
      return channel.receive(input.clear()) != null;
    } catch (IOException e) {
      // Equivalent to a loss, which the senders repair.
      return false;
    }
  }
}
