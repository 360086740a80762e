package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.relay.RawParticipant.Link;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The relay's side of a control connection without a session. */
class StandbyConnectionTest {
  private SimulatedTree tree;
  private RawParticipant firm;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(50);
    firm = createFirm();
  }

  @Test
  void getsOnlyStatusesAndTakesNoCapacity() {
    Link standby = openStandby(firm);
    tree.runBatches(50);
    tree.simulation.runFor(800 * MILLISECOND_NS);

    assertEquals(4, standby.serverStatusCount);
    assertEquals(4 * 47, standby.bytes.size());
    assertEquals(0, getParticipantCount());
  }

  @Test
  void carriesSuccessiveSessions() {
    Link control = openStandby(firm);
    for (int count = 0; count < 3; count++) {
      Link data = startSession(control);
      control.subscribe(tree.log.getLastBatchNumber() + 1);
      tree.runBatches(100);
      assertEquals(1, getParticipantCount());

      control.sendStandby(false);
      tree.runBatches(100);
      assertTrue(data.isClosed);
      assertEquals(0, getParticipantCount());
    }

    assertFalse(control.isClosed);
    assertEquals(300, firm.plaintexts.size(), 3);
  }

  @Test
  void ticketOfEndedSessionIsVoid() {
    Link control = openStandby(firm).startSession().sendStandby(false);
    tree.runBatches(10);

    Link data = firm.connect(control.dataPort).attach(control.ticket);
    tree.runBatches(10);

    assertTrue(data.isClosed);
    assertFalse(control.isClosed);
  }

  @Test
  void rejectsSubscriptionWithoutSession() {
    Link standby = openStandby(firm).subscribe(1);
    tree.runBatches(10);

    assertEquals(List.of(Status.MALFORMED), standby.statuses);
  }

  @Test
  void closesStandbyWithoutKeepalive() {
    Link silent = openStandby(firm);
    Link alive = openStandby(firm);
    for (int count = 0; count < 6; count++) {
      alive.sendStandby(false);
      tree.simulation.runFor(SECOND_NS);
    }

    assertTrue(silent.isClosed);
    assertFalse(alive.isClosed);
  }

  @Test
  void limitsStandbysOfOneFirm() {
    for (int count = 0; count < tree.settings.maxConnectionsPerFirm(); count++) {
      assertEquals(List.of(), openStandby(firm).statuses);
    }

    assertEquals(List.of(Status.TOO_MANY_CONNECTIONS), openStandby(firm).statuses);
  }

  @Test
  void requestsReturnsAtLimitedRate() {
    Link other = openStandby(firm).sendStandby(false);
    List<Link> standbys = Stream.generate(() -> openStandby(createFirm())).limit(100).toList();
    standbys.forEach(link -> link.sendStandby(true));

    tree.simulation.runFor(250 * MILLISECOND_NS);
    int requestCount = standbys.stream().mapToInt(link -> link.returnRequestCount).sum();
    assertTrue(requestCount <= 51, "requestCount " + requestCount);

    tree.simulation.runFor(1500 * MILLISECOND_NS);
    standbys.forEach(link -> assertEquals(1, link.returnRequestCount));
    assertEquals(0, other.returnRequestCount);
  }

  private RawParticipant createFirm() {
    return new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw"));
  }

  private Link openStandby(RawParticipant participant) {
    int port = tree.cluster.getNode("relay-1").ports().getFirmPort(0);
    Link link = participant.connect(port).logOnAsStandby();
    tree.simulation.runFor(2 * MILLISECOND_NS);
    return link;
  }

  private Link startSession(Link control) {
    control.dataPort = 0;
    control.startSession();
    tree.simulation.runFor(2 * MILLISECOND_NS);
    assertNotEquals(0, control.dataPort);
    Link data = firm.connect(control.dataPort).attach(control.ticket);
    data.control = control;
    return data;
  }

  private int getParticipantCount() {
    return tree.firstWorkerByRelay.get("relay-1").getStatus().participantCount();
  }
}
