package org.bilbrook.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.admin.TokenRotation;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Poller;
import org.bilbrook.transport.TlsMaterial;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the control threads of a replica and an ingress in this process, over TLS on loopback. */
class ControlServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private final PortAllocator ports = new PortAllocator();
  private final InMemoryConfigurationStore store = new InMemoryConfigurationStore();
  private final List<NodeRuntime> runtimes = new ArrayList<>();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final AtomicLong utcTimeNs = new AtomicLong(TimeUnit.DAYS.toNanos(1));
  private final MarketClock marketClock = new HostMarketClock(utcTimeNs::get, 0);
  private ClusterConfig cluster;
  private NodeRuntime ingress;
  private AdminClient client;
  private FirmManager firms;

  @BeforeEach
  void startNodes() throws IOException {
    cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
    store.isLeader = true;
    NodeRuntime leader = createRuntime("replica-2");
    // A leader's sequencer logs the first topology, and the ingress takes its epoch from that.
    leader
        .getTopology()
        .adoptTopology(store.history.epoch(), Topology.fromCluster(cluster).withVersion(1));
    ControlService.start(leader, store);
    ingress = createRuntime("ingress-1");
    ControlService.start(ingress, null);
    client = AdminClient.open(cluster);
    firms = new FirmManager(client, TIMEOUT);
  }

  @AfterEach
  void stopNodes() {
    client.close();
    runtimes.forEach(NodeRuntime::close);
    ports.close();
  }

  @Test
  void pushesFiveThousandFirmsAsOneChange() throws IOException {
    List<Credentials> credentials =
        firms.addFirms(
            IntStream.range(0, 5000)
                .mapToObj(
                    index ->
                        index < 2000
                            ? FirmSpec.createGateway("firm-" + index)
                            : FirmSpec.createParticipant("firm-" + index))
                .toList());

    FirmRegistry registry = awaitIngressRegistry();
    assertEquals(1, registry.getVersion());
    assertEquals(List.of(1999), credentials.get(1999).gatewayIds());
    assertEquals(List.of(1999), registry.findFirm("firm-1999").gatewayIds());
    assertEquals(4999, registry.authenticateFirm("firm-4999", credentials.getLast().token()).id());
    assertNull(registry.authenticateFirm("firm-0", credentials.getLast().token()));
  }

  @Test
  void appliesLimitRevocationAndRotation() throws IOException {
    Credentials original = addFirm("acme");
    Firm session = awaitIngressRegistry().authenticateFirm("acme", original.token());

    firms.updateLimits("acme", limits -> limits.withMaxOrdersPerSecond(500));
    assertEquals(500, awaitIngressRegistry().revalidateFirm(session).limits().maxOrdersPerSecond());

    firms.revokeFirm("acme");
    assertNull(awaitIngressRegistry().revalidateFirm(session));

    assertThrows(IllegalArgumentException.class, () -> firms.rotateTokens(List.of("acme")));
    assertThrows(IllegalArgumentException.class, () -> firms.reinstateFirm("acme"));
    assertTrue(firms.getRegistry().findFirm("acme").isRevoked());

    var reinstatement = new TokenRotation(Duration.ZERO, true, null);
    Credentials rotated = firms.rotateTokens(List.of("acme"), reinstatement).getFirst();
    FirmRegistry registry = awaitIngressRegistry();
    assertNull(registry.authenticateFirm("acme", original.token()));
    assertNotNull(registry.authenticateFirm("acme", rotated.token()));
    assertEquals(original.gatewayIds(), rotated.gatewayIds());
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void endsOverlapByTimeOfReplicasWhateverOtherWallClocksShow(int wallClockErrorDays)
      throws Exception {
    Instant start = Instant.now().minus(Duration.ofDays(wallClockErrorDays));
    utcTimeNs.set(TimeUnit.MILLISECONDS.toNanos(start.toEpochMilli()));
    String oldToken = addFirm("acme").token();
    Duration overlap = Duration.ofHours(1);
    firms.rotateTokens(List.of("acme"), new TokenRotation(overlap, false, null));

    assertNotNull(awaitIngressRegistry().authenticateFirm("acme", oldToken));
    assertEquals(
        start.plus(overlap).toEpochMilli(),
        firms.getRegistry().findFirm("acme").access().overlapEndMs());
    utcTimeNs.addAndGet(overlap.toNanos());
    assertTrue(
        Poller.waitUntil(
            () -> ingress.getFirmRegistry().get().authenticateFirm("acme", oldToken) == null,
            TIMEOUT));
  }

  @Test
  void commitsChangeThatOnlyDeposedLeaderAlreadyHas() throws IOException {
    addFirm("acme");
    firms.suspendFirm("acme");
    var successor = new InMemoryConfigurationStore();
    ConfigurationStore.Document suspension = store.document;
    firms.reinstateFirm("acme");
    successor.document = store.document;
    store.document = suspension;
    store.isDeposed = true;
    NodeRuntime replica = createRuntime("replica-3");
    replica.addReadinessCheck("it leads", () -> successor.isLeader = !store.isLeader);
    ControlService.start(replica, successor);

    firms.suspendFirm("acme");

    assertTrue(RegistryCodec.decodeRegistry(successor.document).findFirm("acme").isSuspended());
  }

  @Test
  void stagesNoCredentialsForRegistryBeyondItsLimit() {
    List<FirmSpec> specs = createLongNamedSpecs(0, 20_000);
    List<Credentials> staged = new ArrayList<>();

    var error =
        assertThrows(IllegalArgumentException.class, () -> firms.addFirms(specs, staged::addAll));

    assertTrue(error.getMessage().contains("but the limit is 2097152"), error::getMessage);
    assertEquals(0, staged.size());
  }

  @Test
  void discardsCredentialsIfConcurrentChangeFillsRegistry() {
    List<String> discardedNames = new ArrayList<>();
    var stager =
        new FirmManager.CredentialsStager() {
          @Override
          public void stageCredentials(List<Credentials> credentials) throws IOException {
            firms.addFirms(createLongNamedSpecs(0, 7000));
          }

          @Override
          public void discardCredentials(String firmName) {
            discardedNames.add(firmName);
          }
        };

    assertThrows(
        IllegalArgumentException.class,
        () -> firms.addFirms(createLongNamedSpecs(7000, 14_000), stager));

    assertEquals(7000, discardedNames.size());
  }

  @Test
  void refusesRateLimitForPublisher() throws IOException {
    Set<FirmRole> roles = Set.of(FirmRole.PUBLISHER);
    assertThrows(IllegalArgumentException.class, () -> new FirmSpec("engine", roles, 1, 500));
    firms.addFirms(List.of(new FirmSpec("engine", roles, 1, Firm.NO_RATE_LIMIT)));

    assertThrows(
        IllegalArgumentException.class,
        () -> firms.updateLimits("engine", limits -> limits.withMaxOrdersPerSecond(500)));
    assertEquals(1, store.document.version());
  }

  @Test
  void runningNodeAppliesRevocationAfterRestoreOfOlderRegistry() throws Exception {
    Credentials credentials = addFirm("acme");
    ConfigurationStore.Document backup = store.document;
    addFirm("second");
    addFirm("third");
    awaitIngressRegistry();

    store.document = backup;
    store.history = new ConfigurationStore.History(2, false);
    // A node changes its epoch only with a majority of the replicas.
    var followerStore = new InMemoryConfigurationStore();
    followerStore.document = backup;
    followerStore.history = store.history;
    ControlService.start(createRuntime("replica-1"), followerStore);
    assertTrue(Poller.waitUntil(() -> !ingress.getFirmRegistry().get().isConfirmed(), TIMEOUT));
    runtimes.removeLast().close();
    firms.revokeFirm("acme");

    assertNull(awaitIngressRegistry().authenticateFirm("acme", credentials.token()));
    store.history = new ConfigurationStore.History(2, true);
    assertTrue(Poller.waitUntil(() -> ingress.getFirmRegistry().get().isConfirmed(), TIMEOUT));
  }

  /** The ingress reaches one replica of three, so it keeps version 3 of the previous epoch. */
  @Test
  void nodeInPreviousEpochAppliesRevocationOrIsReported() throws IOException {
    Credentials credentials = addFirm("acme");
    ConfigurationStore.Document backup = store.document;
    addFirm("second");
    addFirm("third");
    awaitIngressRegistry();

    store.document = backup;
    store.history = new ConfigurationStore.History(2, true);
    firms.revokeFirm("acme");

    assertTrue(
        firms.awaitPropagation().contains("ingress-1")
            || ingress.getFirmRegistry().get().authenticateFirm("acme", credentials.token())
                == null,
        "ingress-1 counts as confirmed, but accepts the revoked token");
  }

  @Test
  void waitsForConfirmationOfNodeThatIsSlowToReply() throws IOException {
    addFirm("acme");
    // Longer than the timeout of an ordinary health request.
    var delay = new CompletableFuture<Boolean>().completeOnTimeout(true, 3, TimeUnit.SECONDS);
    ingress.addReadinessCheck("the delay has elapsed", delay::join);

    assertEquals(1, awaitIngressRegistry().getVersion());
  }

  @Test
  void addsFirmOnceWhenTheResultIsUnknown() throws IOException {
    store.isNextResultUnknown = true;
    Credentials credentials = addFirm("acme");

    FirmRegistry registry = awaitIngressRegistry();
    assertEquals(1, registry.getVersion());
    assertNotNull(registry.authenticateFirm("acme", credentials.token()));
  }

  @Test
  void extendsGatewaysWithoutReusingIds() throws IOException {
    addFirm("acme");
    addFirm("other");
    store.isNextResultUnknown = true;

    assertEquals(List.of(0, 2, 3), extendGateways("acme", 3).gatewayIds());
    assertTrue(awaitIngressRegistry().findFirm("acme").gatewayIds().contains(3));
    assertThrows(IllegalArgumentException.class, () -> extendGateways("acme", 2));
    assertThrows(IllegalArgumentException.class, () -> extendGateways("acme", 4096));
  }

  @Test
  void restoreFreesNoGatewayIdThatIngressHasSeen() throws IOException {
    Credentials lost = addFirmAndRestoreBackup();
    startOtherWitnesses();

    assertNotEquals(lost.gatewayIds(), addFirm("gamma").gatewayIds());
    assertEquals(lost.gatewayIds(), addFirm("beta").gatewayIds());
  }

  @Test
  void assignsGatewayIdsWithoutWitnessThatHasAnsweredSinceRestore() throws Exception {
    Credentials lost = addFirmAndRestoreBackup();
    runtimes
        .getFirst()
        .getTopology()
        .adoptTopology(2, Topology.fromCluster(cluster).withVersion(1));
    startOtherWitnesses();
    assertTrue(
        Poller.waitUntil(
            () -> runtimes.getLast().getFirmRegistry().get().getEpoch() == 2, TIMEOUT));
    extendGateways("acme", 1);
    stopIngressAndDeleteFiles();
    firms = new FirmManager(client, Duration.ofSeconds(5));

    assertNotEquals(lost.gatewayIds(), addFirm("gamma").gatewayIds());
    assertEquals(lost.gatewayIds(), addFirm("beta").gatewayIds());

    store.history = new ConfigurationStore.History(3, true);
    IOException error = assertThrows(IOException.class, () -> addFirm("delta"));
    assertTrue(error.getMessage().contains("ingress-1"), error::getMessage);
  }

  @Test
  void leaderOfRelease040WaitsForStoppedWitnessOnlyAfterRestore() throws IOException {
    store.isOfRelease040 = true;
    firms = new FirmManager(client, Duration.ofSeconds(5));

    assertEquals(1, addFirm("acme").gatewayIds().size());

    runtimes.getFirst().addStatus("sequencer", () -> Map.of("kept_sequence", 7));
    IOException error = assertThrows(IOException.class, () -> addFirm("beta"));
    assertTrue(error.getMessage().contains("ingress-2"), error::getMessage);
  }

  /** A node that cannot read its directory is in the same state as one that has just started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreFreesNoGatewayIdUntilEveryWitnessHasLoadedItsFiles(boolean isRunning)
      throws IOException {
    addFirmAndRestoreBackup();
    stopIngressAndDeleteFiles();
    startOtherWitnesses();
    if (isRunning) {
      Files.createFile(ingress.getNode().dataDirectory());
      ControlService.start(createRuntime("ingress-1"), null);
    }
    firms = new FirmManager(client, Duration.ofSeconds(3));

    IOException error = assertThrows(IOException.class, () -> addFirm("gamma"));

    assertTrue(error.getMessage().contains("ingress-1"), error::getMessage);
    assertNull(firms.getRegistry().findFirm("gamma"));
  }

  @Test
  @ExpectedFailure("journal/bugs/restore-frees-gateway-ids.md")
  void restoreFreesNoGatewayIdAfterEveryWitnessHasLostItsFiles() throws IOException {
    Credentials lost = addFirmAndRestoreBackup();
    stopIngressAndDeleteFiles();
    startOtherWitnesses();
    ControlService.start(createRuntime("ingress-1"), null);

    assertNotEquals(lost.gatewayIds(), addFirm("gamma").gatewayIds());
  }

  @Test
  void rotatesOnlyToTokenThatHasBeenStaged() throws IOException {
    addFirm("acme");
    var rotation = new TokenRotation(Duration.ofHours(1), false, null);
    FirmManager.CredentialsStager fullDisk =
        _ -> {
          throw new IOException("No space left on device");
        };
    assertThrows(IOException.class, () -> firms.rotateTokens(List.of("acme"), rotation, fullDisk));
    assertEquals(1, store.document.version());

    List<Credentials> staged = new ArrayList<>();
    List<Credentials> rotated = firms.rotateTokens(List.of("acme"), rotation, staged::addAll);

    assertEquals(rotated.getFirst().toFileText(), staged.getFirst().toFileText());
  }

  @Test
  void discardsStagedTokenOfFirmThatAnotherCommandHasAdded() {
    List<String> discardedNames = new ArrayList<>();
    var stager =
        new FirmManager.CredentialsStager() {
          @Override
          public void stageCredentials(List<Credentials> credentials) throws IOException {
            addFirm("acme");
          }

          @Override
          public void discardCredentials(String firmName) {
            discardedNames.add(firmName);
          }
        };

    assertThrows(
        IllegalArgumentException.class,
        () -> firms.addFirms(List.of(FirmSpec.createGateway("acme")), stager));

    assertEquals(List.of("acme"), discardedNames);
  }

  @Test
  void refusesDuplicateAndUnknownFirm() throws IOException {
    addFirm("acme");
    assertThrows(IllegalArgumentException.class, () -> addFirm("acme"));
    assertThrows(IllegalArgumentException.class, () -> firms.revokeFirm("other"));
    assertEquals(1, store.document.version());
  }

  @Test
  void refusesMalformedRegistry() {
    NodeConfig leader = cluster.getNode("replica-2");
    var arguments = Map.of("expected_version", "0", "content", "AAAA");
    assertThrows(
        IOException.class, () -> client.callNode(leader, "registry.set", arguments, TIMEOUT));
    assertEquals(0, store.document.version());
  }

  @Test
  void writesCredentialsThatParseBack() throws IOException {
    Credentials credentials = addFirm("acme");
    String text = credentials.toFileText();

    assertEquals(credentials, Credentials.parse(text));
    assertEquals(credentials, Credentials.parse(text.replace("\n", "\r\n")));
    assertFalse(credentials.toString().contains(credentials.token()));
    assertThrows(
        IllegalArgumentException.class,
        () -> Credentials.parse(text.replace("version=1", "version=2")));
  }

  @Test
  void refusesCommandFromNodeCertificate() throws IOException {
    var certificates = new CertificateStore(cluster);
    try (var nodeClient = new AdminClient(cluster, certificates.loadMaterial("relay-1"))) {
      for (String name : List.of("replica-2", "ingress-1")) {
        NodeConfig node = cluster.getNode(name);
        assertNotNull(client.callNode(node, NodeHealth.COMMAND, Map.of(), TIMEOUT));
        assertThrows(
            IOException.class,
            () -> nodeClient.callNode(node, NodeHealth.COMMAND, Map.of(), TIMEOUT));
      }
    }
  }

  @Test
  void refusesAdminOfAnotherCluster() throws IOException {
    var own = new CertificateStore(cluster);
    var other =
        new CertificateStore(
            LocalTopology.createDefault().initializeCluster(directory.resolve("other"), ports));
    TlsMaterial material =
        TlsMaterial.load(
            own.getCertificateFile("ca"),
            other.getCertificateFile("admin"),
            other.getKeyFile("admin"));
    try (var otherClient = new AdminClient(cluster, material)) {
      NodeConfig node = ingress.getNode();
      assertThrows(
          IOException.class,
          () -> otherClient.callNode(node, NodeHealth.COMMAND, Map.of(), TIMEOUT));
    }
  }

  @Test
  @ExpectedFailure("journal/bugs/lost-key-needs-full-stop.md")
  void refusesLostAdminKeyOnceItsReplacementIsInUse() throws IOException {
    var certificates = new CertificateStore(cluster);
    TlsMaterial lostMaterial = certificates.loadMaterial(CertificateStore.ADMIN_NAME);
    new CertificateAuthority(certificates).issueCertificate(CertificateStore.ADMIN_NAME);
    try (AdminClient renewedClient = AdminClient.open(cluster)) {
      new FirmManager(renewedClient, TIMEOUT).addFirms(List.of(FirmSpec.createGateway("acme")));
    }

    try (var lostClient = new AdminClient(cluster, lostMaterial)) {
      NodeConfig leader = cluster.getNode("replica-2");
      assertThrows(
          IOException.class, () -> lostClient.callNode(leader, "registry.get", Map.of(), TIMEOUT));
    }
  }

  @Test
  void keepsPrivateKeysUnreadableToOthers() throws IOException {
    for (String name : List.of("ca", "admin", "replica-1")) {
      assertEquals(
          PosixFilePermissions.fromString("rw-------"),
          Files.getPosixFilePermissions(new CertificateStore(cluster).getKeyFile(name)));
    }
  }

  @Test
  void servesMetricsAndReadiness() throws Exception {
    addFirm("acme");
    awaitIngressRegistry();
    var isWarm = new AtomicBoolean();
    ingress.addReadinessCheck("node is warm", isWarm::get);
    ingress.getMetrics().addCounter("orders", "Orders", () -> 7, "worker", "0");

    assertEquals("503 waiting until: node is warm\n", fetchPage("/ready"));
    isWarm.set(true);
    assertEquals("200 ok\n", fetchPage("/ready"));
    String metrics = fetchPage("/metrics");
    assertTrue(metrics.contains("bilbrook_orders_total{worker=\"0\"} 7.0"), metrics);
    assertTrue(metrics.contains("bilbrook_node_ready 1.0"), metrics);
  }

  @Test
  void closesHttpConnectionsBeyondLimit() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index <= HttpEndpoints.MAX_CONNECTION_COUNT; index++) {
        sockets.add(
            new Socket(InetAddress.getLoopbackAddress(), ingress.getNode().ports().getHttpPort()));
      }
      assertFalse(isHttpRequestAnswered(sockets.getLast()));
      assertTrue(isHttpRequestAnswered(sockets.getFirst()));
    } finally {
      CloseHelper.quietCloseAll(sockets);
    }
  }

  @Test
  void isNotReadyAfterCertificateExpires() throws Exception {
    var authority = new CertificateAuthority(new CertificateStore(cluster));
    NodeRuntime replica = createRuntime("replica-1");
    authority.issueCertificate("replica-1", Duration.ZERO);
    ControlService.start(replica, store);

    String conditions = replica.findUnmetConditions().toString();
    assertTrue(conditions.contains("certificate is renewed"), conditions);
  }

  @Test
  void refusesIngressWhoseFileHasAnotherClusterName() throws Exception {
    String text =
        Files.readString(cluster.getFile())
            .replace("name = \"" + cluster.getName() + "\"", "name = \"other\"");
    cluster = ClusterConfig.parse(text, cluster.getFile());
    NodeRuntime other = createRuntime("ingress-2");
    ControlService.start(other, null);

    assertTrue(
        Poller.waitUntil(
            () ->
                other.getFirmRegistry().get().isLoaded()
                    || other.collectStatus().toString().contains("cluster name=other"),
            TIMEOUT));
    assertFalse(other.getFirmRegistry().get().isLoaded());
  }

  @Test
  void reportsStalledThreadAsNeitherLiveNorReady() throws Exception {
    var isWatchdogReset = new AtomicBoolean();
    var monitor = new LivenessMonitor(ingress, () -> isWatchdogReset.set(true));
    EventLoop loop =
        ingress.startEventLoop("worker", ingress.createNetwork(), IdlePolicy.BLOCKING, List.of());
    var resumption = new CompletableFuture<Void>();
    loop.execute(resumption::join);
    try {
      assertEquals("503 stalled: worker\n", fetchPage("/live"));
      monitor.checkThreads();
      assertTrue(fetchPage("/ready").contains("no thread is stalled"));
      assertFalse(isWatchdogReset.get());
    } finally {
      resumption.complete(null);
    }
    assertEquals("200 ok\n", fetchPage("/live"));
    monitor.checkThreads();
    assertFalse(fetchPage("/ready").contains("no thread is stalled"));
    assertTrue(isWatchdogReset.get());
  }

  @Test
  void reportsFailedThread() throws Exception {
    ingress
        .startEventLoop("worker", ingress.createNetwork(), IdlePolicy.BLOCKING, List.of())
        .execute(
            () -> {
              throw new IllegalStateException("invariant violated");
            });
    assertEquals("worker: invariant violated", failure.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  private NodeRuntime createRuntime(String name) throws IOException {
    var runtime =
        new NodeRuntime(
            cluster,
            cluster.getNode(name),
            false,
            NioNetwork::new,
            (component, cause) -> failure.complete(component + ": " + cause.getMessage()));
    runtime.setMarketClock(marketClock);
    runtimes.add(runtime);
    return runtime;
  }

  /** Returns the credentials of the lost firm, which only the ingress has seen. */
  private Credentials addFirmAndRestoreBackup() throws IOException {
    addFirm("acme");
    ConfigurationStore.Document backup = store.document;
    Credentials lost = addFirm("beta");
    awaitIngressRegistry();
    store.document = backup;
    store.history = new ConfigurationStore.History(2, true);
    return lost;
  }

  private void stopIngressAndDeleteFiles() {
    runtimes.remove(ingress);
    ingress.close();
    IoUtil.delete(ingress.getNode().dataDirectory().toFile(), false);
  }

  private void startOtherWitnesses() throws IOException {
    for (NodeConfig node : cluster.getNodes()) {
      if (node.role() != NodeRole.REPLICA && !node.equals(ingress.getNode())) {
        ControlService.start(createRuntime(node.name()), null);
      }
    }
  }

  private static List<FirmSpec> createLongNamedSpecs(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> FirmSpec.createParticipant("firm-%058d".formatted(index)))
        .toList();
  }

  private Credentials addFirm(String name) throws IOException {
    return firms.addFirms(List.of(FirmSpec.createGateway(name))).getFirst();
  }

  private Credentials extendGateways(String name, int gatewayCount) throws IOException {
    var rotation = new TokenRotation(Duration.ZERO, false, gatewayCount);
    return firms.rotateTokens(List.of(name), rotation).getFirst();
  }

  private FirmRegistry awaitIngressRegistry() throws IOException {
    assertFalse(firms.awaitPropagation().contains("ingress-1"));
    return ingress.getFirmRegistry().get();
  }

  private static boolean isHttpRequestAnswered(Socket socket) {
    try {
      socket
          .getOutputStream()
          .write("GET /live HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  private String fetchPage(String path) throws IOException, InterruptedException {
    URI uri = URI.create("http://127.0.0.1:" + ingress.getNode().ports().getHttpPort() + path);
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }
}
