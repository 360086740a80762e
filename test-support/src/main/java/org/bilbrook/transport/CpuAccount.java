package org.bilbrook.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the traffic of one {@link SimulatedNetwork} to its host's CPU. A duty cycle takes effect
 * at once, except under {@link Simulation#enableThreadTime}, and its cost delays the next one.
 */
final class CpuAccount implements SimulatedCpu.Task {
  /** What the threads of one host share. */
  record Host(
      SimulatedCpu cpu,
      CpuCosts costs,
      SimulatedHandshakePool nodeHandshakes,
      SimulatedHandshakePool firmHandshakes) {
    Host(SimulatedCpu cpu, CpuCosts costs) {
      this(cpu, costs, new SimulatedHandshakePool(cpu), new SimulatedHandshakePool(cpu));
    }

    SimulatedHandshakePool selectPool(Security security) {
      return security.isMutual() ? nodeHandshakes : firmHandshakes;
    }

    long getHandshakeNs(boolean isResumed) {
      return isResumed ? costs.resumedHandshakeNs() : costs.fullHandshakeNs();
    }
  }

  private final @Nullable Host host;
  private final CpuCosts costs;

  /** The server that issued each cached TLS session, by the peer host of the client's engine. */
  private final Map<String, CpuAccount> sessionIssuers = new HashMap<>();

  private long remainingNs;
  private boolean isClosed;

  /** Without a {@code host}, the CPU is unlimited. */
  CpuAccount(@Nullable Host host) {
    this.host = host;
    costs = host == null ? CpuCosts.NONE : host.costs();
    if (host != null) {
      host.cpu().addTask(this);
    }
  }

  boolean canRun() {
    return host == null || (remainingNs == 0 && !host.cpu().isStolen());
  }

  int getWeight() {
    return costs.weight();
  }

  void chargeWork(long durationNs) {
    remainingNs += host == null ? 0 : durationNs;
  }

  void chargeSentDatagram(int length) {
    addCost(1, costs.datagramNs(), length * costs.sentByteNs());
  }

  void chargeReceivedDatagram(int peerWeight, int length) {
    addCost(peerWeight, costs.datagramNs(), length * costs.receivedByteNs());
  }

  void chargeWrite(int peerWeight, int length) {
    addCost(peerWeight, costs.segmentNs(), length * costs.sentByteNs());
  }

  void chargeRead(int peerWeight, int length) {
    addCost(peerWeight, costs.segmentNs(), length * costs.receivedByteNs());
  }

  /**
   * Runs {@code completion} after the server's and then this client's part of a TLS handshake, or
   * at once if either CPU is unlimited. As in the JDK, only an engine with a peer host resumes.
   */
  void startHandshake(
      Security security, CpuAccount server, BooleanSupplier isCancelled, Runnable completion) {
    Host clientHost = host;
    Host serverHost = server.host;
    if (clientHost == null || serverHost == null || !security.isTls()) {
      completion.run();
      return;
    }
    String peerHost = security.createEngine().getPeerHost();
    CpuAccount issuer = peerHost == null ? null : sessionIssuers.get(peerHost);
    boolean isResumed = issuer != null && !issuer.isClosed;
    int weight = Math.max(getWeight(), server.getWeight());
    Runnable finishHandshake =
        () -> {
          if (peerHost != null) {
            sessionIssuers.put(peerHost, server);
          }
          completion.run();
        };
    Runnable startClientStep =
        () ->
            clientHost
                .selectPool(security)
                .submitStep(
                    weight * clientHost.getHandshakeNs(isResumed), isCancelled, finishHandshake);
    serverHost
        .selectPool(security)
        .submitStep(weight * serverHost.getHandshakeNs(isResumed), isCancelled, startClientStep);
  }

  void close() {
    isClosed = true;
  }

  @Override
  public long getRemainingNs() {
    return remainingNs;
  }

  @Override
  public void consumeTime(long durationNs) {
    remainingNs -= durationNs;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  private void addCost(int peerWeight, long messageCostNs, double byteCostNs) {
    remainingNs += Math.max(getWeight(), peerWeight) * messageCostNs + (long) byteCostNs;
  }
}
