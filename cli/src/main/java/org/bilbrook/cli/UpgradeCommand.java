package org.bilbrook.cli;

import java.io.IOException;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.UpgradeCommands;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "upgrade", description = "Show or finalize a rolling upgrade.")
final class UpgradeCommand {
  @Command(
      name = "status",
      description = {
        "Show the logged format level, and the levels that each node supports.",
        "Exits with 1 if 'finalize' would be refused."
      })
  int showStatus(@Mixin ClusterOptions clusterOptions) throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      UpgradeCommands.Status status = UpgradeCommands.fetchStatus(client);
      var table = new TextTable("NAME", "LEVELS");
      for (UpgradeCommands.Node node : status.nodes()) {
        FormatLevels levels = node.levels();
        table.addRow(node.name(), levels == null ? "unknown" : levels.formatRange());
      }
      System.out.print(table + "The format level is " + status.formatLevel());
      String obstacle = status.describeObstacle();
      if (!obstacle.isEmpty()) {
        System.out.println("; " + obstacle + ".");
        return 1;
      }
      System.out.println(
          status.findTargetLevel() == status.formatLevel()
              ? ", and no node supports a higher one."
              : "; 'bilbrook upgrade finalize' raises it to " + status.findTargetLevel() + ".");
      return 0;
    }
  }

  @Command(
      name = "finalize",
      description =
          "Start the newest formats, once every node supports them. There is no way back.")
  void finalizeUpgrade(@Mixin ClusterOptions clusterOptions) throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      System.out.println(
          "The format level is " + UpgradeCommands.finalizeUpgrade(client).formatLevel() + ".");
    }
  }
}
