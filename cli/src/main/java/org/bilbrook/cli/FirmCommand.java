package org.bilbrook.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.SecretFiles;
import org.bilbrook.server.node.admin.TokenRotation;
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
              description =
                  "Of gateway, participant, results and publisher (default: ${DEFAULT-VALUE}).")
          Set<FirmRole> roles,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              description = "Number of gateway ids (default: 1 for a gateway or a publisher).")
          @Nullable Integer gatewayCount,
      @Option(
              names = "--zone",
              paramLabel = "ZONE",
              defaultValue = Firm.NO_ZONE,
              description = "Location of its hosts, which limits its path compensation.")
          String zone,
      @Mixin FirmLimitOptions limitOptions,
      @Option(
              names = "--count",
              paramLabel = "N",
              description = "Add N firms, named NAME-0, NAME-1 and so on, in one change.")
          @Nullable Integer firmCount)
      throws IOException {
    if (firmCount != null && firmCount < 1) {
      throw new IllegalArgumentException("--count must be positive, but is " + firmCount);
    }
    FirmLimits limits = limitOptions.applyOptions(FirmLimits.NONE);
    int idCount = gatewayCount == null ? FirmSpec.getDefaultGatewayCount(roles) : gatewayCount;
    List<FirmSpec> specs =
        IntStream.range(0, firmCount == null ? 1 : firmCount)
            .mapToObj(index -> firmCount == null ? name : name + "-" + index)
            .map(firmName -> new FirmSpec(firmName, roles, idCount, zone, limits))
            .toList();
    output.checkWritable();
    applyChange(cluster, manager -> output.writeCredentials(manager.addFirms(specs)));
  }

  @Command(name = "rotate", description = "Replace the credentials of one or more firms.")
  void rotateCredentials(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME", arity = "0..*") @Nullable List<String> names,
      @Option(names = "--all", description = "Every firm that is not revoked.") boolean isAll,
      @Option(
              names = "--overlap",
              paramLabel = "DURATION",
              defaultValue = "0s",
              converter = DurationConverter.class,
              description = "How long the old token and its sessions stay valid (default: 0s).")
          Duration overlap,
      @Option(names = "--reinstate", description = "Undo a revocation.") boolean isReinstating,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              description = "Raise its number of gateway ids to N.")
          @Nullable Integer gatewayCount)
      throws IOException {
    if (isAll == (names != null) || (isAll && isReinstating)) {
      throw new IllegalArgumentException("give either firm names, or --all without --reinstate");
    }
    var rotation = new TokenRotation(overlap, isReinstating, gatewayCount);
    output.checkWritable();
    applyChange(
        cluster,
        manager -> {
          List<String> firmNames = names == null ? getUnrevokedNames(manager) : names;
          output.writeCredentials(manager.rotateTokens(firmNames, rotation));
        });
  }

  @Command(name = "suspend", description = "Refuse a firm's orders. It keeps its token and feed.")
  void suspendFirm(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    applyChange(cluster, manager -> manager.suspendFirm(name));
    System.out.println("Suspended " + name);
  }

  @Command(name = "reinstate", description = "Accept the orders of a suspended firm again.")
  void reinstateFirm(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    applyChange(cluster, manager -> manager.reinstateFirm(name));
    System.out.println("Reinstated " + name);
  }

  @Command(name = "revoke", description = "End a firm's sessions and refuse its logons.")
  void revokeFirm(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    applyChange(cluster, manager -> manager.revokeFirm(name));
    System.out.println("Revoked " + name);
  }

  @Command(name = "limit", description = "Set a firm's rate limit or the limits on its delays.")
  void limitFirm(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin FirmLimitOptions options)
      throws IOException {
    if (options.isEmpty()) {
      throw new IllegalArgumentException("give --rate, --pinned-delay or --max-uplink-delay");
    }
    applyChange(
        cluster,
        manager -> {
          FirmLimits limits = manager.updateLimits(name, options::applyOptions);
          System.out.printf(
              "Limits of %s: rate %s, pinned delay %s, uplink delay %s%n",
              name,
              FirmLimitOptions.formatRate(limits),
              FirmLimitOptions.formatPinnedDelay(limits),
              FirmLimitOptions.formatMaxUplinkDelay(limits));
        });
  }

  @Command(name = "zone", description = "Record the location of a firm's hosts.")
  void setZone(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "ZONE", description = "An empty ZONE removes it.") String zone)
      throws IOException {
    applyChange(cluster, manager -> manager.setZone(name, zone));
    System.out.println(zone.isEmpty() ? name + " has no zone" : name + " is in zone " + zone);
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
      System.out.println(
          AdminJson.MAPPER
              .valueToTree(firms.stream().map(FirmCommand::convertToJson).toList())
              .toPrettyString());
      return;
    }
    TextTable table =
        new TextTable(
            "ID",
            "FIRM",
            "STATE",
            "ROLES",
            "GATEWAYS",
            "ZONE",
            "RATE LIMIT",
            "DELAY",
            "UPLINK LIMIT",
            "OLD TOKEN UNTIL");
    for (Firm firm : firms) {
      table.addRow(
          firm.id(),
          firm.name(),
          firm.describeState(),
          firm.roles().stream()
              .sorted()
              .map(role -> role.name().toLowerCase(Locale.ROOT))
              .collect(Collectors.joining(",")),
          formatGatewayIds(firm.gatewayIds()),
          firm.zone().isEmpty() ? "-" : firm.zone(),
          FirmLimitOptions.formatRate(firm.limits()),
          FirmLimitOptions.formatPinnedDelay(firm.limits()),
          FirmLimitOptions.formatMaxUplinkDelay(firm.limits()),
          firm.access().hasOverlap(System.currentTimeMillis())
              ? Instant.ofEpochMilli(firm.access().overlapEndMs()).toString()
              : "-");
    }
    System.out.print(table);
  }

  /** Returns one flat object, with the fields of the firm's limits and access at its top level. */
  private static ObjectNode convertToJson(Firm firm) {
    ObjectNode json = AdminJson.MAPPER.valueToTree(firm);
    json.retain("id", "name", "roles", "gateway_ids", "zone");
    json.setAll(AdminJson.MAPPER.<ObjectNode>valueToTree(firm.limits()));
    json.setAll(AdminJson.MAPPER.<ObjectNode>valueToTree(firm.access()));
    return json;
  }

  private static List<String> getUnrevokedNames(FirmManager manager) throws IOException {
    return manager.getRegistry().getFirms().stream()
        .filter(firm -> !firm.isRevoked())
        .map(Firm::name)
        .toList();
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
