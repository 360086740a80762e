package org.bilbrook.server.ingress;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TimeoutClock;

/**
 * Decides whether the network has cut a worker off from the replicas. Silence alone does not show
 * that: replicas that are paused, or killed with their sockets still open, are silent for every
 * worker, and moving the gateways would refuse their retained orders. The kernel of such a replica
 * still answers a TCP connect, so half way to the timeout the detector tries one. See
 * journal/gateway-handover.md.
 */
final class CutOffDetector implements ConnectionHandler {

  private final Network network;
  private final List<ReconnectingLink> links;
  private final long timeoutNs;
  private final List<Connection> probes = new ArrayList<>();
  private final TimeoutClock silence;
  private boolean isSilent;
  private boolean isProbeAnswered;

  CutOffDetector(Network network, List<ReconnectingLink> links, long timeoutNs) {
    this.network = network;
    this.links = links;
    this.timeoutNs = timeoutNs;
    silence = new TimeoutClock(network.getClock().nanoTime());
  }

  boolean isCutOff() {
    return isSilent && !isProbeAnswered;
  }

  /** Records a message from any replica. */
  void recordMessage(long nowNs) {
    silence.restartAt(nowNs);
    isSilent = false;
    isProbeAnswered = false;
    while (!probes.isEmpty()) {
      probes.removeLast().close("a replica sent a message");
    }
  }

  /** Counts silence while a link is open. A replica that closed its link is down for everyone. */
  void checkSilence(long nowNs) {
    if (!isAnyLinkConnected()) {
      if (isCutOff()) {
        silence.advanceTo(nowNs, 0);
      } else {
        // Neither the silence nor the probes of a replica's last moments may count against its
        // successor.
        recordMessage(nowNs);
      }
      return;
    }
    isSilent = silence.checkExpiry(nowNs, timeoutNs);
    if (silence.getElapsedNs() >= timeoutNs / 2 && probes.isEmpty()) {
      for (ReconnectingLink link : links) {
        if (link.isConnected()) {
          probes.add(network.connect(link.getAddress(), Security.PLAIN, this));
        }
      }
    }
  }

  @Override
  public void onConnected(Connection probe) {
    isProbeAnswered |= probes.contains(probe);
    probe.close("the probe was answered");
  }

  @Override
  public void onMessage(
      Connection probe, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {}

  /** A refusal comes from the replica's host; a timeout or a routing error does not. */
  @Override
  public void onClosed(Connection probe, String reason) {
    isProbeAnswered |= probes.contains(probe) && reason.startsWith(Connection.REFUSED_REASON);
  }

  private boolean isAnyLinkConnected() {
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).isConnected()) {
        return true;
      }
    }
    return false;
  }
}
