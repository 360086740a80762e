package org.bilbrook.transport;

/**
 * The CPU time that a simulated process spends on its traffic, including the work that it causes.
 *
 * @param datagramNs for each datagram that is sent or received
 * @param segmentNs for each write to a stream, and each poll that reads from it
 * @param weight the number of real processes that this one represents. It multiplies the costs of
 *     datagrams, segments and handshakes at both ends of a connection, but not those of bytes
 */
public record CpuCosts(
    long datagramNs,
    long segmentNs,
    double receivedByteNs,
    double sentByteNs,
    long fullHandshakeNs,
    long resumedHandshakeNs,
    int weight) {
  static final CpuCosts NONE = new CpuCosts(0, 0, 0, 0, 0, 0, 1);
}
