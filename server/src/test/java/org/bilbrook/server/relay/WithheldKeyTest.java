package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The path of a data connection passes some messages, but no fresh key or heartbeat. */
class WithheldKeyTest {
  enum Fault {
    NONE,
    DROP_SEALED,
    REPEAT_HEARTBEAT,
    HOLD_MESSAGES
  }

  private SimulatedTree tree;
  private RecordingParticipant participant;
  private Fault fault = Fault.NONE;
  private int faultyConnectionCount = 1;

  @BeforeEach
  void startFeed(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("participant");
    var settings = ParticipantSettings.createDefault().withConnectTimeout(Duration.ofSeconds(3));
    participant =
        new RecordingParticipant(
            tree, network, new FaultyNetwork(network), tree.addFirm(), settings);
    tree.simulation.runFor(SECOND_NS);
  }

  @ParameterizedTest
  @CsvSource({"DROP_SEALED, 32", "DROP_SEALED, 10000", "REPEAT_HEARTBEAT, 32", "HOLD_MESSAGES, 32"})
  void reconnects(Fault injectedFault, int payloadLength) {
    fault = injectedFault;
    tree.simulation.runFor(injectedFault == Fault.HOLD_MESSAGES ? SECOND_NS / 2 : 0);

    runMarket(payloadLength, 30);

    assertNull(participant.error);
    assertEquals(30, participant.getLastBatchNumber());
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 10_000})
  void timesOutIfEveryConnectionLacksKeys(int payloadLength) {
    fault = Fault.DROP_SEALED;
    faultyConnectionCount = Integer.MAX_VALUE;

    runMarket(payloadLength, 80);

    assertEquals(FeedException.Reason.TIMEOUT, participant.error.getReason());
  }

  private void runMarket(int payloadLength, int batchCount) {
    tree.payloadLength = payloadLength;
    for (int index = 0; index < batchCount; index++) {
      tree.runBatches(1);
      tree.simulation.runFor(100 * MILLISECOND_NS);
    }
  }

  private final class FaultyNetwork extends ForwardingNetwork {
    private int dataConnectionCount;

    FaultyNetwork(Network network) {
      super(network);
    }

    @Override
    public Connection connect(
        InetSocketAddress address, Security security, ConnectionHandler handler) {
      boolean isFaulty =
          security.equals(Security.PLAIN) && dataConnectionCount++ < faultyConnectionCount;
      return super.connect(address, security, isFaulty ? new FaultyPath(handler) : handler);
    }
  }

  private final class FaultyPath implements ConnectionHandler {
    private final ConnectionHandler handler;
    private final ArrayDeque<DirectBuffer> heldMessages = new ArrayDeque<>();
    private DirectBuffer lastHeartbeat;
    private int messageCount;

    FaultyPath(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long timeNs) {
      var message = new UnsafeBuffer(new byte[length]);
      message.putBytes(0, buffer, offset, length);
      DirectBuffer forwarded =
          switch (fault) {
            case NONE -> {
              lastHeartbeat = message;
              yield message;
            }
            case DROP_SEALED ->
                new FeedCodec().readHeader(message, 0, length) == CiphertextDecoder.TEMPLATE_ID
                    ? message
                    : null;
            case REPEAT_HEARTBEAT -> lastHeartbeat;
            case HOLD_MESSAGES -> {
              heldMessages.addLast(message);
              yield messageCount++ % 10 == 0 ? heldMessages.removeFirst() : null;
            }
          };
      if (forwarded != null) {
        handler.onMessage(source, forwarded, 0, forwarded.capacity(), timeNs);
      }
    }
  }
}
