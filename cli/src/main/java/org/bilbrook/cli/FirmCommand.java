package org.bilbrook.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.server.node.admin.AdminClient;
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

    Path getFile(String firmName) {
      return directory.resolve(firmName + ".credentials").normalize();
    }

    void issueCredentials(CredentialsFiles.Issuer issuer) throws IOException {
      new CredentialsFiles(this::getFile).issueCredentials(issuer);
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
              defaultValue = FirmCsvReader.DEFAULT_ROLES,
              description =
                  "Of gateway, participant, results, publisher and reference"
                      + " (default: ${DEFAULT-VALUE}).")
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
    addFirms(cluster, output, specs, _ -> {});
  }

  @Command(
      name = "import",
      description = {
        "Add every firm of a CSV file, or none, and write their credentials files.",
        "Columns: name, and optionally zone, roles, gateways, rate, pinned_delay,",
        "max_uplink_delay and cancel_on_disconnect."
      })
  void importFirms(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--encoding",
              paramLabel = "CHARSET",
              defaultValue = "UTF-8",
              description = "Such as windows-1252 or UTF-16 (default: ${DEFAULT-VALUE}).")
          Charset charset,
      @Option(names = "--ignore-column", paramLabel = "HEADING", description = "Skip this column.")
          @Nullable List<String> ignoredColumns,
      @Option(names = "--dry-run", description = "Only print the firms; needs no cluster.")
          boolean isDryRun)
      throws IOException {
    List<FirmSpec> specs;
    try {
      specs =
          FirmCsvReader.readFirms(
              Files.readString(file, charset), ignoredColumns == null ? List.of() : ignoredColumns);
    } catch (CharacterCodingException e) {
      throw new IOException(
          file + " is not " + charset + " text; save it as UTF-8 CSV, or give --encoding", e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    if (isDryRun) {
      System.out.print(FirmPrinter.formatSpecs(specs));
    } else {
      addFirms(
          cluster,
          output,
          specs,
          manager -> FirmCsvReader.checkSpellings(specs, manager.getRegistry().getFirms()));
    }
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
          @Nullable Integer gatewayCount,
      @Option(
              names = "--roles",
              split = ",",
              paramLabel = "ROLE",
              description = "Replace its roles.")
          @Nullable Set<FirmRole> roles)
      throws IOException {
    if (isAll == (names != null) || (isAll && (isReinstating || roles != null))) {
      throw new IllegalArgumentException(
          "give either firm names, or --all without --reinstate and --roles");
    }
    var rotation = new TokenRotation(overlap, isReinstating, gatewayCount, roles);
    output.checkWritable();
    applyChange(
        cluster,
        manager -> {
          List<String> firmNames = names == null ? getUnrevokedNames(manager) : names;
          output.issueCredentials(stager -> manager.rotateTokens(firmNames, rotation, stager));
        });
  }

  @Command(
      name = "read-only",
      description = {
        "Issue or replace a firm's read-only credentials, as for a drop copy.",
        "They receive its feed and private results, and can submit nothing."
      })
  void issueReadOnlyCredentials(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--revoke", description = "Revoke them instead.") boolean isRevoking)
      throws IOException {
    if (isRevoking) {
      applyChange(cluster, manager -> manager.revokeReadOnlyToken(name));
      System.out.println("Revoked the read-only credentials of " + name);
      return;
    }
    output.checkWritable();
    // No firm's name has this separator.
    Path file = output.getFile(name + "@read-only");
    applyChange(
        cluster,
        manager -> SecretFiles.writeSecret(file, manager.issueReadOnlyToken(name).toFileText()));
    System.out.println("Wrote " + file);
  }

  @Command(name = "suspend", description = "Refuse a firm's orders. It keeps its token and feed.")
  void suspendFirm(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--allow-cancels", description = "Still accept its cancel-only orders.")
          boolean allowsCancels)
      throws IOException {
    applyChange(
        cluster,
        allowsCancels
            ? manager -> manager.suspendFirmExceptCancels(name)
            : manager -> manager.suspendFirm(name));
    System.out.println(
        "Suspended " + name + (allowsCancels ? ", except for cancel-only orders" : ""));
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
      throw new IllegalArgumentException(
          "give --rate, --pinned-delay, --max-uplink-delay or --cancel-on-disconnect");
    }
    applyChange(
        cluster,
        manager -> {
          FirmLimits limits = manager.updateLimits(name, options::applyOptions);
          System.out.printf(
              "Limits of %s: rate %s, pinned delay %s, uplink delay %s, cancel on disconnect %s%n",
              name,
              FirmLimitOptions.formatRate(limits),
              FirmLimitOptions.formatPinnedDelay(limits),
              FirmLimitOptions.formatMaxUplinkDelay(limits),
              FirmLimitOptions.formatCancelOnDisconnect(limits));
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
    try (AdminClient client = cluster.openAdminClient()) {
      var manager = new FirmManager(client, TIMEOUT);
      List<Firm> firms = manager.getRegistry().getFirms();
      System.out.print(
          isJson
              ? FirmPrinter.formatJson(firms)
              : FirmPrinter.formatFirms(firms, manager.getUtcTimeMs()));
    }
  }

  private static List<String> getUnrevokedNames(FirmManager manager) throws IOException {
    return manager.getRegistry().getFirms().stream()
        .filter(firm -> !firm.isRevoked())
        .map(Firm::name)
        .toList();
  }

  private static void addFirms(
      ClusterOptions cluster, OutputOptions output, List<FirmSpec> specs, Change precondition)
      throws IOException {
    output.checkWritable();
    for (FirmSpec spec : specs) {
      // The file may hold the only copy of a token, also of another cluster.
      if (Files.exists(output.getFile(spec.name()))) {
        throw new FileAlreadyExistsException(output.getFile(spec.name()).toString());
      }
    }
    applyChange(
        cluster,
        manager -> {
          precondition.apply(manager);
          output.issueCredentials(stager -> manager.addFirms(specs, stager));
        });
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
