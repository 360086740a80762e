package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.bilbrook.protocol.sbe.gateway.EndpointsDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderDecoder;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Location;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;

class EndpointPublisherTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final Simulation simulation = new Simulation(1);
  private final LiveTopology topology = new LiveTopology(createFile());
  private final EndpointPublisher publisher = new EndpointPublisher(topology);
  private final List<String> messages = new ArrayList<>();

  @Test
  void sendsEndpointsOnceForEachConnectionAndAgainWhenIngressMoves() {
    publisher.sendChanges(simulation.getTimeNs() + SECOND_NS);
    Connection connection = connectGateway();
    publisher.addConnection(connection, 1);
    publisher.addConnection(connection, 1);

    updateMember("relay", it -> it.withLocation(new Location("elsewhere", 7000, "default", 1)));
    updateMember("a", it -> it.withLocation(new Location("new", 8000, "west", 1)));

    assertEquals(
        List.of("b default b 7003\na default a 7003", "b default b 7003\na west new 8003"),
        messages);
  }

  @Test
  void sendsPublicHost() {
    updateMember("a", it -> it.withLocation(new Location("a", 8000, "west", 1, "public")));

    publisher.addConnection(connectGateway(), 0);
    updateMember("relay", it -> it);

    assertEquals(List.of("a west public 8003\nb default b 7003"), messages);
  }

  private Connection connectGateway() {
    var address = InetSocketAddress.createUnresolved("gateway", 1);
    SimulatedNetwork gateway = simulation.createNetwork("gateway");
    gateway.listen(
        address,
        Security.PLAIN,
        _ ->
            (_, buffer, offset, _, _) ->
                messages.add(
                    new EndpointsDecoder()
                        .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                        .endpoints()));
    return simulation.createNetwork("b").connect(address, Security.PLAIN, (_, _, _, _, _) -> {});
  }

  private void updateMember(String name, UnaryOperator<Member> update) {
    topology.adoptTopology(
        1, topology.get().updateMember(name, update).withVersion(topology.get().version() + 1));
    simulation.runFor(2 * SECOND_NS);
    publisher.sendChanges(simulation.getTimeNs());
    simulation.runFor(SECOND_NS / 100);
  }

  private static ClusterConfig createFile() {
    var text = new StringBuilder("version = 1\nname = \"test\"\n");
    for (String node :
        List.of(
            "r1 replica", "r2 replica", "r3 replica", "a ingress", "b ingress", "relay relay")) {
      text.append(
          "[[nodes]]\nname = \"%1$s\"\nrole = \"%2$s\"\nhost = \"%1$s\"\nbase_port = 7000\n"
              .formatted((Object[]) node.split(" ")));
    }
    return ClusterConfig.parse(text.toString(), Path.of("cluster.toml"));
  }
}
