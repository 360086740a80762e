package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The result of each offered order, for tests of the service's quality. Times are true times. */
final class OrderLedger {
  static final String ACKNOWLEDGED = "ACKNOWLEDGED";
  static final String BACKPRESSURE = "BACKPRESSURE";

  /** {@code result} is one of the constants above, or the name of a refusal reason. */
  record Entry(int gatewayId, long submitTimeNs, long latencyNs, String result) {}

  private final List<Entry> entries = new ArrayList<>();

  void addEntry(int gatewayId, long submitTimeNs, long nowNs, String result) {
    entries.add(new Entry(gatewayId, submitTimeNs, nowNs - submitTimeNs, result));
  }

  /** Returns the orders that were submitted from {@code startNs} until before {@code endNs}. */
  List<Entry> listEntries(long startNs, long endNs) {
    return entries.stream()
        .filter(it -> it.submitTimeNs() >= startNs && it.submitTimeNs() < endNs)
        .toList();
  }

  static Map<String, Long> countResults(List<Entry> entries) {
    return entries.stream()
        .collect(Collectors.groupingBy(Entry::result, TreeMap::new, Collectors.counting()));
  }

  static long findMaxLatencyNs(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::latencyNs).max().orElse(0);
  }
}
