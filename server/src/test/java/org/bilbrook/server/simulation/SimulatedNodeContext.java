package org.bilbrook.server.simulation;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.TimeService;
import org.bilbrook.server.node.admin.AdminCommand;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.TlsMaterial;

/** One process of a {@link ServiceHost}, in which the production wiring classes start a node. */
final class SimulatedNodeContext implements NodeContext {
  final RegistryHolder subscribedRegistry = new RegistryHolder();

  private final ServiceHost host;
  private final NodeMetrics metrics = new NodeMetrics();
  private final Map<String, SimulatedNetwork> networkByThreadName = new HashMap<>();
  private final Map<String, BooleanSupplier> readinessChecks = new LinkedHashMap<>();
  private final Map<String, Supplier<?>> statusSections = new LinkedHashMap<>();
  private final List<Executor> pollingLoops = new ArrayList<>();
  private final WitnessStore witnessStore = new WitnessStore();
  private final PeerTable peerTable = new PeerTable();
  private final MarketClock marketClock;
  private final LiveTopology topology;
  private Runnable drainStart = () -> {};

  /** Starts market time. */
  SimulatedNodeContext(ServiceHost host) {
    this.host = host;
    topology = new LiveTopology(host.file);
    topology.setIdentityUnchecked(true);
    marketClock = TimeService.start(this, host::getRealTimeNs, HostClock.UNKNOWN_KERNEL);
  }

  /** Starts the drain that SIGTERM starts. */
  void startDrain() {
    drainStart.run();
  }

  void pauseThread(String name) {
    networkByThreadName.get(name).setPaused(true);
  }

  List<String> findUnmetConditions() {
    return readinessChecks.keySet().stream()
        .filter(condition -> !readinessChecks.get(condition).getAsBoolean())
        .toList();
  }

  List<?> collectStatus() {
    return statusSections.values().stream().map(Supplier::get).toList();
  }

  @Override
  public ClusterConfig getCluster() {
    return host.file;
  }

  @Override
  public LiveTopology getTopology() {
    return topology;
  }

  @Override
  public NodeConfig getNode() {
    return host.config;
  }

  @Override
  @SuppressWarnings("unchecked") // The classes are equal.
  public <T extends Record> T getSettings(T defaults) {
    return host.cluster.limits.applySettings(
        Stream.of(host.cluster.ingressSettings, host.cluster.sequencerSettings)
            .filter(settings -> settings.getClass().equals(defaults.getClass()))
            .map(settings -> (T) settings)
            .findFirst()
            .orElseGet(() -> getCluster().getSettings(defaults)));
  }

  @Override
  public boolean isCreatingCluster() {
    return false;
  }

  @Override
  public TlsMaterial getTlsMaterial() {
    return host.cluster.template.tlsMaterial().withLocator(topology::locateForService);
  }

  @Override
  public MarketClock getMarketClock() {
    return marketClock;
  }

  /** The simulation's firms are not in the log, so only the subscription's state applies. */
  @Override
  public Supplier<FirmRegistry> getFirmRegistry() {
    return () -> {
      FirmRegistry subscribed = subscribedRegistry.get();
      if (subscribed.hasLostCommit()) {
        return TestRegistries.withFirms(subscribed, host.cluster.registry.getFirms());
      }
      return subscribed.isLoaded() || getNode().role() == NodeRole.REPLICA
          ? host.cluster.registry
          : subscribed;
    };
  }

  @Override
  public WitnessStore getWitnessStore() {
    return witnessStore;
  }

  @Override
  public Network createNetwork() {
    return host.createNetwork();
  }

  @Override
  public RandomGenerator createRandom() {
    return host.createRandom();
  }

  @Override
  public Executor startEventLoop(
      String name, Network network, IdlePolicy idlePolicy, List<? extends Agent> agents) {
    var simulatedNetwork = (SimulatedNetwork) network;
    networkByThreadName.put(name, simulatedNetwork);
    agents.forEach(simulatedNetwork::addAgent);
    var tasks = new TaskQueue();
    simulatedNetwork.addAgent(tasks);
    if (idlePolicy == IdlePolicy.LOW_LATENCY) {
      pollingLoops.add(tasks);
    }
    return tasks;
  }

  @Override
  public Disk openDisk(Path directory) {
    return host.dataDisk;
  }

  /** Shares an existing thread, since a simulated disk operation takes no time. */
  @Override
  public void scheduleDiskTask(String name, long intervalNs, Runnable task) {
    var agent =
        new Agent() {
          private long dueTimeNs;

          @Override
          public int doWork() {
            if (host.simulation.getTimeNs() >= dueTimeNs) {
              dueTimeNs = host.simulation.getTimeNs() + intervalNs;
              task.run();
            }
            return 0;
          }

          @Override
          public String roleName() {
            return name;
          }
        };
    networkByThreadName.values().iterator().next().addAgent(agent);
  }

  @Override
  public List<? extends Executor> getPollingLoops() {
    return pollingLoops;
  }

  @Override
  public PeerTable getPeerTable() {
    return peerTable;
  }

  @Override
  public void addPollingLoop(EventLoop loop) {}

  @Override
  public void watchThread(String name, Executor thread) {}

  @Override
  public void startWarmUp(Runnable warmUp) {}

  @Override
  public boolean isWarmingUp() {
    return false;
  }

  @Override
  public void failNode(String component, Throwable cause) {
    if (host.expectedFailures == null) {
      throw new AssertionError(component + " of " + host + " failed", cause);
    }
    host.expectedFailures.add(cause.getMessage());
  }

  /** A simulated process only ever ends by a crash. */
  @Override
  public void closeOnShutdown(AutoCloseable resource) {}

  @Override
  public void drainOnShutdown(Runnable start, BooleanSupplier isDrained) {
    drainStart = start;
  }

  @Override
  public NodeMetrics getMetrics() {
    return metrics;
  }

  @Override
  public void addStatus(String section, Supplier<?> status) {
    statusSections.put(section, status);
  }

  @Override
  public void addReadinessCheck(String condition, BooleanSupplier isReady) {
    readinessChecks.put(condition, isReady);
  }

  @Override
  public void addAdminCommand(String name, AdminCommand command) {}

  private static final class TaskQueue implements Executor, Agent {
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public int doWork() {
      int taskCount = tasks.size();
      for (int index = 0; index < taskCount; index++) {
        tasks.remove().run();
      }
      return taskCount;
    }

    @Override
    public String roleName() {
      return "tasks";
    }
  }
}
