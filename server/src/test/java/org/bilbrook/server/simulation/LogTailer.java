package org.bilbrook.server.simulation;

import org.agrona.concurrent.Agent;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.EntryView;

/**
 * Follows a replica's log with one reader for the life of the process, and checks that it reads
 * only committed batches. It rests for random times, so that the log changes under its open files.
 */
final class LogTailer implements Agent {
  private static final long MAX_INTERVAL_NS = 400_000_000;

  private final ReplicaHost host;
  private final LogReader reader;
  private long nextIndex;
  private long nextReadTimeNs;

  LogTailer(ReplicaHost host, LogReader reader) {
    this.host = host;
    this.reader = reader;
  }

  @Override
  public int doWork() {
    if (host.simulation.getTimeNs() < nextReadTimeNs) {
      return 0;
    }
    nextReadTimeNs = host.simulation.getTimeNs() + host.random.nextLong(MAX_INTERVAL_NS);
    while (reader.readEntry(nextIndex)) {
      nextIndex = reader.getEntryIndex() + 1;
      EntryView entry = new EntryView().wrap(reader.getEntry(), 0, reader.getEntry().capacity());
      if (entry.hasBatch()) {
        host.cluster.checker.recordCommit(entry.getBatch());
      }
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "log-tailer";
  }
}
