package org.bilbrook.server.replica.log;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/** The operator's procedure for an old segment that no replica has undamaged. */
public final class SegmentLoss {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);

  private final AdminClient client;

  public SegmentLoss(AdminClient client) {
    this.client = client;
  }

  /** Returns what {@link #acceptLoss} would give up, and changes nothing. */
  public String describeLoss() throws IOException {
    Map<String, RetentionReport> reports = collectReports();
    long number =
        reports.values().stream().mapToLong(RetentionReport::unavailableNumber).max().orElse(-1);
    if (number < 0) {
      return "No replica reports a segment as unavailable.";
    }
    String name = LogFiles.getSegmentName(number);
    for (Map.Entry<String, RetentionReport> entry : reports.entrySet()) {
      if (entry.getValue().isApproachingSegment(number)) {
        return "%s is unavailable, but %s may have it. Repeat the command once its backfill has reached that segment."
            .formatted(name, entry.getKey());
      }
    }
    return ("No replica has an undamaged copy of %s. If a backup or an export has it, copy it into"
            + " a replica's log instead.%n%sNothing was changed. To start the history after it,"
            + " run 'bilbrook log accept-loss %s'.")
        .formatted(name, describeOlderSegments(reports, number), name);
  }

  /**
   * Commits the loss of {@code segmentNumber}, and returns the text for the operator.
   *
   * @throws IllegalArgumentException if a replica may have an intact copy
   */
  public String acceptLoss(long segmentNumber) throws IOException {
    Map<String, RetentionReport> reports = collectReports();
    long deadlineNs = System.nanoTime() + COMMIT_TIMEOUT.toNanos();
    for (String obstacle; (obstacle = ReplicaRequests.pollLoss(client, segmentNumber)) != null; ) {
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(obstacle + "; repeat the command");
      }
      AdminClient.awaitRetry();
    }
    return describeOlderSegments(reports, segmentNumber)
        + "The log retains no segment up to "
        + LogFiles.getSegmentName(segmentNumber)
        + ".";
  }

  private static String describeOlderSegments(
      Map<String, RetentionReport> reports, long lostNumber) {
    var text = new StringBuilder();
    reports.forEach(
        (name, report) -> {
          if (report.oldestNumber() < lostNumber) {
            text.append(
                ("%s has older segments, from %s. After the loss they are not replayed, replicated"
                        + " or backed up; copy them before you replace that disk.%n")
                    .formatted(name, LogFiles.getSegmentName(report.oldestNumber())));
          }
        });
    return text.toString();
  }

  private Map<String, RetentionReport> collectReports() throws IOException {
    var reports = new LinkedHashMap<String, RetentionReport>();
    for (NodeConfig replica : client.resolveCluster().getNodes(NodeRole.REPLICA)) {
      reports.put(
          replica.name(),
          AdminJson.MAPPER.treeToValue(
              client.callNode(replica, LogNodeService.RETENTION_COMMAND, Map.of(), CALL_TIMEOUT),
              RetentionReport.class));
    }
    return reports;
  }
}
