package org.bilbrook.tools.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.bilbrook.local.node.NodeHost;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.DedicatedNetwork;
import org.bilbrook.tools.network.SendThrottle;
import org.bilbrook.tools.scenario.MonotonicOscillator;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.Network;

/**
 * Runs an unmodified node on its {@link SimulatedHost}, under the faults in its {@link FaultFile}.
 * It replaces the normal entry point only in scenarios that need it.
 */
public final class ImpairedNodeMain {
  private ImpairedNodeMain() {}

  /** {@code arguments} are those of {@link NodeMain}: the cluster file, then the node's name. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterConfig cluster = ClusterConfig.load(Path.of(arguments[0]));
    String nodeName = arguments[1];
    SimulatedHost host = SimulatedHost.readFile(cluster.getFile(), nodeName);
    var faults = new FaultFile(cluster.getFile(), nodeName);
    var peers = new NodePeers(cluster, cluster.getNode(nodeName), host.inboundDelaysNs());
    var throttle = new SendThrottle();
    UnaryOperator<Network> networkDecorator =
        network ->
            new DedicatedNetwork(
                network,
                ClientTimeline.createDirect(network.getClock()),
                peers,
                throttle,
                faults::readFaults);
    UnaryOperator<Disk> diskDecorator =
        host.hasDiskFault()
            ? new SlowDisk(faults::readFaults)::decorateDisk
            : UnaryOperator.identity();
    NodeMain.runNode(arguments, new NodeHost(createClock(host), networkDecorator, diskDecorator));
  }

  private static HostClock createClock(SimulatedHost host) {
    HostClock system = NodeHost.createSystem().clock();
    MonotonicOscillator oscillator = host.oscillator();
    if (oscillator == null) {
      return system;
    }
    return new HostClock(
        () -> oscillator.toReadingNs(system.monotonicClock().nanoTime()),
        () -> system.realTimeClock().nanoTime() + host.offsetNs(),
        HostClock.UNKNOWN_KERNEL);
  }
}
