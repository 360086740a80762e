package org.bilbrook.server.node;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.TimeMesh;
import org.bilbrook.server.node.time.TimeSynchronizer;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ScheduledAgent;
import org.bilbrook.transport.Security;

/** Starts market time on a node of any role. */
public final class TimeService {
  /** The admin command that returns this node's market time, in epoch nanoseconds. */
  public static final String READ_COMMAND = "time.read";

  private TimeService() {}

  /** Returns the node's clock at once; it is synchronized when a majority of replicas is up. */
  public static MarketClock start(NodeContext context) {
    return start(context, new SystemEpochNanoClock(), HostClock.readKernelId());
  }

  /** Starts market time on the networks' monotonic clock, which {@code kernelId} identifies. */
  public static MarketClock start(
      NodeContext context, EpochNanoClock realTimeClock, long kernelId) {
    Network network = context.createNetwork();
    var host = new HostClock(network.getClock(), realTimeClock, kernelId);
    var agent = new TimeAgent(context, network, host);
    TimeSynchronizer synchronizer = agent.synchronizer;
    context.startEventLoop("time", network, IdlePolicy.BLOCKING, List.of(agent));

    MarketClock clock = synchronizer.getClock();
    context.addReadinessCheck("market time is synchronized", clock::isSynchronized);
    context.addAdminCommand(READ_COMMAND, _ -> readSynchronizedTimeNs(clock));
    context.addStatus("time", synchronizer::getStatus);
    NodeMetrics metrics = context.getMetrics();
    metrics.addGauge(
        "market_time_bound_seconds",
        "Largest possible error of this node's market time",
        () -> clock.getBoundNs() / 1e9);
    metrics.addGauge(
        "market_time_doubtful",
        "1 while this node's market time is too uncertain to serve firms fairly",
        () -> clock.isDoubtful() ? 1 : 0);
    metrics.addGauge(
        "market_time_utc_offset_seconds",
        "The median of the replica hosts' real-time clocks minus market time",
        () -> clock.getUtcOffsetNs() / 1e9);
    metrics.addGauge(
        "host_clock_error_seconds",
        "This host's real-time clock minus the median of the replica hosts' clocks",
        () -> synchronizer.getStatus().hostErrorNs() / 1e9);
    return clock;
  }

  private static long readSynchronizedTimeNs(MarketClock clock) {
    if (!clock.isSynchronized()) {
      throw new IllegalStateException("market time is not synchronized");
    }
    return clock.getTimeNs();
  }

  /** Runs the synchronizer, and keeps its mesh equal to the topology. */
  private static final class TimeAgent implements ScheduledAgent {
    final TimeSynchronizer synchronizer;
    private final NodeContext context;
    private LiveTopology.State followedState;

    TimeAgent(NodeContext context, Network network, HostClock host) {
      this.context = context;
      followedState = context.getTopology().getState();
      NodeConfig node = context.getNode();
      List<TimeMesh.Member> members = listMembers();
      var mesh =
          new TimeMesh(
              network,
              host,
              context.getPeerTable(),
              members,
              countReplicas(),
              members.stream().map(TimeMesh.Member::name).toList().indexOf(node.name()));
      network.listen(
          node.getBindAddress(node.ports().getTimePort(node.role())),
          Security.forMutualServer(context.getTlsMaterial()),
          mesh::acceptPeer);
      synchronizer = new TimeSynchronizer(host, mesh);
      synchronizer.setMembers(members, countReplicas(), followedState.coreNames());
    }

    @Override
    public int doWork() {
      if (!followedState.cluster().equals(context.getTopology().getCluster())) {
        followedState = context.getTopology().getState();
        synchronizer.setMembers(listMembers(), countReplicas(), followedState.coreNames());
      }
      return synchronizer.doWork();
    }

    @Override
    public long getIdleTimeoutNs() {
      return synchronizer.getIdleTimeoutNs();
    }

    @Override
    public String roleName() {
      return synchronizer.roleName();
    }

    private int countReplicas() {
      return followedState.cluster().getNodes(NodeRole.REPLICA).size();
    }

    private List<TimeMesh.Member> listMembers() {
      return Stream.concat(
              followedState.cluster().getNodes(NodeRole.REPLICA).stream()
                  .sorted(Comparator.comparing(NodeConfig::name)),
              followedState.cluster().getNodes().stream()
                  .filter(it -> it.role() != NodeRole.REPLICA))
          .map(
              it ->
                  new TimeMesh.Member(
                      it.name(),
                      it.getAddress(it.ports().getTimePort(it.role())),
                      it.createPeerSecurity(context.getTlsMaterial()),
                      it.role() == NodeRole.RELAY))
          .toList();
    }
  }
}
