package org.bilbrook.tools.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Kind;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;

/**
 * Draws the faults of {@code [random_faults]} from the seed, so that every host has the same ones.
 * Replicas and the other nodes each have a series of consecutive faults, and the two overlap.
 */
final class FaultSchedule {
  private static final double MIN_DURATION_NS = 30e6;
  private static final double MAX_DURATION_NS = 6e9;
  private static final List<Kind> KINDS =
      List.of(
          Kind.KILL,
          Kind.TERMINATE,
          Kind.PAUSE,
          Kind.PARTITION,
          Kind.DISCONNECT,
          Kind.WIPE_DISK,
          Kind.RESTORE_OLD_DISK,
          Kind.SLOW_CPU,
          Kind.SLOW_DISK,
          Kind.THROTTLE,
          Kind.DELAY);
  private static final Set<Kind> DISK_LOSSES = Set.of(Kind.WIPE_DISK, Kind.RESTORE_OLD_DISK);

  private FaultSchedule() {}

  static List<Fault> drawFaults(long seed, long durationNs, long meanGapNs) {
    List<Fault> faults = new ArrayList<>();
    for (List<Target> targets :
        List.of(
            List.of(Target.LEADER, Target.FOLLOWER),
            List.of(Target.ORDER_ENTRY_NODE, Target.FANOUT_NODE))) {
      var random = new SeededRandom(seed, "faults on " + targets, 0);
      List<Kind> kinds = new ArrayList<>(KINDS);
      long startNs = drawGapNs(random, meanGapNs);
      while (startNs < durationNs) {
        Fault fault =
            drawFault(
                kinds.get(random.nextInt(kinds.size())),
                targets.get(random.nextInt(targets.size())),
                startNs,
                random);
        faults.add(fault);
        // A fixed schedule cannot wait until a replica has caught up, and two lost disks halt the
        // market.
        if (DISK_LOSSES.contains(fault.kind())) {
          kinds.removeAll(DISK_LOSSES);
        }
        startNs = fault.getEndNs() + drawGapNs(random, meanGapNs);
      }
    }
    return faults;
  }

  private static Fault drawFault(Kind kind, Target target, long startNs, SeededRandom random) {
    double magnitude =
        switch (kind) {
          case SLOW_CPU -> random.nextDouble(0.1, 0.7);
          case SLOW_DISK, DELAY -> drawLogUniform(random, 1e6, 100e6);
          case THROTTLE -> drawLogUniform(random, 0.1e6, 20e6);
          default -> 0;
        };
    return new Fault(
        kind,
        target,
        startNs,
        Math.round(drawLogUniform(random, MIN_DURATION_NS, MAX_DURATION_NS)),
        1,
        magnitude,
        null);
  }

  private static long drawGapNs(SeededRandom random, long meanGapNs) {
    return Math.round(meanGapNs * random.nextDouble(0.5, 1.5));
  }

  private static double drawLogUniform(SeededRandom random, double low, double high) {
    return low * Math.pow(high / low, random.nextDouble());
  }
}
