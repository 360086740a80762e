package org.bilbrook.server.node.affinity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Poller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPinnerTest {
  private static final class BusyAgent implements Agent {
    @Override
    public int doWork() {
      return 1;
    }

    @Override
    public String roleName() {
      return "busy";
    }
  }

  @Test
  void separatesBusyThreadFromOthersAndRestoresAffinity() throws Exception {
    assumeTrue(!ThreadPinner.getAllowedCpus().isEmpty(), "needs /proc/thread-self");
    int ownId = LinuxThreads.getCurrentThreadId();
    BitSet allCpus = LinuxThreads.getAffinity(ownId);
    assumeTrue(allCpus.cardinality() >= 2, "needs two CPUs");
    try (EventLoop loop =
        EventLoop.start(
            "busy", new NioNetwork(), IdlePolicy.LOW_LATENCY, _ -> {}, List.of(new BusyAgent()))) {
      int loopId = CompletableFuture.supplyAsync(LinuxThreads::getCurrentThreadId, loop).get();
      int cpu = allCpus.length() - 1;
      List<Integer> extraCpus = new CopyOnWriteArrayList<>();

      AutoCloseable pinning =
          ThreadPinner.start(
              new CpuAssignment(List.of(cpu), Set.of(cpu)),
              () -> Map.of("busy", 0),
              () -> extraCpus);

      try {
        assertTrue(
            Poller.waitUntil(
                () -> !LinuxThreads.getAffinity(loopId).intersects(LinuxThreads.getAffinity(ownId)),
                Duration.ofSeconds(60)));

        assertEquals(cpu, LinuxThreads.getAffinity(loopId).nextSetBit(0));

        Process child = ThreadPinner.startProcess(new ProcessBuilder("nproc"));
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertEquals(allCpus.cardinality(), Integer.parseInt(output.strip()));

        extraCpus.add(cpu);
        assertTrue(
            Poller.waitUntil(
                () -> allCpus.equals(LinuxThreads.getAffinity(ownId)), Duration.ofSeconds(60)));
        extraCpus.clear();
        assertTrue(
            Poller.waitUntil(
                () -> !LinuxThreads.getAffinity(ownId).get(cpu), Duration.ofSeconds(60)));
      } finally {
        pinning.close();
      }
      assertEquals(allCpus, LinuxThreads.getAffinity(loopId));
      assertEquals(allCpus, LinuxThreads.getAffinity(ownId));
    }
  }

  @Test
  void refusesUnavailableCpuAndAssignmentOfEveryCpu() {
    List<Integer> cpus = ThreadPinner.getAllowedCpus();
    assumeTrue(!cpus.isEmpty(), "needs /proc/thread-self");
    int unavailableCpu = cpus.getLast() + 1;

    for (CpuAssignment assignment :
        List.of(
            new CpuAssignment(List.of(unavailableCpu), Set.of(unavailableCpu)),
            new CpuAssignment(cpus, Set.copyOf(cpus)))) {
      assertThrows(ConfigException.class, () -> ThreadPinner.start(assignment, Map::of, List::of));
    }
  }
}
