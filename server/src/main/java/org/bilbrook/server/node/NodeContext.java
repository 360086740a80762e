package org.bilbrook.server.node;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.server.node.admin.AdminCommand;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.TlsMaterial;

/** What the node process offers to the wiring class of each service. Thread-safe. */
public interface NodeContext {
  /** Returns the cluster file as it was at the start. */
  ClusterConfig getCluster();

  /** Returns the current members, which replace those of the cluster file. */
  LiveTopology getTopology();

  /** Returns this node's entry in the cluster file. */
  NodeConfig getNode();

  /** Returns {@code defaults} with the values of its table in the cluster file. */
  default <T extends Record> T getSettings(T defaults) {
    return getCluster().getSettings(defaults);
  }

  /** Returns whether the operator started this replica with {@code --create-cluster}. */
  boolean isCreatingCluster();

  /** Returns the cluster CA and this node's certificate, whose common name is the node's name. */
  TlsMaterial getTlsMaterial();

  /** Returns the market clock. The time service creates it, before any other service starts. */
  MarketClock getMarketClock();

  /** Returns a supplier of the latest registry; a call costs one volatile read. */
  Supplier<FirmRegistry> getFirmRegistry();

  /** Returns the commits that this ingress or relay has seen. */
  WitnessStore getWitnessStore();

  /**
   * Creates the network of one thread. Listen on it before {@link #startEventLoop}, so that a port
   * in use fails the start of the node.
   */
  Network createNetwork();

  /** Opens {@code directory}, and creates it if it is absent. */
  default Disk openDisk(Path directory) {
    return FileDisk.createDirectory(directory);
  }

  /** Creates a cryptographically secure random source for one thread. */
  RandomGenerator createRandom();

  /**
   * Starts a thread that owns {@code network}, and returns its executor. An exception from an agent
   * ends the process.
   */
  Executor startEventLoop(
      String name, Network network, IdlePolicy idlePolicy, List<? extends Agent> agents);

  /**
   * Runs {@code task} at once, every {@code intervalNs} and at shutdown, on a thread of its own. It
   * is for a disk that the node can do without: a hung task affects neither liveness nor shutdown.
   */
  void scheduleDiskTask(String name, long intervalNs, Runnable task);

  /** Lets a polling loop that {@link #startEventLoop} did not start have a CPU of its own. */
  void addPollingLoop(EventLoop loop);

  /** Adds a thread that {@link #startEventLoop} did not start to the liveness check. */
  void watchThread(String name, Executor thread);

  /** Returns a live view of the event loops on the path of an order. */
  List<? extends Executor> getPollingLoops();

  /** Returns the delays and reports of the other nodes, which the time service maintains. */
  PeerTable getPeerTable();

  /**
   * Runs {@code warmUp}, which compiles a service's code on synthetic input, in the background. The
   * node serves meanwhile, but is not ready.
   */
  void startWarmUp(Runnable warmUp);

  /** Returns whether a warm-up has yet to end. Thread-safe. */
  boolean isWarmingUp();

  /** Logs one line and ends the process; for a thread that is not an event loop. */
  void failNode(String component, Throwable cause);

  /** Closes {@code resource} at shutdown. Resources and event loops close in reverse order. */
  void closeOnShutdown(AutoCloseable resource);

  /**
   * Hands this node's work to other nodes at shutdown, before anything closes: runs {@code start},
   * and waits a limited time until {@code isDrained} holds. At most one service may call this.
   */
  void drainOnShutdown(Runnable start, BooleanSupplier isDrained);

  NodeMetrics getMetrics();

  /**
   * Adds a section to this node's status.
   *
   * @param status runs on an admin thread, and returns a record, map, list or scalar
   */
  void addStatus(String section, Supplier<?> status);

  /**
   * Adds a condition that must hold for the node to be ready for load.
   *
   * @param condition what holds when {@code isReady} is true, such as "clock is synchronized"
   * @param isReady runs on an admin or HTTP thread
   */
  void addReadinessCheck(String condition, BooleanSupplier isReady);

  /** Adds a command, with a name such as {@code log.backup}, that only operators can run. */
  void addAdminCommand(String name, AdminCommand command);
}
