package org.bilbrook.transport;

import java.io.File;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.nio.channels.NetworkChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the file descriptor of a NIO channel on Linux. A node's JVM exports the JDK's accessor. A
 * firm's need not, because its clock estimate must not depend on a JVM option.
 */
final class SocketDescriptors {
  static final int NOT_FOUND = -1;

  private static final int SO_TYPE = 3;
  private static final int SOCK_STREAM = 1;
  private static final int SOCK_DGRAM = 2;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;

  // The offsets in struct sockaddr_in and sockaddr_in6, which a socklen_t follows in `result`.
  private static final int SIN_PORT = 2;
  private static final int SIN_ADDR = 4;
  private static final int SIN6_ADDR = 8;
  private static final int MAX_RESULT_LENGTH = 28;

  private final UnsafeBuffer result =
      new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_RESULT_LENGTH + Integer.BYTES));

  private SocketDescriptors() {}

  /** Returns the descriptor of {@code channel}, or {@link #NOT_FOUND}. */
  static int findDescriptor(NetworkChannel channel) {
    try {
      return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
    } catch (ReflectiveOperationException e) {
      return searchDescriptors(channel);
    }
  }

  /** Returns the open descriptor with the socket type and both addresses of {@code channel}. */
  static int searchDescriptors(NetworkChannel channel) {
    String[] names = new File("/proc/self/fd").list();
    if (names == null) {
      return NOT_FOUND;
    }
    var search = new SocketDescriptors();
    try {
      SocketAddress localAddress = Objects.requireNonNull(channel.getLocalAddress());
      int type = channel instanceof SocketChannel ? SOCK_STREAM : SOCK_DGRAM;
      SocketAddress remoteAddress =
          channel instanceof SocketChannel stream
              ? stream.getRemoteAddress()
              : ((DatagramChannel) channel).getRemoteAddress();
      // The newest socket usually has the highest descriptor.
      for (int index = names.length - 1; index >= 0; index--) {
        int descriptor = Integer.parseInt(names[index]);
        if (localAddress.equals(search.readAddress(Libc.GETSOCKNAME, descriptor))
            && Objects.equals(remoteAddress, search.readAddress(Libc.GETPEERNAME, descriptor))
            && search.hasType(descriptor, type)) {
          return descriptor;
        }
      }
      return NOT_FOUND;
    } catch (IOException e) {
      return NOT_FOUND;
    } finally {
      Reference.reachabilityFence(search);
    }
  }

  /** Returns false once the connection of {@code descriptor} has been reset or has timed out. */
  static boolean hasPeer(int descriptor) {
    var query = new SocketDescriptors();
    try {
      return query.callFunction(Libc.GETPEERNAME, descriptor);
    } finally {
      Reference.reachabilityFence(query);
    }
  }

  /** Returns null if {@code function} reports no IP address for {@code descriptor}. */
  private @Nullable InetSocketAddress readAddress(@Nullable MethodHandle function, int descriptor)
      throws IOException {
    if (!callFunction(function, descriptor)) {
      return null;
    }
    int family = result.getShort(0);
    if (family != AF_INET && family != AF_INET6) {
      return null;
    }
    byte[] address = new byte[family == AF_INET ? 4 : 16];
    result.getBytes(family == AF_INET ? SIN_ADDR : SIN6_ADDR, address);
    int port = Short.toUnsignedInt(result.getShort(SIN_PORT, ByteOrder.BIG_ENDIAN));
    return new InetSocketAddress(InetAddress.getByAddress(address), port);
  }

  private boolean hasType(int descriptor, int type) {
    return callFunction(Libc.GETSOCKOPT, descriptor, NativeSocket.SOL_SOCKET, SO_TYPE)
        && result.getInt(0) == type;
  }

  /** Appends the addresses of {@link #result} and its length, and returns true on success. */
  private boolean callFunction(@Nullable MethodHandle function, Object... leadingArguments) {
    result.putInt(MAX_RESULT_LENGTH, MAX_RESULT_LENGTH);
    Object[] arguments = Arrays.copyOf(leadingArguments, leadingArguments.length + 2);
    arguments[leadingArguments.length] = result.addressOffset();
    arguments[leadingArguments.length + 1] = result.addressOffset() + MAX_RESULT_LENGTH;
    try {
      return function != null && (int) function.invokeWithArguments(arguments) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot query descriptor " + leadingArguments[0], e);
    }
  }
}
