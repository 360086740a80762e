package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.SecretFiles;
import org.bilbrook.server.node.config.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "firm", description = "Manage the firms of a running cluster.")
final class FirmCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The option that says where credentials files go. */
  static final class OutputOptions {
    @Option(
        names = "--output-directory",
        paramLabel = "DIRECTORY",
        description = "Where to write NAME.credentials (default: the current directory).")
    private Path directory = Path.of(".");

    /** Called before the change, because a token that cannot be written is lost. */
    void checkWritable() throws IOException {
      if (!Files.isWritable(Files.createDirectories(directory))) {
        throw new AccessDeniedException(directory.toString());
      }
    }

    void writeCredentials(List<Credentials> firms) throws IOException {
      for (Credentials credentials : firms) {
        Path file = directory.resolve(credentials.firm() + ".credentials").normalize();
        SecretFiles.writeSecret(file, credentials.toFileText());
        System.out.printf("Wrote %s (gateway ids %s)%n", file, credentials.gatewayIds());
      }
    }
  }

  private interface Change {
    void apply(FirmManager manager) throws IOException;
  }

  @Command(name = "add", description = "Add a firm, and write its credentials file.")
  void addFirm(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--roles",
              split = ",",
              paramLabel = "ROLE",
              defaultValue = "gateway,participant",
              description = "Of gateway, participant and publisher (default: ${DEFAULT-VALUE}).")
          Set<FirmRole> roles,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              description = "Number of gateway ids (default: 1 for a gateway or a publisher).")
          @Nullable Integer gatewayCount,
      @Option(
              names = "--rate",
              paramLabel = "N",
              defaultValue = "0",
              description = "Orders a second over all its gateways (default: 0, no limit).")
          long rate,
      @Option(
              names = "--count",
              paramLabel = "N",
              description = "Add N firms, named NAME-0, NAME-1 and so on, in one change.")
          @Nullable Integer firmCount)
      throws IOException {
    if (firmCount != null && firmCount < 1) {
      throw new IllegalArgumentException("--count must be positive, but is " + firmCount);
    }
    int defaultGatewayCount = roles.equals(Set.of(FirmRole.PARTICIPANT)) ? 0 : 1;
    int idCount = gatewayCount == null ? defaultGatewayCount : gatewayCount;
    List<FirmSpec> specs =
        IntStream.range(0, firmCount == null ? 1 : firmCount)
            .mapToObj(index -> firmCount == null ? name : name + "-" + index)
            .map(firmName -> new FirmSpec(firmName, roles, idCount, rate))
            .toList();
    output.checkWritable();
    applyChange(cluster, manager -> output.writeCredentials(manager.addFirms(specs)));
  }

  @Command(
      name = "rotate",
      description = "Replace a firm's credentials, end its sessions and undo a revocation.")
  void rotateCredentials(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              description = "Raise its number of gateway ids to N.")
          @Nullable Integer gatewayCount)
      throws IOException {
    output.checkWritable();
    applyChange(
        cluster,
        manager -> output.writeCredentials(List.of(manager.rotateToken(name, gatewayCount))));
  }

  @Command(name = "revoke", description = "End a firm's sessions and refuse its logons.")
  void revokeFirm(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    applyChange(cluster, manager -> manager.revokeFirm(name));
    System.out.println("Revoked " + name);
  }

  @Command(name = "limit", description = "Set a firm's rate limit or pin its path delay.")
  void limitFirm(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--rate",
              paramLabel = "N",
              description = "Orders a second over all its gateways; 0 removes the limit.")
          @Nullable Long rate,
      @Option(
              names = "--pinned-delay",
              paramLabel = "DURATION",
              description = "One-way delay for path compensation, such as 150us, or 'measured'.")
          @Nullable String pinnedDelay)
      throws IOException {
    if (rate == null && pinnedDelay == null) {
      throw new IllegalArgumentException("give --rate or --pinned-delay");
    }
    Long delayNs = pinnedDelay == null ? null : (Long) parsePinnedDelayNs(pinnedDelay);
    applyChange(cluster, manager -> manager.setLimits(name, rate, delayNs));
    System.out.println("Changed the limits of " + name);
  }

  @Command(name = "list", description = "List the firms.")
  void listFirms(
      @Mixin ClusterOptions cluster,
      @Option(names = "--json", description = "Print JSON.") boolean isJson)
      throws IOException {
    List<Firm> firms;
    try (AdminClient client = cluster.openAdminClient()) {
      firms = new FirmManager(client, TIMEOUT).getRegistry().getFirms();
    }
    if (isJson) {
      System.out.println(AdminJson.MAPPER.valueToTree(firms).toPrettyString());
      return;
    }
    TextTable table =
        new TextTable("ID", "FIRM", "STATE", "ROLES", "GATEWAYS", "RATE LIMIT", "DELAY");
    for (Firm firm : firms) {
      table.addRow(
          firm.id(),
          firm.name(),
          firm.isRevoked() ? "revoked" : "active",
          firm.roles().stream()
              .sorted()
              .map(role -> role.name().toLowerCase(Locale.ROOT))
              .collect(Collectors.joining(",")),
          formatGatewayIds(firm.gatewayIds()),
          firm.maxOrdersPerSecond() == Firm.NO_RATE_LIMIT ? "none" : firm.maxOrdersPerSecond(),
          firm.pinnedDelayNs() == Firm.MEASURED_DELAY
              ? "measured"
              : Units.formatDuration(firm.pinnedDelayNs()));
    }
    System.out.print(table);
  }

  private static long parsePinnedDelayNs(String text) {
    return text.equals("measured") ? Firm.MEASURED_DELAY : Units.parseDurationNs(text);
  }

  private static String formatGatewayIds(List<Integer> ids) {
    if (ids.isEmpty()) {
      return "-";
    }
    boolean isRange = ids.size() > 2 && ids.getLast() - ids.getFirst() == ids.size() - 1;
    return isRange
        ? ids.getFirst() + "-" + ids.getLast()
        : ids.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static void applyChange(ClusterOptions cluster, Change change) throws IOException {
    try (AdminClient client = cluster.openAdminClient()) {
      FirmManager manager = new FirmManager(client, TIMEOUT);
      change.apply(manager);
      List<String> staleNodes = manager.awaitPropagation();
      if (!staleNodes.isEmpty()) {
        System.err.println(
            "bilbrook: the change is committed, but these nodes have not confirmed it: "
                + staleNodes);
      }
    }
  }
}
