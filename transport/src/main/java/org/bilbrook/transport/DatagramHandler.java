package org.bilbrook.transport;

import org.agrona.DirectBuffer;

/** Receives the datagrams of a {@link Listener}. They can come from anyone. */
@FunctionalInterface
public interface DatagramHandler {
  /** The datagram starts at offset 0 of {@code buffer}, and is valid until this method returns. */
  void onDatagram(DirectBuffer buffer, int length, long receiveTimeNs);
}
