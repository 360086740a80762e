package org.bilbrook.tools.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.bilbrook.tools.run.HostReport;

/** The host and the stage that added the most delay in a distributed run. */
record SlowestStage(String host, String stage, long delayUs) {
  /** Delivery counts by how far a host's participants were behind those of the fastest host. */
  static Optional<SlowestStage> findSlowest(Map<String, HostReport> reports) {
    List<SlowestStage> candidates = new ArrayList<>();
    long minLagUs =
        reports.values().stream()
            .flatMapToLong(report -> findMeanLagUs(report).stream())
            .min()
            .orElse(0);
    reports.forEach(
        (host, report) -> {
          report
              .stageDelaysUs()
              .forEach((stage, delayUs) -> candidates.add(new SlowestStage(host, stage, delayUs)));
          findMeanLagUs(report)
              .ifPresent(
                  lagUs -> candidates.add(new SlowestStage(host, "delivery", lagUs - minLagUs)));
        });
    return candidates.stream().max(Comparator.comparingLong(SlowestStage::delayUs));
  }

  /** Returns the slow relays and links of the tree, as the replicas saw them at the end. */
  static List<String> findTreeBottlenecks(Map<String, HostReport> reports) {
    Set<String> descriptions = new LinkedHashSet<>();
    for (HostReport report : reports.values()) {
      for (JsonNode status : report.nodes().values()) {
        status.at("/release/bottlenecks").forEach(text -> descriptions.add(text.asText()));
      }
    }
    return List.copyOf(descriptions);
  }

  String formatLine() {
    return String.format(Locale.ROOT, "Slowest: %s on %s, %.1f ms", stage, host, delayUs / 1e3);
  }

  private static OptionalLong findMeanLagUs(HostReport report) {
    List<Long> lagsMs = report.feedLagMs();
    return lagsMs.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(1000 * lagsMs.stream().mapToLong(Long::longValue).sum() / lagsMs.size());
  }
}
