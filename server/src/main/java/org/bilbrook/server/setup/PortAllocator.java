package org.bilbrook.server.setup;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.CloseHelper;

/**
 * Reserves ranges of free loopback ports.
 *
 * <p>They lie below the ephemeral range, so that no outbound connection takes the port of a node
 * that is restarting. Ports are reserved in blocks, and a socket on a block's first port locks the
 * block against allocators in other processes until this one closes or its process ends.
 */
public final class PortAllocator implements AutoCloseable {
  private static final int BLOCK_LENGTH = 256;
  private static final int FIRST_PORT = 10_240;
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
  private static final int MIN_BLOCK_COUNT = 8;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final List<ServerSocket> locks = new ArrayList<>();
  private int nextPort;
  private int endPort;

  /** Returns the first of {@code portCount} consecutive free ports. */
  public int allocatePorts(int portCount) throws IOException {
    if (portCount >= BLOCK_LENGTH) {
      throw new IllegalArgumentException("portCount " + portCount + " exceeds a block");
    }
    if (nextPort + portCount > endPort) {
      lockBlock();
    }
    nextPort += portCount;
    return nextPort - portCount;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(locks);
  }

  private void lockBlock() throws IOException {
    List<Integer> blocks = new ArrayList<>();
    int limit = getPortLimit();
    for (int port = FIRST_PORT; port + BLOCK_LENGTH <= limit; port += BLOCK_LENGTH) {
      blocks.add(port);
    }
    Collections.shuffle(blocks);
    for (int firstPort : blocks) {
      if (tryLockBlock(firstPort)) {
        return;
      }
    }
    throw new IOException(
        "no %d consecutive loopback ports are free between %d and %d"
            .formatted(BLOCK_LENGTH, FIRST_PORT, limit));
  }

  /** Locks the block at {@code firstPort} if all its ports are free for both TCP and UDP. */
  boolean tryLockBlock(int firstPort) {
    ServerSocket lock = null;
    try {
      lock = bindPort(firstPort);
      for (int port = firstPort + 1; port < firstPort + BLOCK_LENGTH; port++) {
        bindPort(port).close();
        new DatagramSocket(port, InetAddress.getLoopbackAddress()).close();
      }
      locks.add(lock);
      nextPort = firstPort + 1;
      endPort = firstPort + BLOCK_LENGTH;
      return true;
    } catch (IOException blockInUse) {
      CloseHelper.quietClose(lock);
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  /** Returns the first ephemeral port, or the default where that would leave too few ports. */
  private static int getPortLimit() throws IOException {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return DEFAULT_FIRST_EPHEMERAL_PORT;
    }
    int limit =
        Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", 2)[0]);
    return limit < FIRST_PORT + MIN_BLOCK_COUNT * BLOCK_LENGTH
        ? DEFAULT_FIRST_EPHEMERAL_PORT
        : limit;
  }
}
