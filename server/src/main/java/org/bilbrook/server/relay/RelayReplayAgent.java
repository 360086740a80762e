package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.release.ReplayAccount;
import org.bilbrook.server.node.release.ReplayServer;
import org.bilbrook.server.node.release.TreeNode;

/**
 * The replay thread of a relay worker: serves firms up to the released watermark, at a limited
 * rate.
 */
public final class RelayReplayAgent implements Agent {
  /** A firm may run this far ahead of its rate, which covers the thread's timer resolution. */
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final TreeNode node;
  private final DeliveryRecorder recorder;
  private final ReplicaBatchSource source;
  private final ReplayServer server;
  private final FirmAcceptor acceptor;
  private final Int2ObjectHashMap<FirmAccount> accounts = new Int2ObjectHashMap<>();
  private final AtomicLong replayedBatchCount = new AtomicLong();

  /** Listens on the replay port of worker {@code workerIndex}, on the network of {@code node}. */
  public RelayReplayAgent(
      TreeNode node,
      int workerIndex,
      Supplier<FirmRegistry> registry,
      ReleasedWatermark watermark,
      DeliveryRecorder recorder) {
    this.node = node;
    this.recorder = recorder;
    source = new ReplicaBatchSource(node, watermark);
    server = new ReplayServer(source, node.network().getClock());
    acceptor =
        new FirmAcceptor(
            node,
            node.config().ports().getFirmReplayPort(workerIndex),
            registry,
            2 * node.settings().maxConnectionsPerFirm(),
            FirmAcceptor.OverflowPolicy.CLOSE_OLDEST,
            (connection, firm, _) ->
                server.addSession(
                    connection, accounts.computeIfAbsent(firm.id(), FirmAccount::new)));
  }

  /** Returns the number of batches replayed to firms. Thread-safe. */
  public long getReplayedBatchCount() {
    return replayedBatchCount.get();
  }

  @Override
  public int doWork() {
    long nowNs = node.getMonotonicTimeNs();
    acceptor.closeExpired(nowNs);
    int sendCount = server.doWork();
    return sendCount + source.doWork(nowNs, sendCount > 0);
  }

  @Override
  public String roleName() {
    return "relay-replay";
  }

  private final class FirmAccount implements ReplayAccount {
    private final int firmId;
    private long nextSendTimeNs = node.getMonotonicTimeNs();
    private long highestBatchNumber;

    FirmAccount(int firmId) {
      this.firmId = firmId;
    }

    @Override
    public boolean hasAllowance(long nowNs) {
      return nextSendTimeNs - nowNs < BURST_NS;
    }

    @Override
    public void chargeBytes(int byteCount, long nowNs) {
      long costNs = byteCount * TimeUnit.SECONDS.toNanos(1) / node.settings().replayRateBytes();
      nextSendTimeNs = (nextSendTimeNs - nowNs > 0 ? nextSendTimeNs : nowNs) + costNs;
    }

    @Override
    public void recordBatch(long batchNumber) {
      highestBatchNumber = Math.max(highestBatchNumber, batchNumber);
    }

    @Override
    public long getHighestBatchNumber() {
      return highestBatchNumber;
    }

    @Override
    public void recordReply(long firstBatchNumber, long batchCount) {
      if (batchCount > 0) {
        replayedBatchCount.addAndGet(batchCount);
        recorder.recordReplay(firmId, firstBatchNumber, batchCount, node.marketClock().getTimeNs());
      }
    }
  }
}
