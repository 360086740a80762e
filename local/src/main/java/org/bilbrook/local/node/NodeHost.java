package org.bilbrook.local.node;

import java.util.function.UnaryOperator;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.bilbrook.server.node.BatchDatagramReader;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.RawMonotonicClock;

/**
 * The clocks, network and disk on which a node runs.
 *
 * @param networkDecorator applied to every network that the node creates
 * @param diskDecorator applied to a replica's log, and an ingress's data directory
 */
public record NodeHost(
    HostClock clock, UnaryOperator<Network> networkDecorator, UnaryOperator<Disk> diskDecorator) {
  /** Returns this machine as it is. */
  public static NodeHost createSystem() {
    var clock =
        new HostClock(
            RawMonotonicClock.create(), new SystemEpochNanoClock(), HostClock.readKernelId());
    return new NodeHost(clock, UnaryOperator.identity(), UnaryOperator.identity());
  }

  Network createNetwork() {
    var network = new NioNetwork(clock.monotonicClock());
    network.setDatagramReaderFactory(BatchDatagramReader::createReader);
    return networkDecorator.apply(network);
  }
}
