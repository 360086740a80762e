package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.bilbrook.client.Endpoint;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/** Divides clients among load threads. No result has an empty list. */
public final class ThreadAssignment {
  /** Measured cost of one frame with its share of replies; see journal/load-threads.md. */
  private static final double FRAME_COST_NS = 13_000;

  private static final double ORDER_COST_NS = 90;

  /** An idle gateway sends half as many, but each is answered. */
  private static final double IDLE_FRAMES_PER_SECOND = 100;

  private static final double FRAMES_PER_ARRIVAL = 1.4;
  private static final double MAX_FRAMES_PER_SECOND = 500;

  /** About a tenth of a core; see journal/edge-cost.md. */
  private static final double BYTES_PER_SECOND_PER_UNPINNED_THREAD = 70e6;

  private ThreadAssignment() {}

  /**
   * Returns the number of participant threads on a host without pinning, at least {@code
   * minThreadCount}. The kernel can move only whole threads off a slow CPU, so each has little
   * work, as each firm's own process would.
   */
  public static int countUnpinnedThreads(
      Scenario scenario, int participantCount, int minThreadCount) {
    double bytesPerSecond = participantCount * scenario.load().getFeedBytesPerSecond();
    int threadCount = (int) Math.ceil(bytesPerSecond / BYTES_PER_SECOND_PER_UNPINNED_THREAD);
    return Math.max(minThreadCount, Math.min(participantCount, threadCount));
  }

  /** Estimates the frames per second of a gateway, which batches its orders under load. */
  public static double estimateFramesPerSecond(Workload workload, int gatewayId) {
    double arrivalsPerSecond =
        workload.getOrdersPerSecond(gatewayId)
            / workload.getScenario().load().basketOrders().getMean();
    return Math.min(
        MAX_FRAMES_PER_SECOND, IDLE_FRAMES_PER_SECOND + FRAMES_PER_ARRIVAL * arrivalsPerSecond);
  }

  /** Estimates the cores that driving one gateway takes. */
  public static double estimateCoreCount(Workload workload, int gatewayId) {
    return (estimateFramesPerSecond(workload, gatewayId) * FRAME_COST_NS
            + workload.getOrdersPerSecond(gatewayId) * ORDER_COST_NS)
        / 1e9;
  }

  /** Gives each gateway, busiest first, to the thread with the least estimated load. */
  static List<List<Integer>> assignGateways(
      Workload workload, Collection<Integer> gatewayIds, int threadCount) {
    List<List<Integer>> threads = createLists(threadCount);
    double[] loads = new double[threadCount];
    List<Integer> ordered = new ArrayList<>(gatewayIds.stream().sorted().toList());
    // Both threads and ingress workers would otherwise take the light gateways round-robin, and a
    // thread would have one gateway on some worker, which could not recognize its stalls as shared.
    int busyCount = Math.min(ordered.size(), 4 * threadCount);
    Collections.shuffle(ordered.subList(busyCount, ordered.size()), new Random(0));
    for (int gatewayId : ordered) {
      int leastIndex = 0;
      for (int index = 1; index < threadCount; index++) {
        leastIndex = loads[index] < loads[leastIndex] ? index : leastIndex;
      }
      threads.get(leastIndex).add(gatewayId);
      loads[leastIndex] += estimateCoreCount(workload, gatewayId);
    }
    threads.removeIf(List::isEmpty);
    return threads;
  }

  /**
   * Gives every thread about equally many participants, of as few relay workers as possible, so
   * that it reads each key while the worker sends the next. Participants of {@code faultyRelays}
   * share no thread with the others, which can take one thread beyond {@code threadCount}: on
   * separate machines, their replay and TLS handshakes would not delay a healthy participant.
   */
  static List<List<Integer>> assignParticipants(
      Map<Integer, Endpoint> workerByParticipant, Set<String> faultyRelays, int threadCount) {
    if (threadCount >= workerByParticipant.size()) {
      return workerByParticipant.keySet().stream().sorted().map(List::of).toList();
    }
    Map<String, List<Integer>> healthy = new TreeMap<>();
    Map<String, List<Integer>> displaced = new TreeMap<>();
    new TreeMap<>(workerByParticipant)
        .forEach(
            (index, worker) -> {
              (faultyRelays.contains(worker.node()) ? displaced : healthy)
                  .computeIfAbsent(worker.toString(), _ -> new ArrayList<>())
                  .add(index);
            });
    int workerCount = Math.max(1, healthy.size() + displaced.size());
    List<List<Integer>> threads = new ArrayList<>();
    for (Map<String, List<Integer>> group : List.of(healthy, displaced)) {
      threads.addAll(
          divideWorkers(group.values(), Math.ceilDiv(threadCount * group.size(), workerCount)));
    }
    threads.removeIf(List::isEmpty);
    return threads;
  }

  /** Each worker has an equal share of the threads, however many participants it has. */
  private static List<List<Integer>> divideWorkers(
      Collection<List<Integer>> workers, int threadCount) {
    List<List<Integer>> threads = createLists(threadCount);
    int workerIndex = 0;
    for (List<Integer> indexes : workers) {
      for (int position = 0; position < indexes.size(); position++) {
        long scaledPosition = ((long) workerIndex * indexes.size() + position) * threadCount;
        threads
            .get((int) (scaledPosition / indexes.size() / workers.size()))
            .add(indexes.get(position));
      }
      workerIndex++;
    }
    return threads;
  }

  private static List<List<Integer>> createLists(int count) {
    List<List<Integer>> lists = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      lists.add(new ArrayList<>());
    }
    return lists;
  }
}
