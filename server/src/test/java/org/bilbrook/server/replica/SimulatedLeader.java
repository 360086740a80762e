package org.bilbrook.server.replica;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Model;
import org.bilbrook.server.node.release.ImmediateDistributor;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.replica.health.SimulatedPlacement;
import org.bilbrook.server.replica.metrics.BatchTrace;
import org.bilbrook.server.replica.outcome.OutcomeQueryChannel;
import org.bilbrook.server.replica.outcome.OutcomeQueryServer;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/** A real sequencer on an in-memory log, without relays, for the tests of other packages. */
public final class SimulatedLeader {
  /** A committed record whose payload starts with a 64-bit {@code tag}. */
  public record Committed(
      int gatewayId, long tag, long correctedTimeNs, int declaredBoundNs, int penaltyNs) {}

  private record OutcomeQueryAgent(OutcomeQueryServer server) implements Agent {
    @Override
    public int doWork() {
      return Integer.signum(server.runTurn());
    }

    @Override
    public String roleName() {
      return "outcome-queries";
    }
  }

  private static final int MAX_INGRESS_COUNT = 8;

  private final InMemoryLog log = new InMemoryLog();
  private final Simulation simulation;
  private final MarketClock marketClock;
  private final SequencerSettings settings;
  private final Random identifierRandom = new Random(1);
  private SimulatedNetwork network;
  private Sequencer sequencer;

  public SimulatedLeader(
      Simulation simulation, MarketClock marketClock, SequencerSettings settings) {
    this.settings = settings;
    this.simulation = simulation;
    this.marketClock = marketClock;
  }

  public void setSpaceExhausted(boolean isExhausted) {
    log.isSpaceExhausted = isExhausted;
  }

  /** Returns the traces of the batches since the previous call. */
  public List<BatchTrace> drainTraces() {
    return sequencer.getCounters().slowestBatches.drainTraces();
  }

  /** Starts a leader of a new term at {@code address}, from the committed log. */
  public void start(InetSocketAddress address) {
    log.startTerm(0);
    LiveTopology topology = SimulatedPlacement.createTopology(MAX_INGRESS_COUNT, 1);
    var outcomeQueries = new OutcomeQueryChannel();
    sequencer =
        new Sequencer(
            new Sequencer.Services(
                settings,
                log,
                new ImmediateDistributor(),
                marketClock,
                simulation.getClock(),
                Runnable::run,
                new LeaderRandom()),
            outcomeQueries,
            topology);
    // The leadership commits its first entry before a source connects.
    sequencer.doWork();
    log.poll(sequencer);
    network = simulation.createNetwork(address.getHostString());
    network.listen(address, Security.PLAIN, sequencer::acceptSource);
    simulation.addAgent(network, sequencer);
    network.addAgent(
        new SimulatedPlacement(
            topology, sequencer::getIngressReports, simulation::getTimeNs, true));
    simulation.addAgent(
        network,
        new OutcomeQueryAgent(
            new OutcomeQueryServer(
                outcomeQueries, log.openReader(), log::getEpoch, simulation.getClock())));
  }

  /** Makes the committed entries unreadable, as retention does. */
  public void expireEntries() {
    log.firstRetainedEntry = log.committed.size();
  }

  /** Ends the leader; its uncommitted entries are lost. */
  public void crash() {
    network.close();
  }

  public Sequencer getSequencer() {
    return sequencer;
  }

  public int getEntryCount() {
    return log.committed.size();
  }

  /** Restores a backup of the first {@code entryCount} entries; call it while no leader runs. */
  public void restoreEntries(int entryCount) {
    log.restoreEntries(entryCount);
  }

  public void pause() {
    network.setPaused(true);
  }

  public void resume() {
    network.setPaused(false);
  }

  public void setCommitting(boolean isCommitting) {
    log.isCommitting = isCommitting;
  }

  /** Returns the number of committed batches that publish a model. */
  public long countModels() {
    return log.committed.stream()
        .map(bytes -> new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length))
        .filter(entry -> entry.hasBatch() && entry.getBatch().hasModel())
        .count();
  }

  /** Returns the total order; the record with sequence number n is at index n - 1. */
  public List<Committed> readFeed() {
    List<Committed> feed = new ArrayList<>();
    Model model = PreparedModel.createInitial().getModel();
    for (byte[] bytes : log.committed) {
      BatchView batch = new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length).getBatch();
      if (batch.getRecordCount() > 0 && batch.hasModel()) {
        byte[] encoded = batch.copyModelBytes();
        model = Model.decode(new UnsafeBuffer(encoded), 0, encoded.length);
      }
      int offset = batch.getFirstPayloadOffset();
      for (int index = 0; index < batch.getRecordCount(); index++) {
        int length = batch.getPayloadLength(index);
        feed.add(
            new Committed(
                batch.getGatewayId(index),
                length < Long.BYTES ? -1 : batch.getBuffer().getLong(offset),
                batch.getCorrectedTimeNs(index),
                batch.getDeclaredBoundNs(index),
                model.getEntry(batch.getGatewayId(index)).getPenaltyNs()));
        offset += length;
      }
    }
    return feed;
  }

  /** Draws leadership identifiers apart, so that they do not shift the workload of a seed. */
  private final class LeaderRandom implements RandomGenerator {
    @Override
    public long nextLong() {
      return simulation.getRandom().nextLong();
    }

    @Override
    public long nextLong(long origin, long bound) {
      return identifierRandom.nextLong(origin, bound);
    }
  }
}
