package org.bilbrook.tools.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;

/**
 * Draws consecutive random faults of nodes from a seed. Each round draws the kinds without
 * replacement, so that a short run covers them all. See journal/fault-injection.md.
 */
public final class FaultSeries {
  /** A fault without a start time; for {@code magnitude}, see {@link Fault#magnitude()}. */
  public record Draw(FaultKind kind, Target target, long durationNs, double magnitude) {}

  private record Choice(FaultKind kind, List<Target> targets) {}

  /** The durations lie on both sides of the service's timeouts. */
  private static final double MIN_DURATION_NS = 30e6;

  private static final double MAX_DURATION_NS = 6e9;

  /** Four faults in five hit the leader. */
  private static final List<Target> REPLICA_TARGETS =
      List.of(Target.LEADER, Target.LEADER, Target.LEADER, Target.LEADER, Target.FOLLOWER);

  private static final List<Target> OTHER_NODE_TARGETS =
      List.of(Target.ORDER_ENTRY_NODE, Target.FANOUT_NODE);

  private final SeededRandom random;
  private final List<Choice> choices = new ArrayList<>();
  private final List<Choice> remainingChoices = new ArrayList<>();

  private FaultSeries(long seed, Set<FaultKind> kinds, List<List<Target>> targetGroups) {
    random = new SeededRandom(seed, "faults on " + targetGroups, 0);
    for (List<Target> group : targetGroups) {
      for (FaultKind kind : FaultKind.values()) {
        List<Target> targets = group.stream().filter(kind::appliesTo).toList();
        if (kinds.contains(kind) && !targets.isEmpty()) {
          choices.add(new Choice(kind, targets));
        }
      }
    }
  }

  public static FaultSeries createForReplicas(long seed, Set<FaultKind> kinds) {
    return new FaultSeries(seed, kinds, List.of(REPLICA_TARGETS));
  }

  public static FaultSeries createForIngressesAndRelays(long seed, Set<FaultKind> kinds) {
    return new FaultSeries(seed, kinds, List.of(OTHER_NODE_TARGETS));
  }

  /** Each round applies every kind to the leader, a follower, an ingress and a relay. */
  public static FaultSeries createForEachTarget(long seed, Set<FaultKind> kinds) {
    List<Target> targets =
        List.of(Target.LEADER, Target.FOLLOWER, Target.ORDER_ENTRY_NODE, Target.FANOUT_NODE);
    return new FaultSeries(seed, kinds, targets.stream().map(List::of).toList());
  }

  /** Draws {@code [random_faults]} in advance, so that every host of a run has the same ones. */
  static List<Fault> drawSchedule(long seed, long durationNs, long meanGapNs) {
    Set<FaultKind> kinds = EnumSet.range(FaultKind.KILL, FaultKind.OLD_DISK);
    // Nodes send no datagrams.
    kinds.remove(FaultKind.PACKET_LOSS);
    List<Fault> faults = createForReplicas(seed, kinds).drawTimedFaults(durationNs, meanGapNs);
    faults.addAll(createForIngressesAndRelays(seed, kinds).drawTimedFaults(durationNs, meanGapNs));
    return faults;
  }

  /** Returns whether the next draw starts a new round. */
  public boolean isRoundComplete() {
    return remainingChoices.isEmpty();
  }

  /** Returns the next fault, or none if no selected kind is possible with {@code mayDamageDisk}. */
  public Optional<Draw> drawFault(boolean mayDamageDisk) {
    if (findChoice(mayDamageDisk).isEmpty()) {
      remainingChoices.clear();
      remainingChoices.addAll(choices);
      Collections.shuffle(remainingChoices, random);
    }
    Optional<Choice> choice = findChoice(mayDamageDisk);
    choice.ifPresent(remainingChoices::remove);
    return choice.map(this::drawParameters);
  }

  private Optional<Choice> findChoice(boolean mayDamageDisk) {
    return remainingChoices.stream()
        .filter(choice -> mayDamageDisk || !choice.kind().damagesDisk())
        .findFirst();
  }

  private Draw drawParameters(Choice choice) {
    Target target = choice.targets().get(random.nextInt(choice.targets().size()));
    long durationNs = SeededRandom.drawLogUniform(random, MIN_DURATION_NS, MAX_DURATION_NS);
    double magnitude =
        switch (choice.kind()) {
          case SLOW_CPU -> random.nextDouble(0.1, 0.7);
          case SLOW_DISK -> SeededRandom.drawLogUniform(random, 1e6, 100e6);
          case DELAY -> SeededRandom.drawLogUniform(random, 1e6, 400e6);
          case THROTTLE -> SeededRandom.drawLogUniform(random, 0.1e6, 20e6);
          case PACKET_LOSS -> 0.2;
          default -> 0;
        };
    return new Draw(choice.kind(), target, durationNs, magnitude);
  }

  /** A fixed schedule cannot wait until a replica has caught up, so it damages only one disk. */
  private List<Fault> drawTimedFaults(long durationNs, long meanGapNs) {
    List<Fault> faults = new ArrayList<>();
    boolean mayDamageDisk = true;
    long startNs = drawGapNs(meanGapNs);
    while (startNs < durationNs) {
      Draw draw = drawFault(mayDamageDisk).orElseThrow();
      mayDamageDisk &= !draw.kind().damagesDisk();
      Fault.Kind kind = draw.kind().toScenarioKind();
      faults.add(
          new Fault(kind, draw.target(), startNs, draw.durationNs(), 1, draw.magnitude(), null));
      startNs += draw.durationNs() + drawGapNs(meanGapNs);
    }
    return faults;
  }

  private long drawGapNs(long meanGapNs) {
    return Math.round(meanGapNs * random.nextDouble(0.5, 1.5));
  }
}
