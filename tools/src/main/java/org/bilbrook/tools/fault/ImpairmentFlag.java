package org.bilbrook.tools.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.tools.network.Impairment;

/**
 * A node's {@link Impairment} in a memory-mapped file that the harness writes and the node reads.
 * Unlike a firewall rule, it needs no privileges.
 */
final class ImpairmentFlag {
  private static final Impairment[] IMPAIRMENTS = Impairment.values();

  private final UnsafeBuffer buffer;

  /** Maps the flag of {@code nodeName} next to {@code clusterFile}; a new flag is {@code NONE}. */
  ImpairmentFlag(Path clusterFile, String nodeName) throws IOException {
    Path file = clusterFile.resolveSibling(nodeName + ".impairment");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      buffer = new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_WRITE, 0, Integer.BYTES));
    }
  }

  Impairment getImpairment() {
    return IMPAIRMENTS[buffer.getIntVolatile(0)];
  }

  void setImpairment(Impairment impairment) {
    buffer.putIntVolatile(0, List.of(IMPAIRMENTS).indexOf(impairment));
  }
}
