package org.bilbrook.server.log.jraft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.server.log.LogListener;
import org.bilbrook.server.log.LogMembership;
import org.bilbrook.server.log.storage.LogTail;
import org.bilbrook.server.log.storage.LogWriter;
import org.bilbrook.server.log.storage.Snapshot;
import org.bilbrook.server.log.storage.SnapshotWriter;
import org.bilbrook.transport.Network;

/**
 * Consensus by SOFAJRaft: election, replication and commit. It has no snapshot transfer and no
 * recovery gate, so a replica cannot restart or fall far behind.
 */
public final class JRaftEngine extends StateMachineAdapter {
  private static final int RETAINED_ENTRY_COUNT = 2048;
  private static final int MAX_IN_FLIGHT_COUNT = 32;

  private final LogTail tail;
  private final LogWriter writer;
  private final SnapshotWriter snapshotWriter;
  private final Runnable wakeup;
  private final TransportRpc rpc;
  private final Node node;
  private final Queue<Consumer<LogListener>> events = new ConcurrentLinkedQueue<>();
  private final Map<Long, StoredEntry> entries = new ConcurrentHashMap<>();
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private volatile long lastIndex;
  private volatile long appliedIndex;

  private record StoredEntry(LogEntry entry, long endPosition) {}

  public JRaftEngine(
      Path directory,
      LogMembership membership,
      int electionTimeoutMs,
      Network network,
      LogTail tail,
      LogWriter writer,
      SnapshotWriter snapshotWriter,
      Runnable wakeup) {
    this.tail = tail;
    this.writer = writer;
    this.snapshotWriter = snapshotWriter;
    this.wakeup = wakeup;
    rpc = new TransportRpc(network, membership);
    var options = new NodeOptions();
    options.setFsm(this);
    options.setElectionTimeoutMs(electionTimeoutMs);
    options.setLogUri(directory.toString());
    options.setRaftMetaUri(directory.resolve("jraft").toString());
    options.setInitialConf(
        new Configuration(membership.members().stream().map(JRaftEngine::getPeerId).toList()));
    options.getRaftOptions().setSyncMeta(true);
    options.getRaftOptions().setMaxElectionDelayMs(electionTimeoutMs / 2);
    options.setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
            return new SegmentStorage();
          }
        });
    node = new RaftGroupService("log", getPeerId(membership.getLocalMember()), options).start();
  }

  static PeerId getPeerId(LogMembership.Member member) {
    return new PeerId(member.logAddress().getHostString(), member.logAddress().getPort());
  }

  public Agent getRpcAgent() {
    return rpc;
  }

  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    if (inFlightCount.get() >= MAX_IN_FLIGHT_COUNT) {
      return false;
    }
    inFlightCount.incrementAndGet();
    byte[] data = new byte[length];
    buffer.getBytes(offset, data);
    node.apply(new Task(ByteBuffer.wrap(data), status -> inFlightCount.decrementAndGet(), term));
    return true;
  }

  public int poll(LogListener listener) {
    int eventCount = 0;
    for (Consumer<LogListener> event; (event = events.poll()) != null; eventCount++) {
      event.accept(listener);
    }
    return eventCount;
  }

  @Override
  public void onApply(Iterator iterator) {
    for (; iterator.hasNext(); iterator.next()) {
      long index = iterator.getIndex();
      long term = iterator.getTerm();
      ByteBuffer data = iterator.getData();
      var buffer = new UnsafeBuffer(data, data.position(), data.remaining());
      appliedIndex = index;
      if (iterator.done() != null) {
        iterator.done().run(Status.OK());
      }
      publish(listener -> listener.onCommit(index, term, buffer, 0, buffer.capacity()));
    }
  }

  @Override
  public void onLeaderStart(long term) {
    publish(listener -> listener.onLeadershipGained(term));
  }

  @Override
  public void onLeaderStop(Status status) {
    publish(LogListener::onLeadershipLost);
  }

  private void publish(Consumer<LogListener> event) {
    events.add(event);
    wakeup.run();
  }

  private final class SegmentStorage implements LogStorage {
    private final UnsafeBuffer source = new UnsafeBuffer(new byte[0]);

    @Override
    public int appendEntries(List<LogEntry> batch) {
      for (LogEntry entry : batch) {
        tail.releaseSegments();
        if (tail.getWritableTerm() != entry.getId().getTerm()) {
          tail.setWritableTerm(entry.getId().getTerm());
          tail.appendMarker(false);
        }
        ByteBuffer data = entry.getData();
        if (data != null && data.hasRemaining()) {
          byte[] bytes = new byte[data.remaining()];
          data.duplicate().get(bytes);
          source.wrap(bytes);
          if (!tail.appendEntry(entry.getId().getTerm(), source, 0, bytes.length)) {
            return 0;
          }
        }
        lastIndex = entry.getId().getIndex();
        entries.put(lastIndex, new StoredEntry(entry, tail.getEndPosition()));
        entries.remove(lastIndex - RETAINED_ENTRY_COUNT);
      }
      while (writer.hasPendingWrites()) {
        writer.doWork();
      }
      StoredEntry applied = entries.get(Math.min(appliedIndex, lastIndex));
      if (applied != null) {
        tail.advanceCommit(applied.endPosition());
        long number = applied.endPosition() / tail.getSegmentLength();
        var lastRecord = new Snapshot.LastRecord(0, 0, 0, 0, 0);
        snapshotWriter.submit(new Snapshot(number, number, lastRecord, new byte[0]));
      }
      return batch.size();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public LogEntry getEntry(long index) {
      StoredEntry stored = index > lastIndex ? null : entries.get(index);
      return stored == null ? null : stored.entry();
    }

    @Override
    public long getTerm(long index) {
      LogEntry entry = getEntry(index);
      return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
      tail.truncate(lastIndexKept == 0 ? 0 : entries.get(lastIndexKept).endPosition());
      lastIndex = lastIndexKept;
      return true;
    }

    @Override
    public long getFirstLogIndex() {
      return 1;
    }

    @Override
    public long getLastLogIndex() {
      return lastIndex;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
      return false;
    }

    @Override
    public boolean reset(long nextLogIndex) {
      return false;
    }

    @Override
    public boolean init(LogStorageOptions options) {
      return true;
    }

    @Override
    public void shutdown() {}
  }
}
