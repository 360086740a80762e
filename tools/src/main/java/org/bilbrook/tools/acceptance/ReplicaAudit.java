package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code bilbrook verify} on every replica's disk, including the wiped and restored ones. */
final class ReplicaAudit {
  private static final Pattern RANGE = Pattern.compile("holds sequence numbers 1 to (\\d+)");

  private ReplicaAudit() {}

  /** Reports an error for each disk that fails or does not reach {@code lastSequence}. */
  static void verifyDisks(
      RecordingContext context,
      Path clusterDirectory,
      List<ClusterNode> replicas,
      long lastSequence)
      throws IOException, InterruptedException {
    if (ClusterNode.createCommand(clusterDirectory, "commands", "status --wait 300s")
            .start()
            .waitFor()
        != 0) {
      context.reportError("not every node was ready 300 s after the load");
    }
    List<Process> processes = new ArrayList<>();
    for (ClusterNode replica : replicas) {
      String name = replica.getName();
      processes.add(
          ClusterNode.createCommand(clusterDirectory, "verify-" + name, "verify data/" + name)
              .start());
    }
    for (int index = 0; index < replicas.size(); index++) {
      int exitStatus = processes.get(index).waitFor();
      String name = replicas.get(index).getName();
      String output = Files.readString(clusterDirectory.resolve("verify-" + name + ".log"));
      if (exitStatus != 0 || !hasCompleteRange(output, lastSequence)) {
        context.reportError(
            "expected %s to hold sequence numbers 1 to %d, but verify exited with %d: %s"
                .formatted(name, lastSequence, exitStatus, output));
      }
    }
  }

  static boolean hasCompleteRange(String verifyOutput, long lastSequence) {
    Matcher matcher = RANGE.matcher(verifyOutput);
    return matcher.find() && Long.parseLong(matcher.group(1)) >= lastSequence;
  }
}
