package org.bilbrook.transport;

import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.NetworkChannel;
import java.util.Objects;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The Linux socket of a NIO channel, for the system calls that the JDK lacks. Use it only while the
 * channel is open, because the descriptor can then belong to another socket.
 */
public record NativeSocket(int descriptor) {
  /** The architectures on which the constants below and {@link ReceiveHeaders} are valid. */
  private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");

  static final int SOL_SOCKET = 1;
  private static final int SO_TIMESTAMPNS = 35;
  private static final int SO_TIMESTAMPING = 37;
  private static final int SOF_TIMESTAMPING_TX_SCHED = 1 << 8;
  private static final int SOF_TIMESTAMPING_OPT_TSONLY = 1 << 11;
  private static final int MSG_ERRQUEUE = 0x2000;
  private static final int NO_FLAGS = 0;

  /** Returns the socket of {@code channel}, or null if this runtime has no access to it. */
  public static @Nullable NativeSocket findSocket(NetworkChannel channel) {
    if (Libc.RECVMSG == null
        || Libc.SETSOCKOPT == null
        || !ARCHITECTURES.contains(System.getProperty("os.arch"))) {
      return null;
    }
    int descriptor = SocketDescriptors.findDescriptor(channel);
    return descriptor == SocketDescriptors.NOT_FOUND ? null : new NativeSocket(descriptor);
  }

  /** Requests a timestamp with each read. If the kernel declines, the reads have none. */
  public void enableTimestamps() {
    setOption(SO_TIMESTAMPNS, 1);
  }

  /**
   * Requests a timestamp for each write too. A selector finds the socket ready until it is read.
   */
  void enableSendTimestamps() {
    enableTimestamps();
    setOption(SO_TIMESTAMPING, SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_OPT_TSONLY);
  }

  /**
   * Reads the timestamps of writes up to the first that is at least {@code startTimeNs}, and
   * returns the difference, or {@link SendTimer#UNKNOWN_DELAY}.
   */
  long readSendDelayNs(ReceiveHeaders headers, long startTimeNs) {
    while (receiveMessage(headers, MSG_ERRQUEUE) >= 0) {
      long timestampNs = headers.takeTimestampNs(0);
      if (timestampNs == ReceiveClock.NO_TIMESTAMP) {
        break;
      }
      if (timestampNs >= startTimeNs) {
        return timestampNs - startTimeNs;
      }
    }
    return SendTimer.UNKNOWN_DELAY;
  }

  void discardSendTimestamps(ReceiveHeaders headers) {
    readSendDelayNs(headers, Long.MAX_VALUE);
  }

  private void setOption(int option, int optionValue) {
    var value = new UnsafeBuffer(ByteBuffer.allocateDirect(Integer.BYTES));
    value.putInt(0, optionValue);
    MethodHandle function = Objects.requireNonNull(Libc.SETSOCKOPT);
    try {
      int unused =
          (int)
              function.invokeExact(
                  descriptor, SOL_SOCKET, option, value.addressOffset(), Integer.BYTES);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setsockopt", e);
    } finally {
      Reference.reachabilityFence(value);
    }
  }

  /** Reads into the first of {@code headers}, and returns the result of {@code recvmsg}. */
  int receiveMessage(ReceiveHeaders headers) {
    return receiveMessage(headers, NO_FLAGS);
  }

  private int receiveMessage(ReceiveHeaders headers, int flags) {
    MethodHandle function = Objects.requireNonNull(Libc.RECVMSG);
    try {
      return (int) (long) function.invokeExact(descriptor, headers.getAddress(), flags);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call recvmsg", e);
    }
  }
}
