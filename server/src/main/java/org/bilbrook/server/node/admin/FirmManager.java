package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.LiveTopology;

/**
 * Changes the firm registry of a running cluster, retrying across leader failures. Tokens are
 * generated here, and only their hashes reach the cluster.
 */
public final class FirmManager {
  private static final int TOKEN_LENGTH = 32;

  /** Stores new credentials before the change is submitted, which a failure here prevents. */
  public interface CredentialsStager {
    void stageCredentials(List<Credentials> credentials) throws IOException;

    /** Called after a failure for each firm whose staged token can never be valid. */
    default void discardCredentials(String firmName) throws IOException {}
  }

  private final AdminClient client;
  private final Duration timeout;
  private final X509Certificate caCertificate;
  private final SecureRandom random = new SecureRandom();
  private long latestVersion;
  private long latestEpoch;
  private long utcTimeMs;

  /** Creates a manager whose operations each fail after {@code timeout}. */
  public FirmManager(AdminClient client, Duration timeout) throws IOException {
    this.client = client;
    this.timeout = timeout;
    this.caCertificate =
        new CertificateStore(client.getFile()).loadCertificate(CertificateStore.CA_NAME);
  }

  /** Returns the leader's registry. */
  public FirmRegistry getRegistry() throws IOException {
    return changeRegistry(FirmRegistry::getFirms, false);
  }

  /** Returns the replicas' time at the last operation. It decides when a token overlap ends. */
  public long getUtcTimeMs() {
    return utcTimeMs;
  }

  /** Adds all firms in one change, and returns their credentials in the same order. */
  public List<Credentials> addFirms(List<FirmSpec> specs) throws IOException {
    return addFirms(specs, _ -> {});
  }

  /** Like {@link #addFirms(List)}. A concurrent change can outdate the staged gateway ids. */
  public List<Credentials> addFirms(List<FirmSpec> specs, CredentialsStager stager)
      throws IOException {
    List<String> tokens = specs.stream().map(_ -> generateToken()).toList();
    List<String> hashes = tokens.stream().map(FirmRegistry::hashToken).toList();
    Map<Integer, String> owners =
        specs.stream().anyMatch(it -> it.gatewayCount() > 0)
            ? GatewayOwnerQuery.fetchOwners(client, timeout)
            : Map.of();
    return issueTokens(
        specs.stream().map(FirmSpec::name).toList(),
        tokens,
        current -> RegistryEditor.addFirms(current, specs, hashes, owners),
        stager);
  }

  /** Replaces the tokens of {@code names} in one change, which ends their sessions. */
  public List<Credentials> rotateTokens(List<String> names) throws IOException {
    return rotateTokens(names, TokenRotation.IMMEDIATE);
  }

  /** Replaces the tokens of {@code names} in one change, and returns the new credentials. */
  public List<Credentials> rotateTokens(List<String> names, TokenRotation rotation)
      throws IOException {
    return rotateTokens(names, rotation, _ -> {});
  }

  /** Like {@link #rotateTokens(List, TokenRotation)}, and first stages the credentials. */
  public List<Credentials> rotateTokens(
      List<String> names, TokenRotation rotation, CredentialsStager stager) throws IOException {
    List<String> tokens = names.stream().map(_ -> generateToken()).toList();
    List<String> hashes = tokens.stream().map(FirmRegistry::hashToken).toList();
    Set<FirmRole> roles = rotation.roles();
    Map<Integer, String> owners =
        (roles != null && roles.contains(FirmRole.GATEWAY)) || rotation.gatewayCount() != null
            ? GatewayOwnerQuery.fetchOwners(client, timeout)
            : Map.of();
    return issueTokens(
        names,
        tokens,
        current -> RegistryEditor.rotateTokens(current, names, hashes, rotation, utcTimeMs, owners),
        stager);
  }

  /** Returns new credentials that permit only the firm's feed. They replace earlier such ones. */
  public Credentials issueReadOnlyToken(String name) throws IOException {
    String token = generateToken();
    String hash = FirmRegistry.hashToken(token);
    FirmRegistry registry = updateFirm(name, firm -> RegistryEditor.setReadOnlyToken(firm, hash));
    return new Credentials(
        name,
        token,
        caCertificate,
        List.of(),
        List.of(),
        selectServers(NodeRole.RELAY)
            .getRelayEndpoints(RegistryEditor.getFirm(registry, name).id()));
  }

