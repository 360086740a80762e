package org.bilbrook.bench.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts violations and keeps the first descriptions of each kind. Thread-safe. */
final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final long[] counts = new long[Violation.values().length];
  private final Map<String, List<String>> examples = new LinkedHashMap<>();

  void add(Violation violation, String format, Object... arguments) {
    addAll(violation, 1, format, arguments);
  }

  synchronized void addAll(Violation violation, long count, String format, Object... arguments) {
    counts[violation.ordinal()] += count;
    List<String> descriptions =
        examples.computeIfAbsent(violation.getKey(), _ -> new ArrayList<>());
    if (descriptions.size() < MAX_EXAMPLES_PER_KIND) {
      descriptions.add(format.formatted(arguments));
    }
  }

  synchronized Map<String, Long> getCounts() {
    Map<String, Long> countByKey = new LinkedHashMap<>();
    for (Violation violation : Violation.values()) {
      countByKey.put(violation.getKey(), counts[violation.ordinal()]);
    }
    return countByKey;
  }

  synchronized Map<String, List<String>> getExamples() {
    return examples;
  }
}
