package org.bilbrook.transport;

import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * One thread's {@link Network} in a {@link Simulation}. {@link #close()} is a process crash: its
 * agents stop without {@code onClose}, and its peers see their connections end.
 */
public final class SimulatedNetwork implements Network {
  private final Simulation simulation;
  private final String host;
  private final @Nullable String certificateName;
  private final NanoClock clock;
  private final CpuAccount cpuAccount;
  private final ConnectionScheduler scheduler;
  private final List<SimulatedListener> listeners = new ArrayList<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private final List<Agent> agents = new ArrayList<>();
  private final SimulatedDatagrams datagrams;
  private final Queue<SimulatedConnection> deferredConnections = new ArrayDeque<>();
  private long maxPollDurationNs = Long.MAX_VALUE;
  private long passStartNs;
  private int connectCount;
  private boolean isPaused;
  private boolean isClosed;

  SimulatedNetwork(
      Simulation simulation, String host, @Nullable String certificateName, NanoClock clock) {
    this.simulation = simulation;
    this.host = host;
    this.certificateName = certificateName;
    this.clock = clock;
    cpuAccount = simulation.createCpuAccount(host);
    datagrams = new SimulatedDatagrams(simulation, host, cpuAccount, clock);
    this.scheduler = new ConnectionScheduler(simulation.getHandlerErrors()::add);
  }

  public String getHost() {
    return host;
  }

  /** Returns the heap bytes that the queues of its connections and their pool occupy. */
  public long getQueueCapacity() {
    return connections.stream().mapToLong(Connection::getQueueCapacity).sum()
        + scheduler.getQueuePool().getPooledBytes();
  }

  /** Calls {@code agent.onStart()}, and from now on runs it after each poll. */
  public void addAgent(Agent agent) {
    agent.onStart();
    agents.add(agent);
  }

  /** Stops or resumes polling and agents, like SIGSTOP and SIGCONT. Connections stay open. */
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Drops all output of the newest connection to {@code address}; other connections work. */
  public void blockNewestConnection(InetSocketAddress address) {
    connections.stream()
        .filter(it -> it.isConnected() && it.getRemoteAddress().equals(address))
        .toList()
        .getLast()
        .blockOutput();
  }

  /** Returns the number of outbound connections so far, each of which would cost a handshake. */
  public int getConnectCount() {
    return connectCount;
  }

  /** Delays the next duty cycle by {@code durationNs} of CPU time, if the host's CPU is limited. */
  public void chargeWork(long durationNs) {
    cpuAccount.chargeWork(durationNs);
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    InetSocketAddress bound =
        address.getPort() == 0
            ? InetSocketAddress.createUnresolved(host, simulation.allocatePort())
            : address;
    if (simulation.findListener(InetSocketAddress.createUnresolved(host, bound.getPort()))
        != null) {
      throw new UncheckedIOException(new BindException("address " + bound + " is in use"));
    }
    var listener = new SimulatedListener(this, bound, acceptor);
    listeners.add(listener);
    return listener;
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    var connection = new SimulatedConnection(simulation, this, address, security);
    connection.setHandler(handler);
    connectCount++;
    return addConnection(connection);
  }

  @Override
  public int poll() {
    boolean isPassContinued = hasDeferredInput();
    passStartNs = isPassContinued ? passStartNs : simulation.getTimeNs();
    int workCount = 0;
    while ((workCount == 0 || !isPollOverdue()) && datagrams.hasArrivedBy(passStartNs)) {
      datagrams.deliverDatagram();
      workCount++;
    }
    while (!deferredConnections.isEmpty() && !isClosed && (workCount == 0 || !isPollOverdue())) {
      workCount += deferredConnections.remove().poll();
    }
    for (int i = 0; i < connections.size() && !isClosed; i++) {
      SimulatedConnection connection = connections.get(i);
      if (!connection.isAccepted() || !(isPassContinued || isPollOverdue())) {
        workCount += connection.poll();
      } else if (!isPassContinued) {
        deferredConnections.add(connection);
      }
    }
    if (!isClosed) {
      connections.removeIf(SimulatedConnection::isStreamClosed);
      workCount += scheduler.deliverEvents();
      flush();
    }
    return workCount;
  }

  /** Does not wait, because only the simulation advances the time. */
  @Override
  public int awaitAndPoll(long timeoutNs) {
    return poll();
  }

  /** The duration of a poll is the CPU time that it has been charged. */
  @Override
  public void limitPooledBytes(long maxBytes) {
    scheduler.getQueuePool().limitPooledBytes(maxBytes);
  }

  @Override
  public void limitPollDuration(long maxDurationNs) {
    maxPollDurationNs = maxDurationNs;
  }

  @Override
  public boolean hasDeferredInput() {
    return !deferredConnections.isEmpty();
  }

  @Override
  public void flush() {
    scheduler.flushAll();
  }

  @Override
  public void wakeup() {}

  @Override
  public NanoClock getClock() {
    return clock;
  }

  @Override
  public void close() {
    isClosed = true;
    cpuAccount.close();
    listeners.clear();
    connections.forEach(connection -> connection.close("network closed"));
  }

  @Nullable String getCertificateName() {
    return certificateName;
  }

  /** Returns the datagrams on their way to this network, for a test to impair. */
  public SimulatedDatagrams getDatagrams() {
    return datagrams;
  }

  CpuAccount getCpuAccount() {
    return cpuAccount;
  }

  ConnectionScheduler getScheduler() {
    return scheduler;
  }

  SimulatedConnection addConnection(SimulatedConnection connection) {
    connections.add(connection);
    return connection;
  }

  void removeListener(SimulatedListener listener) {
    listeners.remove(listener);
  }

  @Nullable SimulatedListener findListener(InetSocketAddress address) {
    for (SimulatedListener listener : listeners) {
      if (listener.matches(address)) {
        return listener;
      }
    }
    return null;
  }

  void resetConnections(String peerHostPattern) {
    connections.forEach(connection -> connection.resetIfPeerMatches(peerHostPattern));
  }

  /** Resets this end of the connections to matching hosts. The other end sees only silence. */
  public void resetConnectionsLocally(String peerHostPattern) {
    connections.forEach(connection -> connection.resetLocallyIfPeerMatches(peerHostPattern));
  }

  int runDutyCycle() throws Exception {
    if (isPaused || isClosed || !cpuAccount.canRun()) {
      return 0;
    }
    int workCount = poll();
    for (int i = 0; i < agents.size() && !isClosed; i++) {
      workCount += agents.get(i).doWork();
    }
    flush();
    return workCount;
  }

  private boolean isPollOverdue() {
    return cpuAccount.getRemainingNs() >= maxPollDurationNs;
  }
}
