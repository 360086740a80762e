package org.bilbrook.tools.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.tools.network.Impairment;
import org.bilbrook.tools.network.TimerQueue;
import org.bilbrook.transport.Network;

/**
 * Runs an unmodified node on networks that obey its {@link ImpairmentFlag}. It replaces the normal
 * entry point only in scenarios that impair a node's network.
 */
public final class ImpairedNodeMain {
  private ImpairedNodeMain() {}

  /** {@code arguments} are those of {@link NodeMain}: the cluster file, then the node's name. */
  public static void main(String[] arguments) throws IOException {
    var flag = new ImpairmentFlag(Path.of(arguments[0]), arguments[1]);
    NodeMain.runNode(arguments, network -> new FlaggedNetwork(network, flag));
  }

  /** During a partition the real network is not polled, so not even a TLS handshake completes. */
  private static final class FlaggedNetwork extends ImpairedNetwork {
    private static final long MAX_PARK_NS = 1_000_000;

    private final Network realNetwork;
    private final TimerQueue timerQueue;
    private final ImpairmentFlag flag;

    FlaggedNetwork(Network realNetwork, ImpairmentFlag flag) {
      this(realNetwork, new TimerQueue(realNetwork.getClock()), flag);
    }

    private FlaggedNetwork(Network realNetwork, TimerQueue timerQueue, ImpairmentFlag flag) {
      super(realNetwork, timerQueue, ClientTimeline.createDirect(realNetwork.getClock()));
      this.realNetwork = realNetwork;
      this.timerQueue = timerQueue;
      this.flag = flag;
      setImpairment(flag.getImpairment());
    }

    @Override
    public int poll() {
      return isPartitioned() ? timerQueue.runDueTimers() : super.poll();
    }

    @Override
    public int awaitAndPoll(long timeoutNs) {
      if (isPartitioned()) {
        LockSupport.parkNanos(Math.min(timeoutNs, MAX_PARK_NS));
        return timerQueue.runDueTimers();
      }
      return timerQueue.runDueTimers() > 0 ? 1 + super.poll() : super.awaitAndPoll(timeoutNs);
    }

    @Override
    public void close() {
      realNetwork.close();
    }

    private boolean isPartitioned() {
      setImpairment(flag.getImpairment());
      return getImpairment() == Impairment.PARTITIONED;
    }
  }
}
