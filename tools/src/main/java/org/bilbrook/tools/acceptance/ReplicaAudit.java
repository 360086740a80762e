package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;

/** Runs {@code bilbrook verify} on every replica's disk, including the wiped and restored ones. */
final class ReplicaAudit {
  private static final Pattern RANGE = Pattern.compile("holds sequence numbers 1 to (\\d+)");
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  private ReplicaAudit() {}

  /**
   * Reports a failure for each disk that has a difference or does not reach {@code lastSequence}.
   */
  static void verifyDisks(RecordingContext context, LocalCluster cluster, long lastSequence)
      throws IOException, InterruptedException {
    CommandRunner.Result status =
        CommandRunner.runCommand(
            cluster.getConfig(), "status --wait " + READY_TIMEOUT.toSeconds() + "s");
    if (status.exitStatus() != 0) {
      context.reportFailure("the cluster was not ready after the load: " + status.output());
    }
    for (LocalNode replica : cluster.getNodes(NodeRole.REPLICA)) {
      Path dataDirectory =
          cluster.getConfig().getDirectory().relativize(replica.getDataDirectory());
      CommandRunner.Result result =
          CommandRunner.runCommand(cluster.getConfig(), "verify " + dataDirectory);
      if (result.exitStatus() != 0 || !hasCompleteRange(result.output(), lastSequence)) {
        context.reportFailure(
            "expected %s to hold sequence numbers 1 to %d, but verify exited with %d: %s"
                .formatted(replica.getName(), lastSequence, result.exitStatus(), result.output()));
      }
    }
  }

  static boolean hasCompleteRange(String verifyOutput, long lastSequence) {
    Matcher matcher = RANGE.matcher(verifyOutput);
    return matcher.find() && Long.parseLong(matcher.group(1)) >= lastSequence;
  }
}
