package org.bilbrook.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.agrona.concurrent.UnsafeBuffer;

/** The {@link DatagramReader} on {@link DatagramChannel#receive}. */
final class NioDatagramReader implements DatagramReader {
  private final ByteBuffer input = ByteBuffer.allocateDirect(DatagramSender.MAX_DATAGRAM_LENGTH);
  private final UnsafeBuffer inputView = new UnsafeBuffer(input);
  private final DatagramChannel channel;
  private final DatagramHandler handler;
  private final ReceiveClock clock;

  NioDatagramReader(DatagramChannel channel, DatagramHandler handler, ReceiveClock clock) {
    this.channel = channel;
    this.handler = handler;
    this.clock = clock;
  }

  @Override
  public boolean readDatagrams() {
    int count = 0;
    for (; count < MAX_DATAGRAM_COUNT && tryReceiveDatagram(); count++) {
      handler.onDatagram(inputView, input.position(), clock.recordRead());
    }
    return count == MAX_DATAGRAM_COUNT;
  }

  private boolean tryReceiveDatagram() {
    try {
      return channel.receive(input.clear()) != null;
    } catch (IOException e) {
      return false;
    }
  }
}
