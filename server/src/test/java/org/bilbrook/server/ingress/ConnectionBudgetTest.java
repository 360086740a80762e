package org.bilbrook.server.ingress;

import static org.bilbrook.server.node.limits.ConnectionBudget.CONNECTIONS_PER_SECOND;
import static org.bilbrook.server.node.limits.ConnectionBudget.MAX_BURST_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int FLOOD_COUNT = 10_000;
  private static final InetSocketAddress ADDRESS = parseAddress("192.0.2.1");

  private final ConnectionBudget budget = new ConnectionBudget();

  @Test
  void limitsFloodAndSparesOtherAddress() {
    assertEquals(MAX_BURST_COUNT, countAdmitted(ADDRESS, 0));
    assertEquals(CONNECTIONS_PER_SECOND, countAdmitted(ADDRESS, SECOND_NS + 1));
    assertEquals(MAX_BURST_COUNT, countAdmitted(parseAddress("192.0.2.2"), SECOND_NS));
  }

  @Test
  void countsIpv6PrefixAsOneAddress() {
    assertEquals(MAX_BURST_COUNT, countAdmitted(parseAddress("2001:db8::1"), 0));
    assertEquals(0, countAdmitted(parseAddress("2001:db8::2"), 0));
    assertEquals(MAX_BURST_COUNT, countAdmitted(parseAddress("2001:db8:0:1::1"), 0));
  }

  @Test
  void admitsFirmThatAbandonsOneConnectionForEachLogon() {
    for (int index = 0; index < FLOOD_COUNT; index++) {
      assertTrue(budget.admitConnection(ADDRESS, 0));
      assertTrue(budget.admitConnection(ADDRESS, 0));
      budget.recordLogon(ADDRESS, "firm", 0);
    }

    assertEquals(MAX_BURST_COUNT, countAdmitted(ADDRESS, 0));
  }

  @Test
  void admitsRetriesWhileIngressIsUnavailable() {
    for (int index = 0; index < FLOOD_COUNT; index++) {
      assertTrue(budget.admitConnection(ADDRESS, 0));
      budget.refundConnection(ADDRESS, 0);
    }
  }

  @Test
  void floodLocksOutNoOtherFirmOfSameAddress() {
    budget.recordLogon(ADDRESS, "first", 0);
    budget.recordLogon(ADDRESS, "second", 0);

    assertEquals(FLOOD_COUNT, countAdmitted(ADDRESS, 0));
  }

  @Test
  void workerResetsConnectionsOfFloodingHostAndAcceptsAnotherLogon() {
    var fixture = new OrderEntryFixture(1);
    fixture.startTrading(1, 100);
    var flood =
        IntStream.range(0, MAX_BURST_COUNT + 100).mapToObj(_ -> new RawGateway(fixture)).toList();
    fixture.runMilliseconds(10);

    assertEquals(100, flood.stream().filter(it -> it.connection.isClosed()).count());
    assertTrue(fixture.logOn(1).isLoggedOn());
  }

  private static InetSocketAddress parseAddress(String literal) {
    return new InetSocketAddress(InetAddress.ofLiteral(literal), 0);
  }

  private long countAdmitted(InetSocketAddress address, long nowNs) {
    return IntStream.range(0, FLOOD_COUNT)
        .filter(_ -> budget.admitConnection(address, nowNs))
        .count();
  }
}
