package org.bilbrook.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.bilbrook.transport.DatagramSender.MAX_DATAGRAM_LENGTH;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.transport.DatagramHandler;
import org.bilbrook.transport.DatagramReader;
import org.bilbrook.transport.NativeSocket;
import org.bilbrook.transport.ReceiveClock;
import org.bilbrook.transport.ReceiveHeaders;

/**
 * Reads many datagrams with one call of Linux's {@code recvmmsg}. The socket stays a NIO channel,
 * so that it wakes the selector. See journal/datagram-frames.md.
 */
public final class BatchDatagramReader implements DatagramReader {
  static final int MAX_BATCH_SIZE = 32;

  private static final int NO_FLAGS = 0;
  private static final long NULL_TIME_LIMIT = 0;

  private final UnsafeBuffer[] datagrams = new UnsafeBuffer[MAX_BATCH_SIZE];
  private final ReceiveHeaders headers;
  private final DatagramChannel channel;
  private final int descriptor;
  private final DatagramHandler handler;
  private final ReceiveClock clock;

  private BatchDatagramReader(
      DatagramChannel channel, NativeSocket socket, DatagramHandler handler, ReceiveClock clock) {
    this.channel = channel;
    this.descriptor = socket.descriptor();
    this.handler = handler;
    this.clock = clock;
    Arrays.setAll(datagrams, _ -> new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_DATAGRAM_LENGTH)));
    headers = new ReceiveHeaders(datagrams);
    if (clock.isTimestamping()) {
      socket.enableTimestamps();
    }
  }

  /**
   * A {@link DatagramReader.Factory}. It returns the portable reader on another operating system.
   */
  public static DatagramReader createReader(
      DatagramChannel channel, DatagramHandler handler, ReceiveClock clock) {
    NativeSocket socket = NativeSocket.findSocket(channel);
    return socket == null
        ? PORTABLE.createReader(channel, handler, clock)
        : new BatchDatagramReader(channel, socket, handler, clock);
  }

  @Override
  public boolean readDatagrams() {
    int batchSize = MAX_BATCH_SIZE;
    // The descriptor of a closed channel may belong to another socket by now.
    for (int count = 0;
        batchSize == MAX_BATCH_SIZE && count < MAX_DATAGRAM_COUNT && channel.isOpen();
        count += batchSize) {
      batchSize = receiveBatch();
      long receiveTimeNs = clock.recordRead();
      for (int index = 0; index < batchSize; index++) {
        clock.setTimestampNs(headers.takeTimestampNs(index));
        handler.onDatagram(datagrams[index], headers.getMessageLength(index), receiveTimeNs);
      }
    }
    return batchSize == MAX_BATCH_SIZE;
  }

  /** Returns the number of datagrams, or -1 if the socket is empty or has an error. */
  private int receiveBatch() {
    try {
      return (int)
          Libc.RECVMMSG.invokeExact(
              descriptor, headers.getAddress(), MAX_BATCH_SIZE, NO_FLAGS, NULL_TIME_LIMIT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call recvmmsg", e);
    }
  }

  /** Initialized on first use, because other operating systems lack the function. */
  private static final class Libc {
    @SuppressWarnings("restricted") // The JDK has no API that receives several datagrams.
    static final MethodHandle RECVMMSG =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("recvmmsg"),
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG));
  }
}
