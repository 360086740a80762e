package org.bilbrook.transport;

import org.agrona.DirectBuffer;

/** An outbound {@link Connection} that can also send datagrams to its {@link Listener}. */
public interface DatagramSender {
  /** Longest datagram, in bytes. It fits an MTU of 1,500 with IPv6 and a tunnel's header. */
  int MAX_DATAGRAM_LENGTH = 1400;

  /** Sends {@code length} bytes from offset 0 at once, unencrypted. They may be lost. */
  void sendDatagram(DirectBuffer buffer, int length);
}
