package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A participant's data connection has no TLS, so any bytes can reach its parsers. */
class CorruptCiphertextTest {
  private static final int BATCH_COUNT = 1000;

  @TempDir Path directory;

  @Test
  void fetchesBatchAgainThatIsCorruptInTheSpool() throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.addLiveParticipants(1);
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(SimulatedTree.MILLISECOND_NS);
    Spool spool = tree.firstWorkerByRelay.get("relay-1").getContext().state.spool;
    Ciphertext ciphertext = spool.getEntry(1).requireCiphertext();

    new UnsafeBuffer(ciphertext.buffer()).putLong(ciphertext.offset(), 0);
    tree.commitBatch(batch);

    tree.simulation.runUntil(
        () -> tree.participants.getFirst().getLastBatchNumber() == 1, SimulatedTree.SECOND_NS);
  }

  @Test
  void isNotLiveWhileBatchesAreWithheldAndHeartbeatsPass() throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(10);
    tree.simulation.runFor(SimulatedTree.SECOND_NS);
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("participant");
    var filter = new BatchFilter(network);
    var participant =
        new RecordingParticipant(
            tree,
            network,
            filter,
            tree.addFirm(),
            ParticipantSettings.createDefault().withStartSequence(1));
    tree.participants.add(participant);

    for (int step = 0; step < 50; step++) {
      tree.simulation.runFor(10 * SimulatedTree.MILLISECOND_NS);
      assertNotEquals(FeedState.LIVE, participant.client.getState());
    }
    assertEquals(5, participant.getLastBatchNumber());

    tree.assertPromisesHold();
    assertEquals(10, participant.deliveries.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deliversExactFeedWhileDataConnectionsAreCorrupted(long seed) throws IOException {
    var tree = new SimulatedTree(seed, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.addLiveParticipants(8);
    int dataPort = tree.cluster.getNode("relay-1").ports().getFirmDataPort(0);
    Random random = tree.simulation.getRandom();

    tree.simulation.setReplyMutator(
        (bytes, port) -> {
          if (port == dataPort && random.nextInt(20) == 0) {
            // Half of the mutations hit the length prefix, the header or the ciphertext identifier.
            int limit = random.nextBoolean() ? Math.min(20, bytes.length) : bytes.length;
            bytes[random.nextInt(limit)] = (byte) random.nextInt();
          }
        });
    tree.runBatches(BATCH_COUNT);
    tree.simulation.setReplyMutator((_, _) -> {});
    tree.awaitLive();

    var errors = tree.simulation.getHandlerErrors();
    assertTrue(!errors.isEmpty(), "no mutation was rejected");
    errors.forEach(error -> assertInstanceOf(FormatException.class, error));
    errors.clear();
    tree.assertPromisesHold();
    tree.participants.forEach(it -> assertEquals(BATCH_COUNT, it.deliveries.size()));
  }

  /** Removes the ciphertexts and keys after batch 5 from the first data connection. */
  private static final class BatchFilter extends ForwardingNetwork {
    private final FeedCodec codec = new FeedCodec();
    private boolean hasDataConnection;
    private boolean isKeyRemoved;

    BatchFilter(Network network) {
      super(network);
    }

    @Override
    public Connection connect(
        InetSocketAddress address, Security security, ConnectionHandler handler) {
      if (hasDataConnection || !security.equals(Security.PLAIN)) {
        return super.connect(address, security, handler);
      }
      hasDataConnection = true;
      return super.connect(
          address,
          security,
          (source, buffer, offset, length, timeNs) -> {
            boolean isCiphertextRemoved =
                codec.readHeader(buffer, offset, length) == CiphertextDecoder.TEMPLATE_ID
                    && codec.wrapDecoder(new CiphertextDecoder()).batchNumber() > 5;
            if (!isCiphertextRemoved && !isKeyRemoved) {
              handler.onMessage(source, buffer, offset, length, timeNs);
            }
            isKeyRemoved = isCiphertextRemoved;
          });
    }
  }
}
