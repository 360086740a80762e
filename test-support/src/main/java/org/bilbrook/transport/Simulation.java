package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link SimulatedNetwork}s and their agents on one thread in virtual time. The same seed and
 * the same calls give the same history.
 *
 * <p>Hosts are named by strings. Connections behave like TCP: a partition delays data until it
 * heals and loses nothing, a slow reader blocks its writer, and streams are cut at random offsets.
 * {@link Security} only determines the cost of a handshake, on hosts with a {@link SimulatedCpu}.
 */
public final class Simulation {
  private static final long START_TIME_NS = 1_000_000_000;
  private static final int BUSY_TICKS_PER_TICK = 5;
  private static final long CPU_PERIOD_NS = 100_000_000;
  private static final long CPU_PHASE_STEP_NS = 37_000_000;
  private static final int FIRST_EPHEMERAL_PORT = 40_000;
  private static final int EPHEMERAL_PORT_COUNT = 25_000;

  private record Route(String sourceHost, String targetHost) {}

  private record Delay(long fixedNs, long jitterNs) {}

  private static final int ANY_PORT = 0;

  /** A queue through which one host sends to {@code targetHosts}. */
  private static final class Bottleneck {
    final String sourceHost;
    final List<String> targetHosts;
    final long delayNs;
    final long bytesPerSecond;
    long emptyTimeNs;
    int targetPort = ANY_PORT;

    Bottleneck(String sourceHost, List<String> targetHosts, long delayNs, long bytesPerSecond) {
      this.sourceHost = sourceHost;
      this.targetHosts = targetHosts;
      this.delayNs = delayNs;
      this.bytesPerSecond = bytesPerSecond;
    }
  }

