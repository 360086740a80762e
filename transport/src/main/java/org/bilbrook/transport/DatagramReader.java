package org.bilbrook.transport;

import java.nio.channels.DatagramChannel;

/** Passes the datagrams of one non-blocking socket to a {@link DatagramHandler}. */
public interface DatagramReader {
  /** For one call of {@link #readDatagrams}. */
  int MAX_DATAGRAM_COUNT = 128;

  /** Makes one system call for each datagram, on any operating system and on Java 17. */
  Factory PORTABLE = NioDatagramReader::new;

  /** Creates the reader of a socket. */
  @FunctionalInterface
  interface Factory {
    /** The reader takes receive times from {@code clock}, and does not own {@code channel}. */
    DatagramReader createReader(
        DatagramChannel channel, DatagramHandler handler, ReceiveClock clock);
  }

  /**
   * Reads until the socket is empty or closed, or {@link #MAX_DATAGRAM_COUNT} have been read. A
   * datagram is truncated to {@link DatagramSender#MAX_DATAGRAM_LENGTH}, and an error is a loss.
   *
   * @return whether the socket may have more
   */
  boolean readDatagrams();
}
