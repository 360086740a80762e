package org.bilbrook.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.replica.LogService;
import org.bilbrook.server.node.admin.AdminCommand;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.CommandDispatcher;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.affinity.CpuAssignment;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.server.node.config.ClusterClaims;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.KernelRandom;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Poller;
import org.bilbrook.transport.Processors;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the threads, resources and registrations of one node. */
public final class NodeRuntime implements NodeContext, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final int MAX_ADMIN_THREAD_COUNT = 16;
  private static final long LIVENESS_TIMEOUT_S = 2;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(1500);

  /** Names dedicated CPUs that are idle, and which the node may use until its warm-up ends. */
  public static final String START_CPUS_PROPERTY = "bilbrook.startCpus";

  /** A host with fewer cores cannot take a load that needs the warm-ups, and would start slower. */
  private static final int MIN_WARM_UP_CORE_COUNT = 8;

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private final LiveTopology topology;
  private final boolean isCreatingCluster;
  private final Supplier<Network> networkFactory;
  private final BiConsumer<String, Throwable> failureHandler;
  private final TlsMaterial tlsMaterial;
  private final RegistryHolder registry = new RegistryHolder();
  private final WitnessStore witnessStore = new WitnessStore();
  private final PeerTable peerTable = new PeerTable();
  private final NodeMetrics metrics = new NodeMetrics();
  private final CommandDispatcher dispatcher;
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private final Set<Map.Entry<String, Executor>> watchedThreads = new CopyOnWriteArraySet<>();
  private final List<EventLoop> pollingLoops = new CopyOnWriteArrayList<>();
  private final List<Map.Entry<String, BooleanSupplier>> checks = new CopyOnWriteArrayList<>();
  private final Map<String, Supplier<?>> statusSections = new ConcurrentSkipListMap<>();
  private volatile @Nullable MarketClock marketClock;
  private volatile Runnable drainStart = () -> {};
  private volatile BooleanSupplier drainCondition = () -> true;
  private volatile boolean isWarm;

  private volatile UnaryOperator<Disk> diskDecorator = UnaryOperator.identity();
  private volatile boolean isClosing;

  /**
   * Loads the node's certificate.
   *
   * @param failureHandler receives the name of a failed component and the cause
   */
  public NodeRuntime(
      ClusterConfig cluster,
      NodeConfig node,
      boolean isCreatingCluster,
      Supplier<Network> networkFactory,
      BiConsumer<String, Throwable> failureHandler)
      throws IOException {
    this.cluster = cluster;
    this.node = node;
    this.isCreatingCluster = isCreatingCluster;
    this.networkFactory = networkFactory;
    this.failureHandler = failureHandler;
    topology = new LiveTopology(cluster);
    topology.setIdentityUnchecked(true);
    this.tlsMaterial =
        new CertificateStore(cluster)
            .loadMaterial(node.name())
            .withClaims(ClusterClaims.createClaims(cluster))
            .withLocator(topology::locateForService);
    var adminExecutor =
        new ThreadPoolExecutor(
            0,
            MAX_ADMIN_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("admin-", 0).daemon().factory());
    this.dispatcher = new CommandDispatcher(adminExecutor);
    resources.push(adminExecutor::shutdown);
  }

  public void setDiskDecorator(UnaryOperator<Disk> decorator) {
    diskDecorator = decorator;
  }

  @Override
  public Disk openDisk(Path directory) {
    return diskDecorator.apply(NodeContext.super.openDisk(directory));
  }

  public void setMarketClock(MarketClock marketClock) {
    this.marketClock = marketClock;
  }

  @Override
  public ClusterConfig getCluster() {
    return cluster;
  }

  @Override
  public LiveTopology getTopology() {
    return topology;
  }

  @Override
  public NodeConfig getNode() {
    return node;
  }

  @Override
  public boolean isCreatingCluster() {
    return isCreatingCluster;
  }

  @Override
  public TlsMaterial getTlsMaterial() {
    return tlsMaterial;
  }

  @Override
  public MarketClock getMarketClock() {
    return Objects.requireNonNull(marketClock, "the time service has not started");
  }

  @Override
  public RegistryHolder getFirmRegistry() {
    return registry;
  }

  @Override
  public WitnessStore getWitnessStore() {
    return witnessStore;
  }

  @Override
  public Network createNetwork() {
    return networkFactory.get();
  }

  @Override
  public RandomGenerator createRandom() {
    return KernelRandom.openGenerator();
  }

  @Override
  public EventLoop startEventLoop(
      String name, Network network, IdlePolicy idlePolicy, List<? extends Agent> agents) {
    EventLoop loop =
        EventLoop.start(name, network, idlePolicy, cause -> failNode(name, cause), agents);
    watchThread(name, loop);
    if (idlePolicy != IdlePolicy.BLOCKING) {
      addPollingLoop(loop);
    }
    closeOnShutdown(loop);
    return loop;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  public void scheduleDiskTask(String name, long intervalNs, Runnable task) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory());
    executor.scheduleWithFixedDelay(task, 0, intervalNs, TimeUnit.NANOSECONDS);
    closeOnShutdown(
        () -> {
          executor.execute(task);
          executor.shutdown();
          if (!executor.awaitTermination(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            LOG.warn("{} did not end within {} ms", name, DRAIN_TIMEOUT.toMillis());
          }
        });
  }

  @Override
  public void addPollingLoop(EventLoop loop) {
    watchThread(loop.getName(), loop);
    pollingLoops.add(loop);
  }

  @Override
  public void watchThread(String name, Executor thread) {
    watchedThreads.add(Map.entry(name, thread));
  }

  @Override
  public List<EventLoop> getPollingLoops() {
    return pollingLoops;
  }

  @Override
  public PeerTable getPeerTable() {
    return peerTable;
  }

  @Override
  public void startWarmUp(Runnable warmUp) {
    if (Processors.getCount() >= MIN_WARM_UP_CORE_COUNT) {
      addReadinessCheck("the warm-up has ended", () -> isWarm);
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(
              () -> {
                warmUp.run();
                isWarm = true;
              });
    } else {
      isWarm = true;
    }
  }

  @Override
  public boolean isWarmingUp() {
    return !isWarm;
  }

  @Override
  public void failNode(String component, Throwable cause) {
    if (isClosing) {
      LOG.warn("{} failed during shutdown: {}", component, cause.toString());
    } else {
      failureHandler.accept(component, cause);
    }
  }

  @Override
  public void closeOnShutdown(AutoCloseable resource) {
    resources.push(resource);
  }

  @Override
  public void drainOnShutdown(Runnable start, BooleanSupplier isDrained) {
    drainStart = start;
    drainCondition = isDrained;
  }

  /**
   * Pins the polling threads if the cluster file asks for it. Call it before the services start, so
   * that their start keeps off the CPUs of other nodes.
   */
  public void pinThreads() {
    List<Integer> startCpus = CpuLists.parseCpus(System.getProperty(START_CPUS_PROPERTY, ""));
    closeOnShutdown(
        ThreadPinner.start(
            CpuAssignment.forNode(cluster, node),
            this::selectCpuIndexes,
            () -> isWarm ? List.of() : startCpus));
  }

  private Map<String, Integer> selectCpuIndexes() {
    Map<String, Integer> indexesByThreadName = new HashMap<>();
    // The log's writer runs briefly, when the first polling thread has just given it an entry.
    indexesByThreadName.put(LogService.WRITER_THREAD_NAME, 0);
    for (int index = 0; index < pollingLoops.size(); index++) {
      // A passive thread is off the order path, however busy it is.
      if (!pollingLoops.get(index).isPassive()) {
        indexesByThreadName.put(pollingLoops.get(index).getName(), index);
      }
    }
    return indexesByThreadName;
  }

  /** Hands this node's work to other nodes, as far as they take it within a timeout. */
  public void drainServices() throws InterruptedException {
    drainStart.run();
    if (!Poller.waitUntil(drainCondition, DRAIN_TIMEOUT)) {
      LOG.warn(
          "{} could not transfer all of its work within {} ms",
          node.name(),
          DRAIN_TIMEOUT.toMillis());
    }
  }

  @Override
  public NodeMetrics getMetrics() {
    return metrics;
  }

  @Override
  public void addStatus(String section, Supplier<?> status) {
    if (statusSections.putIfAbsent(section, status) != null) {
      throw new IllegalStateException("status section " + section + " is already registered");
    }
  }

  @Override
  public void addReadinessCheck(String condition, BooleanSupplier isReady) {
    checks.add(Map.entry(condition, isReady));
  }

  @Override
  public void addAdminCommand(String name, AdminCommand command) {
    dispatcher.addCommand(name, command);
  }

  /** Returns the readiness conditions that do not hold. */
  public List<String> findUnmetConditions() {
    return checks.stream()
        .filter(check -> !check.getValue().getAsBoolean())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void close() {
    isClosing = true;
    for (AutoCloseable resource; (resource = resources.poll()) != null; ) {
      try {
        resource.close();
      } catch (Exception e) {
        failNode("shutdown", e);
      }
    }
  }

  CommandDispatcher getDispatcher() {
    return dispatcher;
  }

  Map<String, Object> collectStatus() {
    Map<String, Object> status = new LinkedHashMap<>();
    statusSections.forEach((section, supplier) -> status.put(section, supplier.get()));
    return status;
  }

  /** Returns the threads that do not run a task in time. Costs them nothing between calls. */
  public List<String> findStalledThreads() {
    List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    List<Map.Entry<String, Executor>> threads = List.copyOf(watchedThreads);
    for (Map.Entry<String, Executor> thread : threads) {
      try {
        probes.add(
            CompletableFuture.supplyAsync(() -> true, thread.getValue())
                .completeOnTimeout(false, LIVENESS_TIMEOUT_S, TimeUnit.SECONDS));
      } catch (RejectedExecutionException e) {
        probes.add(CompletableFuture.completedFuture(false));
      }
    }
    List<String> stalled = new ArrayList<>();
    for (int index = 0; index < threads.size(); index++) {
      if (!probes.get(index).join()) {
        stalled.add(threads.get(index).getKey());
      }
    }
    return stalled;
  }
}
