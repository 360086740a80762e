package org.bilbrook.tools.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * What one load process saw on its host during the measurement period.
 *
 * @param nodes the status of each node that it ran, at the end of the load
 * @param acknowledgedShare of its gateways' orders, warm-up included; null without an order
 * @param feedLagMs for each second, the age of the newest order at its slowest participant that no
 *     fault names
 * @param faultyFeedLagMs the same for the participants that a fault names
 * @param stageDelaysUs the 99th percentile of each stage that runs on this host
 */
public record HostReport(
    Map<String, JsonNode> nodes,
    HostUsage usage,
    @Nullable Double acknowledgedShare,
    List<Long> feedLagMs,
    List<Long> faultyFeedLagMs,
    Map<String, Long> stageDelaysUs,
    HostActivity activity) {

  /** Returns one line for a terminal. */
  public String formatLine() {
    var line = new StringJoiner(", ");
    nodes.keySet().forEach(line::add);
    line.add(
        String.format(
            Locale.ROOT,
            "%.1f cores, steal %.0f%%, sent %.0f and received %.0f MB/s",
            usage.busyCores(),
            100 * usage.stealShare(),
            usage.sentMegabytesPerSecond(),
            usage.receivedMegabytesPerSecond()));
    if (acknowledgedShare != null) {
      line.add(String.format(Locale.ROOT, "%.3f%% acknowledged", 100 * acknowledgedShare));
    }
    if (!feedLagMs.isEmpty()) {
      List<Long> sorted = feedLagMs.stream().sorted().toList();
      line.add(
          "feed lag p50 %d, max %d, last %d ms"
              .formatted(sorted.get(sorted.size() / 2), sorted.getLast(), feedLagMs.getLast()));
    }
    return line.toString();
  }
}
