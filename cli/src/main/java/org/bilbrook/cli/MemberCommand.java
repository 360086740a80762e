package org.bilbrook.cli;

import java.io.IOException;
import java.time.Duration;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.NodeRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "member",
    description = {
      "Add, remove or replace a node while the market trades.",
      "Each command can be repeated after an interruption."
    })
final class MemberCommand {
  /** The options of a command that removes a node. */
  static final class RemovalOptions {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long each step may take (default: 120s).")
    Duration timeout = Duration.ofMinutes(2);

    @Option(
        names = "--force",
        description = "Disconnect the node's clients instead of waiting, as after a lost key.")
    boolean isForced;
  }

  @Command(name = "list", description = "Show the members that the log records.")
  void listMembers(@Mixin ClusterOptions clusterOptions) throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      System.out.print(new MemberManager(client).formatMembers());
    }
  }

  @Command(
      name = "add",
      description = "Issue a node's certificate, and add it to the log and the cluster file.")
  void addMember(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "replica, ingress or relay.")
          NodeRole role,
      @Mixin MemberOptions options)
      throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      new MemberManager(client).addMember(name, role, options);
    }
  }

  @Command(
      name = "remove",
      description = "Move a node's clients, and remove it. Its name cannot be used again.")
  void removeMember(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin RemovalOptions removal)
      throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      new MemberManager(client).removeMember(name, removal);
    }
  }

  @Command(
      name = "replace",
      description = {
        "Wait until the added node NEW is ready, and remove OLD.",
        "With --host, add NEW with the parents and the children of OLD, which must be stopped."
      })
  void replaceMember(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(paramLabel = "OLD") String oldName,
      @Parameters(paramLabel = "NEW") String newName,
      @Mixin MemberOptions options,
      @Mixin RemovalOptions removal)
      throws IOException {
    if (oldName.equals(newName)) {
      throw new IllegalArgumentException("OLD and NEW are both " + oldName);
    }
    try (AdminClient client = clusterOptions.openAdminClient()) {
      var manager = new MemberManager(client);
      if (options.hasHost()) {
        manager.exchangeMember(oldName, newName, options, removal);
      } else {
        manager.replaceMember(oldName, newName, removal);
      }
    }
  }
}
