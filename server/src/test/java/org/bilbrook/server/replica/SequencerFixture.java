package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Model;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/** A sequencer in virtual time, with scripted sources and a log and distributor under control. */
final class SequencerFixture implements BatchDistributor {
  static final long MILLISECOND_NS = 1_000_000;

  /** A committed record of the feed. */
  record FeedRecord(OrderId id, long correctedTimeNs, int declaredBoundNs, long stampNs) {}

  final InMemoryLog log = new InMemoryLog();
  final Simulation simulation;
  final List<ScriptedSource> sources = new ArrayList<>();
  Sequencer sequencer;
  boolean isReleasing = true;
  boolean isFeedReachable = true;
  boolean hasDistributorCapacity = true;
  long minBatchIntervalNs;

  /** Unless this is 0, the leader has no market time, and its clock has this error. */
  long unsynchronizedErrorNs;

  /** UTC minus market time. */
  long utcOffsetNs;

  private final HostMarketClock marketClock;
  private SimulatedNetwork network;
  private InetSocketAddress address;
  private long committedBatchNumber;
  private long releasedBatchNumber;

  SequencerFixture(long seed, int sourceCount) {
    simulation = new Simulation(seed);
    marketClock = new HostMarketClock(simulation.getClock(), 1_800_000_000_000_000_000L);
    for (int sourceId = 0; sourceId < sourceCount; sourceId++) {
      sources.add(new ScriptedSource(simulation.createNetwork("ingress" + sourceId), sourceId));
    }
    replaceLeader(false);
    awaitResumption();
  }

  /** Crashes the leader and starts another, from a snapshot or from the whole log. */
  void replaceLeader(boolean isFromSnapshot) {
    byte[] snapshot = isFromSnapshot ? sequencer.createSnapshot() : null;
    long term = log.startTerm(isFromSnapshot ? log.getDeliveredCount() : 0);
    if (network != null) {
      network.close();
    }
    sequencer =
        new Sequencer(
            new Sequencer.Services(
                SequencerSettings.createDefaults(32),
                log,
                this,
                new LeaderClock(),
                simulation.getClock(),
                Runnable::run,
                simulation.getRandom()));
    if (isFromSnapshot) {
      sequencer.restoreSnapshot(snapshot);
    }
    log.poll(sequencer);
    network = simulation.createNetwork("replica" + term);
    address = InetSocketAddress.createUnresolved("replica" + term, 1);
    network.listen(address, Security.PLAIN, sequencer::acceptSource);
    simulation.addAgent(network, sequencer);
    sources.forEach(source -> source.resume(address, term));
  }

  /** Elects the same process again, after it has been a follower for {@code durationMs}. */
  void reelectLeader(int durationMs) {
    sequencer.onLeadershipLost();
    runMilliseconds(durationMs);
    long term = log.startTerm(log.getDeliveredCount());
    sources.forEach(source -> source.resume(address, term));
  }

  /** Starts a new epoch with the whole log, and with the same leader process. */
  void forceRecovery() {
    sequencer.onLeadershipLost();
    log.restoreEntries(log.committed.size());
    log.startTerm(log.getDeliveredCount());
    runMilliseconds(10);
  }

  /** Commits an operator's halt, which opens the feed of a new epoch. */
  void haltTrading() {
    var result = sequencer.setHalted(true);
    runMilliseconds(10);
    assertTrue(result.getNow(false));
  }

  Lineage getLineage() {
    return sequencer.getLeaderCommit().lineage();
  }

  /** Delivers the report of a node, and returns whether the log has all of its commits. */
  boolean reportLineages(String witnessName, Lineage... lineages) {
    boolean isVerified = sequencer.verifyLineages(witnessName, List.of(lineages));
    sequencer.getCommitAuditor().checkPendingCommits();
    runMilliseconds(10);
    return isVerified;
  }

  void awaitResumption() {
    simulation.runUntil(
        () -> sources.stream().allMatch(ScriptedSource::isAccepted), 100 * MILLISECOND_NS);
  }