  /** Ends the sessions of the firm's read-only token, and refuses its logons. */
  public void revokeReadOnlyToken(String name) throws IOException {
    updateFirm(name, firm -> firm.withAccess(firm.access().withReadOnlyToken("")));
  }

  /** Ends the firm's sessions and refuses its logons. Its ids stay reserved. */
  public void revokeFirm(String name) throws IOException {
    updateFirm(name, firm -> firm.withRevoked(true));
  }

  /** Refuses the firm's orders. It keeps its token and its feed. */
  public void suspendFirm(String name) throws IOException {
    updateFirm(name, RegistryEditor::suspendFirm);
  }

  /** Like {@link #suspendFirm}, but its cancel-only orders are still accepted. */
  public void suspendFirmExceptCancels(String name) throws IOException {
    updateFirm(
        name,
        firm ->
            RegistryEditor.suspendFirm(firm)
                .withAccess(firm.access().withSuspensionExceptCancels()));
  }

  /** Undoes {@link #suspendFirm}. */
  public void reinstateFirm(String name) throws IOException {
    updateFirm(name, RegistryEditor::reinstateFirm);
  }

  /** Records the firm's location; {@link Firm#NO_ZONE} removes it. */
  public void setZone(String name, String zone) throws IOException {
    FirmSpec.checkZone(zone);
    updateFirm(name, firm -> firm.withZone(zone));
  }

  /** Applies the idempotent {@code update} to the firm's limits, and returns the result. */
  public FirmLimits updateLimits(String name, UnaryOperator<FirmLimits> update) throws IOException {
    FirmRegistry registry =
        updateFirm(name, firm -> RegistryEditor.setLimits(firm, update.apply(firm.limits())));
    return RegistryEditor.getFirm(registry, name).limits();
  }

