package org.bilbrook.tools.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.tools.scenario.Workload;

/**
 * The victims of each fault, drawn from the seed before the load starts, so that the checker knows
 * who is healthy. Successive faults take different victims until all have had a turn. Replicas are
 * chosen when the fault occurs, because leadership changes.
 */
public record FaultPlan(List<Entry> entries) {
  /**
   * One fault and its victims.
   *
   * @param clientIndexes gateway identifiers or participant indexes; empty for a node target
   * @param nodeNames ingresses or relays; empty for another target
   */
  public record Entry(Fault fault, List<Integer> clientIndexes, List<String> nodeNames) {
    /** Returns the kind and the target in the scenario file's terms. */
    public String getDescription() {
      String count =
          fault.count() == 1 || fault.target() == Target.ALL_REPLICAS ? "" : " x" + fault.count();
      String toward = fault.toward() == null ? "" : " toward " + fault.toward();
      return (fault.kind() + " " + fault.target() + count + toward).toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Draws the victims.
   *
   * @param ingressNames the ingresses that have gateways
   * @param relayNames the relays that have participants
   */
  public static FaultPlan drawPlan(
      Workload workload, Collection<String> ingressNames, Collection<String> relayNames) {
    Scenario scenario = workload.getScenario();
    List<Entry> entries = new ArrayList<>();
    for (int faultIndex = 0; faultIndex < scenario.faults().size(); faultIndex++) {
      Fault fault = scenario.faults().get(faultIndex);
      List<Integer> clientIndexes =
          switch (fault.target()) {
            case GATEWAY -> drawIndexes(workload, faultIndex, scenario.load().gatewayCount());
            case PARTICIPANT -> drawIndexes(workload, faultIndex, scenario.participants().count());
            default -> List.of();
          };
      List<String> nodeNames =
          switch (fault.target()) {
            case ORDER_ENTRY_NODE -> drawNames(workload, faultIndex, ingressNames);
            case FANOUT_NODE -> drawNames(workload, faultIndex, relayNames);
            default -> List.of();
          };
      entries.add(new Entry(fault, clientIndexes, nodeNames));
    }
    return new FaultPlan(List.copyOf(entries));
  }

  /** Returns the participants that a fault names, which do not depend on the topology. */
  public static Set<Integer> drawNamedParticipants(Workload workload) {
    Set<Integer> indexes = new HashSet<>();
    drawPlan(workload, List.of(), List.of()).entries().stream()
        .filter(entry -> entry.fault().target() == Target.PARTICIPANT)
        .forEach(entry -> indexes.addAll(entry.clientIndexes()));
    return indexes;
  }

  /** Returns those of {@code relayNames} that a fault hits. */
  public static Set<String> drawFaultyRelays(Workload workload, Collection<String> relayNames) {
    Set<String> names = new HashSet<>();
    drawPlan(workload, List.of(), relayNames)
        .entries()
        .forEach(entry -> names.addAll(entry.nodeNames()));
    return names;
  }

  /** Returns the faults that name the client at {@code index} of {@code target}. */
  public List<Fault> getClientFaults(Target target, int index) {
    return entries.stream()
        .filter(entry -> entry.fault().target() == target && entry.clientIndexes().contains(index))
        .map(Entry::fault)
        .toList();
  }

  /** Returns the faults that hit the ingress or relay {@code nodeName}. */
  public List<Fault> getNodeFaults(String nodeName) {
    return entries.stream()
        .filter(entry -> entry.nodeNames().contains(nodeName))
        .map(Entry::fault)
        .toList();
  }

  private static List<String> drawNames(
      Workload workload, int faultIndex, Collection<String> candidates) {
    List<String> names = List.copyOf(new TreeSet<>(candidates));
    // One node is spared if possible, because figures need some healthy clients.
    int victimCount = workload.getScenario().faults().get(faultIndex).count();
    int candidateCount = Math.min(names.size(), Math.max(victimCount, names.size() - 1));
    return drawIndexes(workload, faultIndex, candidateCount).stream().map(names::get).toList();
  }

  /** Takes the next entries of one cyclic permutation per target. */
  private static List<Integer> drawIndexes(Workload workload, int faultIndex, int candidateCount) {
    List<Fault> faults = workload.getScenario().faults();
    Fault fault = faults.get(faultIndex);
    int earlierCount =
        faults.subList(0, faultIndex).stream()
            .filter(earlier -> earlier.target() == fault.target())
            .mapToInt(Fault::count)
            .sum();
    int[] permutation =
        workload.createRandom("victims " + fault.target(), 0).drawPermutation(candidateCount);
    return IntStream.range(0, Math.min(fault.count(), candidateCount))
        .mapToObj(position -> permutation[(earlierCount + position) % candidateCount])
        .toList();
  }
}
