package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.relay.RawParticipant.Link;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay names the cause when it refuses a message. */
class MalformedFeedMessageTest {
  private SimulatedTree tree;
  private RawParticipant participant;
  private int port;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    participant = new RawParticipant(tree, tree.simulation.createAnonymousNetwork("firm"));
    port = tree.cluster.getRelayEndpoints(0).getFirst().port();
  }

  @Test
  void rejectsMalformedMessagesAfterLogon() {
    List<Consumer<Link>> requests =
        List.of(
            link -> link.requestFetch(1),
            link -> link.subscribe(0),
            link -> link.locateSequence(-1),
            link -> sendBytes(link, new byte[3]),
            link -> sendBytes(link, new byte[1025]));
    for (Consumer<Link> request : requests) {
      Link link = participant.connect(port).logOn();

      request.accept(link);

      assertRejected(Status.MALFORMED, link);
    }
  }

  @Test
  void rejectsOversizedLogon() {
    Link link = participant.connect(port);

    sendBytes(link, new byte[1025]);

    assertRejected(Status.MALFORMED, link);
  }

  @Test
  void namesBothVersions() {
    Link link = participant.connect(port);

    sendBytes(link, new byte[] {0, 0, 1, 0, 3, 0, 99, 0});

    assertRejected(Status.UNSUPPORTED_VERSION, link);
    String reply = link.bytes.toString(StandardCharsets.UTF_8);
    assertTrue(
        reply.endsWith(
            "version " + MessageSchema.FEED.version() + ", but the client uses version 99"),
        reply);
  }

  private static void sendBytes(Link link, byte[] message) {
    link.connection.send(new UnsafeBuffer(message), 0, message.length);
  }

  private void assertRejected(Status expectedStatus, Link link) {
    tree.simulation.runUntil(() -> link.isClosed, SECOND_NS);
    assertEquals(List.of(expectedStatus), link.statuses);
  }
}
