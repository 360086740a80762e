package org.bilbrook.server.node;

import static java.lang.foreign.MemoryLayout.PathElement.groupElement;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.bilbrook.transport.DatagramSender.MAX_DATAGRAM_LENGTH;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.DatagramChannel;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.transport.DatagramHandler;
import org.bilbrook.transport.DatagramReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads many datagrams with one call of Linux's {@code recvmmsg}. The socket stays a NIO channel,
 * so that it wakes the selector. See journal/datagram-frames.md.
 */
public final class BatchDatagramReader implements DatagramReader {
  static final int MAX_BATCH_SIZE = 32;

  private static final Logger LOG = LoggerFactory.getLogger(BatchDatagramReader.class);
  private static final int NO_FLAGS = 0;

  private static final StructLayout IOVEC =
      MemoryLayout.structLayout(ADDRESS.withName("iov_base"), JAVA_LONG.withName("iov_len"));

  /** {@code struct mmsghdr} of 64-bit Linux, with the fields of its {@code struct msghdr}. */
  private static final StructLayout MMSGHDR =
      MemoryLayout.structLayout(
          ADDRESS.withName("msg_name"),
          JAVA_INT.withName("msg_namelen"),
          MemoryLayout.paddingLayout(Integer.BYTES),
          ADDRESS.withName("msg_iov"),
          JAVA_LONG.withName("msg_iovlen"),
          ADDRESS.withName("msg_control"),
          JAVA_LONG.withName("msg_controllen"),
          JAVA_INT.withName("msg_flags"),
          MemoryLayout.paddingLayout(Integer.BYTES),
          JAVA_INT.withName("msg_len"),
          MemoryLayout.paddingLayout(Integer.BYTES));

  private static final long LENGTH_OFFSET = getOffset(MMSGHDR, "msg_len");

  private final UnsafeBuffer[] datagrams = new UnsafeBuffer[MAX_BATCH_SIZE];
  private final MemorySegment headers;
  private final DatagramChannel channel;
  private final int descriptor;
  private final DatagramHandler handler;
  private final NanoClock clock;

  private BatchDatagramReader(
      DatagramChannel channel, int descriptor, DatagramHandler handler, NanoClock clock) {
    this.channel = channel;
    this.descriptor = descriptor;
    this.handler = handler;
    this.clock = clock;
    Arena arena = Arena.ofAuto();
    headers = arena.allocate(MMSGHDR, MAX_BATCH_SIZE);
    for (int index = 0; index < MAX_BATCH_SIZE; index++) {
      MemorySegment datagram = arena.allocate(MAX_DATAGRAM_LENGTH, Long.BYTES);
      datagrams[index] = new UnsafeBuffer(datagram.asByteBuffer());
      MemorySegment vector = arena.allocate(IOVEC);
      vector.set(ADDRESS, getOffset(IOVEC, "iov_base"), datagram);
      vector.set(JAVA_LONG, getOffset(IOVEC, "iov_len"), MAX_DATAGRAM_LENGTH);
      MemorySegment header = headers.asSlice(index * MMSGHDR.byteSize(), MMSGHDR);
      header.set(ADDRESS, getOffset(MMSGHDR, "msg_iov"), vector);
      header.set(JAVA_LONG, getOffset(MMSGHDR, "msg_iovlen"), 1);
    }
  }

  /**
   * A {@link DatagramReader.Factory}. It returns the portable reader on another operating system,
   * and if the JVM does not export {@code sun.nio.ch}, which has the channel's file descriptor.
   */
  public static DatagramReader createReader(
      DatagramChannel channel, DatagramHandler handler, NanoClock clock) {
    if (System.getProperty("os.name").equals("Linux") && ADDRESS.byteSize() == Long.BYTES) {
      try {
        int descriptor =
            (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
        return new BatchDatagramReader(channel, descriptor, handler, clock);
      } catch (ReflectiveOperationException e) {
        LOG.warn(
            "Reading one datagram for each system call, because recvmmsg needs the JVM option"
                + " --add-exports=java.base/sun.nio.ch=ALL-UNNAMED: {}",
            e.toString());
      }
    }
    return PORTABLE.createReader(channel, handler, clock);
  }

  @Override
  public void readDatagrams() {
    int batchSize = MAX_BATCH_SIZE;
    // The descriptor of a closed channel may belong to another socket by now.
    for (int count = 0;
        batchSize == MAX_BATCH_SIZE && count < MAX_DATAGRAMS_PER_POLL && channel.isOpen();
        count += batchSize) {
      batchSize = receiveBatch();
      long receiveTimeNs = clock.nanoTime();
      for (int index = 0; index < batchSize; index++) {
        int length = headers.get(JAVA_INT, index * MMSGHDR.byteSize() + LENGTH_OFFSET);
        handler.onDatagram(datagrams[index], length, receiveTimeNs);
      }
    }
  }

  /** Returns the number of datagrams, or -1 if the socket is empty or has an error. */
  private int receiveBatch() {
    try {
      return (int)
          Libc.RECVMMSG.invokeExact(
              descriptor, headers, MAX_BATCH_SIZE, NO_FLAGS, MemorySegment.NULL);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call recvmmsg", e);
    }
  }

  private static long getOffset(StructLayout layout, String fieldName) {
    return layout.byteOffset(groupElement(fieldName));
  }

  /** Initialized on first use, because other operating systems lack the function. */
  private static final class Libc {
    @SuppressWarnings("restricted") // The JDK has no API that receives several datagrams.
    static final MethodHandle RECVMMSG =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("recvmmsg"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));
  }
}
