package org.bilbrook.tools.acceptance;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The totals and violations of one check. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<String, Long> totals = new TreeMap<>();
  private final Map<Violation, Long> violationCounts = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();

  Findings() {}

  public synchronized long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns one line for each total, each kind of violation and each of its first examples. */
  public synchronized String formatReport() {
    var text = new StringBuilder();
    totals.forEach((name, value) -> text.append(name + " " + value + "\n"));
    examples.stream().sorted().forEach(example -> text.append(example).append('\n'));
    violationCounts.forEach(
        (kind, count) -> text.append("violations." + kind + " " + count + "\n"));
    return text + "violations " + getViolationCount() + "\n";
  }

  synchronized Set<Violation> getViolationKinds() {
    return Set.copyOf(violationCounts.keySet());
  }

  synchronized void addToTotal(String name, long value) {
    totals.merge(name, value, Long::sum);
  }

  synchronized void updateMaximum(String name, long value) {
    totals.merge(name, value, Math::max);
  }

  synchronized void reportViolation(Violation kind, String evidence) {
    if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add(kind + ": " + evidence);
    }
  }
}
