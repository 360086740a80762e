package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;

import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.transport.CpuCosts;
import org.bilbrook.transport.SimulatedCpu;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/**
 * Adds CPU costs to a {@link SimulatedTree}. Time passes during each socket write, so a worker
 * measures its costs, and the leader derives the send window and the batch interval from them.
 */
final class CpuLimitedTree {
  private static final String PARTICIPANT_HOST = "participants";
  private static final long COMMIT_DELAY_NS = 700_000;

  private final SimulatedTree tree;
  private final Simulation simulation;

  CpuLimitedTree(SimulatedTree tree) {
    this.tree = tree;
    simulation = tree.simulation;
    simulation.enableThreadTime();
  }

  static CpuCosts createCosts(long segmentNs, double receivedByteNs, double sentByteNs) {
    return new CpuCosts(0, segmentNs, receivedByteNs, sentByteNs, 0, 0, 1);
  }

  void restartRelay(String name, SimulatedCpu cpu, CpuCosts costs) {
    tree.killNode(name);
    simulation.assignCpu(name, cpu, costs);
    tree.startRelay(name);
    simulation.runFor(300 * MILLISECOND_NS);
  }

  /** Adds live participants on {@code threadCount} threads with a core each, and returns those. */
  List<SimulatedNetwork> addParticipants(int participantCount, int threadCount, CpuCosts costs) {
    simulation.assignCpu(PARTICIPANT_HOST, simulation.createCpu(threadCount), costs);
    List<SimulatedNetwork> threads =
        Stream.generate(() -> simulation.createAnonymousNetwork(PARTICIPANT_HOST))
            .limit(threadCount)
            .toList();
    for (int index = 0; index < participantCount; index++) {
      tree.participants.add(
          new RecordingParticipant(
              tree,
              threads.get(index % threadCount),
              tree.addFirm(),
              ParticipantSettings.createDefault()));
    }
    tree.addLiveParticipants(0);
    return threads;
  }

  /** Commits a batch every {@code minIntervalNs}, or at the leader's interval if that is longer. */
  void runBatches(long durationMs, long minIntervalNs) {
    long endNs = simulation.getTimeNs() + durationMs * MILLISECOND_NS;
    while (simulation.getTimeNs() < endNs) {
      long nextProposalNs =
          simulation.getTimeNs() + Math.max(minIntervalNs, tree.leader.getMinBatchIntervalNs());
      byte[] batch = tree.proposeBatch();
      simulation.runFor(COMMIT_DELAY_NS);
      tree.commitBatch(batch);
      simulation.runFor(nextProposalNs - simulation.getTimeNs());
    }
  }
}
