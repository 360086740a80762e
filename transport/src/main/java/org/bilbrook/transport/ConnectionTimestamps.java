package org.bilbrook.transport;

import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.jspecify.annotations.Nullable;

/** The kernel's timestamps of one connection's stream and datagrams. Valid until it is closed. */
final class ConnectionTimestamps implements SendTimer {
  private static final EpochNanoClock REAL_TIME_CLOCK = new SystemEpochNanoClock();

  private final SocketChannel channel;
  private final NativeSocket streamSocket;
  private final IoBuffers buffers;
  private @Nullable DatagramChannel datagramChannel;
  private @Nullable NativeSocket datagramSocket;
  private long readTimestampNs = ReceiveClock.NO_TIMESTAMP;
  private boolean isTimingSends;
  private boolean isDatagramSent;
  private long sendStartTimeNs;

  private ConnectionTimestamps(
      SocketChannel channel, NativeSocket streamSocket, IoBuffers buffers) {
    this.channel = channel;
    this.streamSocket = streamSocket;
    this.buffers = buffers;
    streamSocket.enableTimestamps();
  }

  /** Returns null if this runtime has no access to timestamps. */
  static @Nullable ConnectionTimestamps tryEnable(SocketChannel channel, IoBuffers buffers) {
    NativeSocket socket = NativeSocket.findSocket(channel);
    return socket == null ? null : new ConnectionTimestamps(channel, socket, buffers);
  }

  /** Like {@link SocketChannel#read} into the cleared {@link IoBuffers#socketInput}. */
  int readStream() throws IOException {
    ByteBuffer input = buffers.socketInput;
    int length = streamSocket.receiveMessage(buffers.socketInputHeaders);
    if (length > 0) {
      readTimestampNs = buffers.socketInputHeaders.takeTimestampNs(0);
      input.position(length);
      return length;
    }
    readTimestampNs = ReceiveClock.NO_TIMESTAMP;
    streamSocket.discardSendTimestamps(buffers.sendTimestampHeaders);
    // The channel distinguishes an empty socket from one that has ended.
    int repeatedLength = channel.read(input);
    // The kernel reports an error once, and then an end. Only after an error has it dropped the
    // peer.
    if (length < 0 && repeatedLength < 0 && !SocketDescriptors.hasPeer(streamSocket.descriptor())) {
      throw new SocketException("Connection reset or timed out");
    }
    return repeatedLength;
  }

  /**
   * Returns the timestamp of the last segment that was read, or {@link ReceiveClock#NO_TIMESTAMP}.
   */
  long getReadTimestampNs() {
    return readTimestampNs;
  }

  /** Call it before each write to the connection's current datagram channel. */
  void prepareDatagram(DatagramChannel current) {
    isDatagramSent = true;
    if (isTimingSends && !current.equals(datagramChannel)) {
      datagramChannel = current;
      datagramSocket = NativeSocket.findSocket(current);
      if (datagramSocket != null) {
        datagramSocket.enableSendTimestamps();
      }
    }
  }

  @Override
  public void startSendTimer() {
    if (!isTimingSends) {
      isTimingSends = true;
      streamSocket.enableSendTimestamps();
    }
    isDatagramSent = false;
    sendStartTimeNs = REAL_TIME_CLOCK.nanoTime();
  }

  @Override
  public long stopSendTimer() {
    boolean isDatagram = isDatagramSent && datagramChannel != null && datagramChannel.isOpen();
    NativeSocket socket = isDatagram ? datagramSocket : streamSocket;
    return socket == null
        ? UNKNOWN_DELAY
        : socket.readSendDelayNs(buffers.sendTimestampHeaders, sendStartTimeNs);
  }
}
