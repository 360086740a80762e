package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.replica.HaltCommands;
import org.bilbrook.server.replica.state.HaltCause;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Halts or resumes trading. Both are idempotent, so they are repeated across a leader change. */
abstract class TradingCommand implements Callable<Integer> {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  @Command(
      name = "halt",
      description = "Refuse all orders as HALTED until 'resume'. Results are still published.")
  static final class Halt extends TradingCommand {
    Halt() {
      super(HaltCommands.HALT_COMMAND);
    }
  }

  @Command(name = "resume", description = "Accept orders again after 'halt' or a restore.")
  static final class Resume extends TradingCommand {
    Resume() {
      super(HaltCommands.RESUME_COMMAND);
    }
  }

  private final String adminCommand;
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  private TradingCommand(String adminCommand) {
    this.adminCommand = adminCommand;
  }

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      JsonNode status = client.callLeader(adminCommand, Map.of(), REPLY_TIMEOUT);
      if (adminCommand.equals(HaltCommands.HALT_COMMAND)) {
        System.out.println(
            "Trading is halted. Last sequence number: " + status.path("committed_sequence") + ".");
      } else if (status.path("halted").asBoolean()) {
        HaltCause cause = HaltCause.valueOf(status.path("halt_cause").asText());
        System.out.println("Trading is still halted, because " + cause.getDescription() + ".");
        return 1;
      } else {
        System.out.println("Trading is open.");
      }
      return 0;
    }
  }
}