  /**
   * Waits until every running node applies the last change made here, or the timeout elapses. A
   * node that is slow to reply may still accept logons with its old registry, so only a failed
   * connection ends the wait for it early.
   *
   * @return the names of the nodes that have not confirmed the change
   */
  public List<String> awaitPropagation() throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    List<NodeConfig> unconfirmedNodes = client.getMembers().applyTo(client.getFile()).getNodes();
    while (true) {
      Duration remainingTime = Duration.ofNanos(deadlineNs - System.nanoTime());
      Map<NodeConfig, NodeHealth> stale = client.getHealth(unconfirmedNodes, remainingTime);
      stale.values().removeIf(this::hasLatestChange);
      unconfirmedNodes = List.copyOf(stale.keySet());
      if (stale.values().stream().noneMatch(NodeHealth::isReachable)
          || System.nanoTime() - deadlineNs >= 0) {
        return unconfirmedNodes.stream().map(NodeConfig::name).toList();
      }
      AdminClient.awaitRetry();
    }
  }

  /** A restore lowers the version, so one from another epoch confirms nothing. */
  private boolean hasLatestChange(NodeHealth health) {
    return health.registryVersion() >= latestVersion
        && (latestEpoch == 0 || health.registryEpoch() == latestEpoch);
  }

  private FirmRegistry updateFirm(String name, UnaryOperator<Firm> update) throws IOException {
    return changeRegistry(current -> RegistryEditor.updateFirm(current, name, update), true);
  }

  /**
   * Repeats read, edit and compare-and-set until the edit no longer changes what is read.
   *
   * @param isCommitRequired whether the result must be newer than the first registry read, which
   *     may be that of a deposed leader
   */
  private FirmRegistry changeRegistry(
      Function<FirmRegistry, List<Firm>> edit, boolean isCommitRequired) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    long submittedVersion = Long.MAX_VALUE;
    while (true) {
      try {
        NodeConfig leader = client.findLeader(timeout);
        FirmRegistry registry = fetchRegistry(leader);
        utcTimeMs = fetchUtcTimeMs(leader);
        List<Firm> firms = edit.apply(registry);
        if (firms.equals(registry.getFirms())
            && (!isCommitRequired || registry.getVersion() >= submittedVersion)) {
          latestEpoch =
              client.callNode(leader, RegistryCommands.EPOCH_COMMAND, Map.of(), timeout).asLong();
          latestVersion = registry.getVersion();
          return registry;
        }
        Map<String, String> arguments = createSetArguments(registry.getVersion(), firms);
        submittedVersion = registry.getVersion() + 1;
        if (!client
            .callNode(leader, RegistryCommands.SET_COMMAND, arguments, timeout)
            .asBoolean()) {
          throw new IOException("the registry or the leader changed concurrently");
        }
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNs >= 0) {
          String suffix =
              submittedVersion != Long.MAX_VALUE
                  ? "; the change may or may not have been committed"
                  : "";
          throw new IOException(e.getMessage() + suffix, e);
        }
        AdminClient.awaitRetry();
      }
    }
  }

  private FirmRegistry fetchRegistry(NodeConfig leader) throws IOException {
    return RegistryCodec.decodeRegistry(
        AdminJson.MAPPER.treeToValue(
            client.callNode(leader, RegistryCommands.GET_COMMAND, Map.of(), timeout),
            ConfigurationStore.Document.class));
  }

  private long fetchUtcTimeMs(NodeConfig leader) throws IOException {
    long timeMs =
        client.callNode(leader, RegistryCommands.TIME_COMMAND, Map.of(), timeout).asLong();
    if (timeMs == 0) {
      throw new IOException(leader.name() + " has no market time yet");
    }
    return timeMs;
  }

  private static byte[] encodeRegistry(List<Firm> firms) {
    byte[] content = RegistryCodec.encodeFirms(firms);
    if (content.length > ConfigurationStore.MAX_DOCUMENT_LENGTH) {
      throw new IllegalArgumentException(
          "a registry of %d firms takes %d bytes, but the limit is %d"
              .formatted(firms.size(), content.length, ConfigurationStore.MAX_DOCUMENT_LENGTH));
    }
    return content;
  }

  private static Map<String, String> createSetArguments(long expectedVersion, List<Firm> firms) {
    return Map.of(
        "expected_version",
        Long.toString(expectedVersion),
        "content",
        Base64.getEncoder().encodeToString(encodeRegistry(firms)));
  }

  /** Commits {@code edit}, which gives each of {@code names} the token at the same index. */
  private List<Credentials> issueTokens(
      List<String> names,
      List<String> tokens,
      Function<FirmRegistry, List<Firm>> edit,
      CredentialsStager stager)
      throws IOException {
    // A registry beyond its limit must fail before it is staged, or counts as submitted.
    Function<FirmRegistry, List<Firm>> checkedEdit =
        edit.andThen(
            firms -> {
              var _ = encodeRegistry(firms);
              return firms;
            });
    stager.stageCredentials(listCredentials(checkedEdit.apply(getRegistry()), names, tokens));
    var attempt = new TokenChange(checkedEdit);
    try {
      return listCredentials(changeRegistry(attempt, true).getFirms(), names, tokens);
    } catch (IOException | IllegalArgumentException e) {
      for (int index = 0; index < names.size(); index++) {
        if (attempt.isNeverValid(names.get(index), tokens.get(index))) {
          stager.discardCredentials(names.get(index));
        }
      }
      throw e;
    }
  }

  private List<Credentials> listCredentials(
      List<Firm> firms, List<String> names, List<String> tokens) {
    Map<String, Firm> firmsByName =
        firms.stream().collect(Collectors.toMap(Firm::name, Function.identity()));
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                createCredentials(
                    Objects.requireNonNull(firmsByName.get(names.get(index))), tokens.get(index)))
        .toList();
  }

  private Credentials createCredentials(Firm firm, String token) {
    return new Credentials(
        firm.name(),
        token,
        caCertificate,
        firm.gatewayIds(),
        firm.gatewayIds().isEmpty()
            ? List.of()
            : selectServers(NodeRole.INGRESS).getIngressEndpoints(firm.gatewayIds().getFirst()),
        firm.hasFeedRole()
            ? selectServers(NodeRole.RELAY).getRelayEndpoints(firm.id())
            : List.of());
  }

  /** Uses the view of the leader that has confirmed the change. */
  private ClusterConfig selectServers(NodeRole role) {
    return LiveTopology.selectServers(client.getMembers().toTopology(), role, client.getFile());
  }

  private String generateToken() {
    byte[] token = new byte[TOKEN_LENGTH];
    random.nextBytes(token);
    return HexFormat.of().formatHex(token);
  }
}
