package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Counts violations and keeps the first descriptions of each kind. Thread-safe. */
final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  private final Map<String, List<String>> examples = new LinkedHashMap<>();
  private final Map<Violation, Set<String>> unjudgedReasons = new EnumMap<>(Violation.class);

  void addViolation(Violation violation, String format, Object... arguments) {
    addAll(violation, 1, format, arguments);
  }

  /**
   * Of two versions of a batch at most one is committed, so the other was also released wrongly.
   */
  void addDivergence(long batchNumber, String finding) {
    addViolation(Violation.DIVERGENT, "batch %d %s", batchNumber, finding);
    addViolation(
        Violation.EARLY_RELEASE,
        "a version of batch %d that is not committed was delivered",
        batchNumber);
  }

  synchronized void addAll(Violation violation, long count, String format, Object... arguments) {
    counts.merge(violation, count, Long::sum);
    List<String> descriptions =
        examples.computeIfAbsent(violation.getKey(), _ -> new ArrayList<>());
    if (descriptions.size() < MAX_EXAMPLES_PER_KIND) {
      descriptions.add(formatDescription(format, arguments));
    }
  }

  /**
   * Records why the run shows neither that the promise behind {@code violation} held nor that it
   * broke.
   */
  synchronized void addUnjudged(Violation violation, String format, Object... arguments) {
    Set<String> reasons = unjudgedReasons.computeIfAbsent(violation, _ -> new LinkedHashSet<>());
    if (reasons.size() < MAX_EXAMPLES_PER_KIND) {
      reasons.add(formatDescription(format, arguments));
    }
  }

  /** Returns the first reasons for each key that is not judged and has no violation. */
  synchronized Map<String, List<String>> getUnjudgedReasons() {
    Map<String, List<String>> reasonsByKey = new LinkedHashMap<>();
    unjudgedReasons.forEach(
        (violation, reasons) -> reasonsByKey.put(violation.getKey(), List.copyOf(reasons)));
    reasonsByKey.keySet().removeAll(examples.keySet());
    return reasonsByKey;
  }

  /** Turns the violations of {@code keys} into reasons why those promises are not judged. */
  synchronized void withdrawViolations(Set<String> keys) {
    for (Violation violation : Violation.values()) {
      List<String> descriptions =
          keys.contains(violation.getKey()) ? examples.remove(violation.getKey()) : null;
      if (descriptions != null) {
        counts.remove(violation);
        unjudgedReasons.put(violation, new LinkedHashSet<>(descriptions));
      }
    }
  }

  synchronized boolean isUnjudged(Violation violation) {
    return unjudgedReasons.containsKey(violation);
  }

  synchronized Map<String, Long> getCounts() {
    Map<String, Long> countByKey = new LinkedHashMap<>();
    for (Violation violation : Violation.values()) {
      countByKey.put(violation.getKey(), counts.getOrDefault(violation, 0L));
    }
    return countByKey;
  }

  synchronized Map<String, List<String>> getExamples() {
    return examples;
  }

  private static String formatDescription(String format, Object[] arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