  private final long seed;
  private final Set<Integer> blockedPorts = new HashSet<>();
  private final Map<String, Integer> droppedPortByHost = new HashMap<>();
  private final Random random;
  private final NanoClock clock = this::getTimeNs;
  private final List<SimulatedNetwork> networks = new ArrayList<>();
  private final List<Route> blockedRoutes = new ArrayList<>();
  private final Map<Route, Delay> delayByRoute = new HashMap<>();
  private final List<Bottleneck> bottlenecks = new ArrayList<>();
  private final Map<String, Double> cpuShareByHost = new HashMap<>();
  private final Map<String, Double> lossShareByHost = new HashMap<>();
  private final List<SimulatedCpu> cpus = new ArrayList<>();
  private final Map<String, CpuAccount.Host> cpuHostsByName = new HashMap<>();
  private final List<Throwable> handlerErrors = new ArrayList<>();
  private Delay defaultDelay = new Delay(50_000, 20_000);
  private boolean areHandshakesStalled;
  private long tickNs = 50_000;
  private int socketBufferLength = 256 * 1024;
  private int allocatedPortCount;
  private ObjIntConsumer<byte[]> replyMutator = (bytes, port) -> {};
  private long timeNs = START_TIME_NS;
  private boolean hasThreadTime;
  private @Nullable CpuAccount runningAccount;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new Random(seed);
  }

  /** Creates a network that its peers see with the certificate name {@code host}. */
  public SimulatedNetwork createNetwork(String host) {
    return createNetwork(host, host, clock);
  }

  /** Creates a network that presents no certificate, as a firm's client does. */
  public SimulatedNetwork createAnonymousNetwork(String host) {
    return createNetwork(host, null, clock);
  }

  /** Creates a network with its own monotonic clock, which should derive from {@link #getClock}. */
  public SimulatedNetwork createNetwork(
      String host, @Nullable String certificateName, NanoClock hostClock) {
    var network = new SimulatedNetwork(this, host, certificateName, hostClock);
    networks.add(network);
    return network;
  }

  /** Runs {@code agent} after each poll of {@code network}, until that network is closed. */
  public void addAgent(SimulatedNetwork network, Agent agent) {
    network.addAgent(agent);
  }

  public NanoClock getClock() {
    return clock;
  }

  public long getTimeNs() {
    return runningAccount == null ? timeNs : timeNs + runningAccount.getRemainingNs();
  }

  /** Advances the time within a duty cycle by the CPU time that has been charged to it so far. */
  public void enableThreadTime() {
    hasThreadTime = true;
  }

  /** Returns the seeded source, for tests that draw their faults from it. */
  public Random getRandom() {
    return random;
  }

  /** Returns the exceptions that handlers threw, each of which closed its connection. */
  public List<Throwable> getHandlerErrors() {
    return handlerErrors;
  }

  /** Sets the time that an idle step takes (default 50 µs); a busy step takes a fifth of it. */
  public void setTickNs(long tickNs) {
    this.tickNs = tickNs;
  }

  /** Sets the bytes that may be unread in each direction of a connection (default 256 KiB). */
  public void setSocketBufferLength(int socketBufferLength) {
    this.socketBufferLength = socketBufferLength;
  }

  /** Sets the one-way delay of all other routes to {@code fixedNs} plus up to {@code jitterNs}. */
  public void setDelay(long fixedNs, long jitterNs) {
    defaultDelay = new Delay(fixedNs, jitterNs);
  }

  /** Sets the one-way delay from {@code sourceHost} to {@code targetHost}. */
  public void setDelay(String sourceHost, String targetHost, long fixedNs, long jitterNs) {
    delayByRoute.put(new Route(sourceHost, targetHost), new Delay(fixedNs, jitterNs));
  }

  /** Delays what {@code sourceHost} sends to {@code targetHosts}, and limits its total rate. */
  public void impairLinks(
      String sourceHost, List<String> targetHosts, long delayNs, long bytesPerSecond) {
    bottlenecks.add(new Bottleneck(sourceHost, targetHosts, delayNs, bytesPerSecond));
  }

  /** Limits the total rate of all that other hosts send to {@code host}. */
  public void limitDownlink(String host, long bytesPerSecond) {
    impairLinks("*", List.of(host), 0, bytesPerSecond);
  }

  /**
   * Limits the total rate of the connections from {@code sourceHost} to one port of the targets.
   */
  public void limitPortRate(
      String sourceHost, List<String> targetHosts, int targetPort, long bytesPerSecond) {
    impairLinks(sourceHost, targetHosts, 0, bytesPerSecond);
    bottlenecks.getLast().targetPort = targetPort;
  }

  /** Lets the threads of {@code host} run for only {@code share} of every 100 ms. */
  public void setCpuShare(String host, double share) {
    cpuShareByHost.put(host, share);
  }

  /** Creates the CPU of a machine, which several hosts can share. */
  public SimulatedCpu createCpu(double coreCount) {
    cpus.add(new SimulatedCpu(coreCount, random, timeNs));
    return cpus.getLast();
  }

  /** Charges the traffic of the networks that {@code host} creates from now on to {@code cpu}. */
  public void assignCpu(String host, SimulatedCpu cpu, CpuCosts costs) {
    cpuHostsByName.put(host, new CpuAccount.Host(cpu, costs));
  }

  CpuAccount createCpuAccount(String host) {
    return new CpuAccount(cpuHostsByName.get(host));
  }

  /** Drops {@code share} of the datagrams that {@code host} sends. */
  public void setDatagramLossShare(String host, double share) {
    lossShareByHost.put(host, share);
  }

  /**
   * Ends link impairments, CPU limits and datagram loss. A throttled link loses its connections.
   */
  public void endImpairments() {
    for (Bottleneck bottleneck : bottlenecks) {
      if (bottleneck.emptyTimeNs > timeNs) {
        bottleneck.targetHosts.forEach(host -> resetConnections(host, bottleneck.sourceHost));
      }
    }
    bottlenecks.clear();
    cpuShareByHost.clear();
    lossShareByHost.clear();
  }

  /** Resets the connections that a partition blocks, so that the data in it never arrives. */
  public void resetBlockedConnections() {
    for (Route route : blockedRoutes) {
      resetConnections(route.sourceHost, route.targetHost);
      resetConnections(route.targetHost, route.sourceHost);
    }
  }

  /** Blocks both directions between two hosts until {@link #healPartitions()}. */
  public void partitionHosts(String firstHost, String secondHost) {
    partitionOneWay(firstHost, secondHost);
    partitionOneWay(secondHost, firstHost);
  }

  /** Blocks what {@code sourceHost} sends to {@code targetHost}; "*" matches any other host. */
  public void partitionOneWay(String sourceHost, String targetHost) {
    blockedRoutes.add(new Route(sourceHost, targetHost));
  }

  /** Blocks all traffic between {@code host} and other hosts until {@link #healPartitions()}. */
  public void isolateHost(String host) {
    partitionHosts(host, "*");
  }

  /** Passes each segment that a client is sent to {@code mutator}, with the server's port. */
  public void setReplyMutator(ObjIntConsumer<byte[]> mutator) {
    replyMutator = mutator;
  }

  ObjIntConsumer<byte[]> getReplyMutator() {
    return replyMutator;
  }

  /** While {@code isStalled}, no TLS handshake completes, as behind a flood of others. */
  public void setHandshakesStalled(boolean isStalled) {
    areHandshakesStalled = isStalled;
  }

  boolean areHandshakesStalled() {
    return areHandshakesStalled;
  }

  /** Ends all partitions. */
  public void healPartitions() {
    blockedRoutes.clear();
  }

  /** Refuses all later connections to {@code port}. */
  public void blockPort(int port) {
    blockedPorts.add(port);
  }

  /** Drops the packets of all TCP connections to {@code port} of {@code host}, without a reset. */
  public void setDroppedPort(String host, int port) {
    droppedPortByHost.put(host, port);
  }

  boolean isPortDropped(String host, int port) {
    Integer droppedPort = droppedPortByHost.get(host);
    return droppedPort != null && droppedPort == port;
  }

  /** Resets every connection of {@code host}, and loses the data in flight. */
  public void resetConnections(String host) {
    resetConnections(host, "*");
  }

  /** Resets the connections between two hosts, and loses the data in flight. */
  public void resetConnections(String firstHost, String secondHost) {
    for (SimulatedNetwork network : networks) {
      if (network.getHost().equals(firstHost)) {
        network.resetConnections(secondHost);
      }
    }
  }

  /** Runs one duty cycle of each running network, in random order, and advances the time. */
  public void runStep() {
    networks.removeIf(SimulatedNetwork::isClosed);
    cpus.forEach(cpu -> cpu.advanceTo(timeNs));
    Collections.shuffle(networks, random);
    int workCount = 0;
    for (int i = 0; i < networks.size(); i++) {
      runningAccount = hasThreadTime ? networks.get(i).getCpuAccount() : null;
      try {
        workCount += hasCpu(networks.get(i).getHost()) ? networks.get(i).runDutyCycle() : 0;
      } catch (Exception | AssertionError e) {
        throw new AssertionError(networks.get(i).getHost() + " failed " + describeState(), e);
      }
    }
    runningAccount = null;
    timeNs += workCount > 0 ? Math.max(1, tickNs / BUSY_TICKS_PER_TICK) : tickNs;
  }

  public void runFor(long durationNs) {
    long endTimeNs = timeNs + durationNs;
    while (timeNs < endTimeNs) {
      runStep();
    }
  }

  /** Runs until {@code condition} holds, and fails with the seed after {@code timeoutNs}. */
  public void runUntil(BooleanSupplier condition, long timeoutNs) {
    long deadlineNs = timeNs + timeoutNs;
    while (!condition.getAsBoolean()) {
      if (timeNs >= deadlineNs) {
        throw new AssertionError(
            "condition is false after " + timeoutNs + " ns " + describeState(),
            handlerErrors.isEmpty() ? null : handlerErrors.get(0));
      }
      runStep();
    }
  }

  /** Advances the time without running anything, for tests that poll their networks themselves. */
  public void advanceTime(long durationNs) {
    timeNs += durationNs;
  }

  int getSocketBufferLength() {
    return socketBufferLength;
  }

  int allocatePort() {
    return FIRST_EPHEMERAL_PORT + allocatedPortCount++ % EPHEMERAL_PORT_COUNT;
  }

  /** Returns the time after which {@code length} bytes that are sent now arrive. */
  long drawDelayNs(String sourceHost, String targetHost, int length) {
    return drawDelayNs(sourceHost, targetHost, ANY_PORT, length);
  }

  long drawDelayNs(String sourceHost, String targetHost, int targetPort, int length) {
    Delay delay = delayByRoute.getOrDefault(new Route(sourceHost, targetHost), defaultDelay);
    long delayNs = delay.fixedNs + random.nextLong(delay.jitterNs + 1);
    for (Bottleneck queue : bottlenecks) {
      if (matchesHost(queue.sourceHost, sourceHost)
          && queue.targetHosts.contains(targetHost)
          && (queue.targetPort == ANY_PORT || queue.targetPort == targetPort)) {
        queue.emptyTimeNs =
            Math.max(queue.emptyTimeNs, timeNs) + length * 1_000_000_000L / queue.bytesPerSecond;
        delayNs += queue.emptyTimeNs - timeNs + queue.delayNs;
      }
    }
    return delayNs;
  }

  boolean drawDatagramLoss(String sourceHost) {
    Double share = lossShareByHost.get(sourceHost);
    return share != null && random.nextDouble() < share;
  }

  boolean isBlocked(String sourceHost, String targetHost) {
    for (Route route : blockedRoutes) {
      if (matchesHost(route.sourceHost, sourceHost)
          && matchesHost(route.targetHost, targetHost)
          && !sourceHost.equals(targetHost)) {
        return true;
      }
    }
    return false;
  }

  @Nullable SimulatedListener findListener(InetSocketAddress address) {
    if (blockedPorts.contains(address.getPort())) {
      return null;
    }
    for (SimulatedNetwork network : networks) {
      SimulatedListener listener = network.findListener(address);
      if (listener != null) {
        return listener;
      }
    }
    return null;
  }

  static boolean matchesHost(String pattern, String host) {
    return pattern.equals("*") || pattern.equals(host);
  }

  private boolean hasCpu(String host) {
    return cpuShareByHost.isEmpty()
        || Math.floorMod(timeNs + host.hashCode() * CPU_PHASE_STEP_NS, CPU_PERIOD_NS)
            < cpuShareByHost.getOrDefault(host, 1.0) * CPU_PERIOD_NS;
  }

  private String describeState() {
    return "at virtual time " + (timeNs - START_TIME_NS) + " ns with seed " + seed;
  }
}