  /** Logs on with the session identifier {@code gatewayId + 1} and instance 1. */
  void logOn(ScriptedSource source, int gatewayId) {
    source.requestLogon(gatewayId, gatewayId + 1L, 1, 1);
    simulation.runUntil(
        () -> source.nextSequencesBySession.containsKey(gatewayId + 1L), 100 * MILLISECOND_NS);
  }

  long getTimeNs() {
    return marketClock.getTimeNs();
  }

  void runMilliseconds(int count) {
    simulation.runFor(count * MILLISECOND_NS);
    assertEquals(List.of(), simulation.getHandlerErrors());
  }

  /** Closes every source's slots past all orders added so far, and lets the outcomes arrive. */
  void closeAllSlots() {
    runMilliseconds(3);
    sources.forEach(source -> source.closeThrough(getTimeNs()));
    runMilliseconds(10);
  }

  List<FeedRecord> readFeed() {
    List<FeedRecord> feed = new ArrayList<>();
    for (byte[] bytes : log.committed) {
      EntryView entry = new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
      BatchView batch = entry.getBatch();
      int payloadOffset = batch.getFirstPayloadOffset();
      for (int i = 0; i < batch.getRecordCount(); i++) {
        assertEquals(feed.size() + 1, batch.getFirstSequence() + i);
        feed.add(
            new FeedRecord(
                new OrderId(batch.getGatewayId(i), batch.getBuffer().getLong(payloadOffset)),
                batch.getCorrectedTimeNs(i),
                batch.getDeclaredBoundNs(i),
                i < batch.getOrderCount() ? entry.getStampNs(i) : 0));
        payloadOffset += batch.getPayloadLength(i);
      }
    }
    return feed;
  }

  /** Returns the models that the committed batches publish, in log order. */
  List<Model> readModels() {
    return log.committed.stream()
        .map(bytes -> new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length))
        .filter(entry -> entry.hasBatch() && entry.getBatch().hasModel())
        .map(entry -> entry.getBatch().copyModelBytes())
        .map(bytes -> Model.decode(new UnsafeBuffer(bytes), 0, bytes.length))
        .toList();
  }

  List<OrderId> readOrderIds() {
    return readFeed().stream().map(FeedRecord::id).toList();
  }

  @Override
  public void onLeadershipGained(long term, long lastCommittedBatchNumber) {
    committedBatchNumber = lastCommittedBatchNumber;
  }

  @Override
  public void onLeadershipLost() {}

  @Override
  public void onProposed(
      long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer privateResults) {
    assertEquals(batchNumber, new BatchView().wrap(buffer, offset, length).getBatchNumber());
  }

  @Override
  public void onCommitted(long batchNumber, long logIndex) {
    assertEquals(++committedBatchNumber, batchNumber);
  }

  @Override
  public long getReleasedBatchNumber() {
    return releasedBatchNumber;
  }

  @Override
  public boolean hasCapacity() {
    return hasDistributorCapacity;
  }

  @Override
  public boolean isFeedReachable() {
    return isFeedReachable;
  }

  @Override
  public long getMinBatchIntervalNs() {
    return minBatchIntervalNs;
  }

  @Override
  public int doWork() {
    releasedBatchNumber = isReleasing ? committedBatchNumber : releasedBatchNumber;
    return 0;
  }

  @Override
  public String roleName() {
    return "distributor";
  }

  private final class LeaderClock implements MarketClock {
    @Override
    public long getTimeNs() {
      return marketClock.getTimeNs() + unsynchronizedErrorNs;
    }

    @Override
    public long getBoundNs() {
      return marketClock.getBoundNs();
    }

    @Override
    public boolean isSynchronized() {
      return unsynchronizedErrorNs == 0;
    }

    @Override
    public boolean isDoubtful() {
      return !isSynchronized();
    }

    @Override
    public long getUtcOffsetNs() {
      return utcOffsetNs;
    }

    @Override
    public long toMarketTimeNs(long monotonicNs) {
      return marketClock.toMarketTimeNs(monotonicNs) + unsynchronizedErrorNs;
    }

    @Override
    public void advanceTo(long floorNs) {
      marketClock.advanceTo(floorNs);
    }
  }
}
