package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay sends a session tag only for bytes that have the leader's digest. */
class SessionTagTest {
  private SimulatedTree tree;
  private WorkerContext worker;
  private Spool spool;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.payloadLength = 4000;
    tree.addLiveParticipants(1);
    tree.runBatches(1);
    tree.awaitLive();
    worker = tree.firstWorkerByRelay.get("relay-1").getContext();
    spool = worker.state.spool;
  }

  @Test
  void sendsTagsOnlyToSessionsThatRequestThem() {
    RawParticipant tagged = startRawParticipant(true);
    RawParticipant untagged = startRawParticipant(false);

    tree.runBatches(3);
    tree.awaitLive();

    assertEquals(List.of(1L, 2L, 3L, 4L), tagged.taggedBatchNumbers);
    assertEquals(3, untagged.keyTimesNs.size());
    assertEquals(List.of(), untagged.taggedBatchNumbers);
  }

  @Test
  void sendsNoTagForCiphertextThatWasAlteredBetweenRelays() {
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(5 * MILLISECOND_NS);
    spool.putCiphertext(2, createAlteredCopy(spool.getEntry(2).requireCiphertext(), 0));

    tree.commitBatch(batch);
    tree.simulation.runUntil(
        () -> tree.participants.getFirst().getLastBatchNumber() == 2, 5 * SECOND_NS);

    var errors = tree.simulation.getHandlerErrors();
    assertEquals(
        List.of("the ciphertext of batch 2 was altered"),
        errors.stream().map(Throwable::getMessage).toList());
    errors.clear();
    tree.assertPromisesHold();
  }

  @Test
  void sendsCiphertextAgainThatWasReplacedUnderTheSameId() {
    spool.putCiphertext(2, createAlteredCopy(spool.getEntry(1).requireCiphertext(), 1));
    Ciphertext altered = spool.getEntry(2).requireCiphertext();
    tree.simulation.runUntil(() -> altered.fullDigest().get() != null, SECOND_NS);
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(5 * MILLISECOND_NS);
    assertEquals(altered.id(), spool.getEntry(2).requireCiphertext().id());

    tree.commitBatch(batch);
    tree.simulation.runUntil(
        () -> tree.participants.getFirst().getLastBatchNumber() == 2, SECOND_NS);

    assertEquals(List.of(), tree.simulation.getHandlerErrors());
    tree.assertPromisesHold();
  }

  @Test
  void tagsNoMemoryThatTheSpoolMayHaveReused() {
    var key = SessionTagCipher.deriveKey(new byte[BatchCipher.KEY_LENGTH]);
    SpoolEntry entry = spool.getEntry(1);
    Ciphertext ciphertext = entry.requireCiphertext();
    assertNotNull(new CiphertextTagger(worker.state).computeTag(key, 0, 1, ciphertext));

    spool.discardInto(new Spool(2, Spool.CHUNK_LENGTH, ByteBuffer::allocate, () -> 0));

    assertNull(new CiphertextTagger(worker.state).computeTag(key, 0, 1, ciphertext));
  }

  private static Ciphertext createAlteredCopy(Ciphertext original, int idIncrement) {
    var buffer = new UnsafeBuffer(new byte[original.totalLength()]);
    original.copyTo(buffer, 0);
    buffer.putLong(original.fullLength() / 2, 0);
    return new Ciphertext(
        original.id() + idIncrement, buffer, 0, original.fullLength(), original.totalLength(), 0);
  }

  private RawParticipant startRawParticipant(boolean isTagRequested) {
    var raw =
        new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw-" + isTagRequested));
    raw.isTagRequested = isTagRequested;
    raw.openFeed(tree.cluster.getNode("relay-1").ports().getFirmPort(0));
    return raw;
  }
}
