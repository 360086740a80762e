package org.bilbrook.tools.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;

/**
 * A node's active faults in a memory-mapped file that the harness writes and the node's threads
 * read. Unlike a firewall rule, it needs no privileges. A sequence lock, which is odd during a
 * write, precedes one line of text for each fault.
 */
final class FaultFile {
  private static final int FILE_LENGTH = 1 << 20;
  private static final int TEXT_OFFSET = Long.BYTES;

  private record Snapshot(long version, List<ActiveFault> faults) {}

  private final UnsafeBuffer buffer;
  private volatile Snapshot snapshot = new Snapshot(-1, List.of());

  /** Maps the file of {@code nodeName} next to {@code clusterFile}; a new file has no fault. */
  FaultFile(Path clusterFile, String nodeName) throws IOException {
    Path file = clusterFile.resolveSibling(nodeName + ".faults");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      buffer = new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_LENGTH));
    }
  }

  /** Returns the faults of the last complete write. Thread-safe. */
  List<ActiveFault> readFaults() {
    long version = buffer.getLongVolatile(0);
    if (version != snapshot.version() && version % 2 == 0) {
      String text = buffer.getStringAscii(TEXT_OFFSET);
      VarHandle.acquireFence();
      if (buffer.getLongVolatile(0) == version) {
        snapshot = new Snapshot(version, parseFaults(text));
      }
    }
    return snapshot.faults();
  }

  /** Replaces the faults. Only one thread at a time may write. */
  void writeFaults(List<ActiveFault> faults) {
    var text = new StringBuilder();
    for (ActiveFault fault : faults) {
      text.append(fault.kind()).append(' ').append(fault.magnitude());
      fault.peerNames().forEach(name -> text.append(' ').append(name));
      text.append('\n');
    }
    long oddVersion = buffer.getLongVolatile(0) | 1;
    buffer.putLongVolatile(0, oddVersion);
    VarHandle.storeStoreFence();
    buffer.putStringAscii(TEXT_OFFSET, text);
    buffer.putLongVolatile(0, oddVersion + 1);
  }

  private static List<ActiveFault> parseFaults(String text) {
    List<ActiveFault> faults = new ArrayList<>();
    for (String line : text.lines().toList()) {
      List<String> fields = List.of(line.split(" "));
      faults.add(
          new ActiveFault(
              Fault.Kind.valueOf(fields.get(0)),
              Double.parseDouble(fields.get(1)),
              Set.copyOf(fields.subList(2, fields.size()))));
    }
    return List.copyOf(faults);
  }
}
