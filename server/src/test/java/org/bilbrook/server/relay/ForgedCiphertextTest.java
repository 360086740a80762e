package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm that already has a batch's key can give another batch a valid tag. */
class ForgedCiphertextTest {
  private static final long DOWNLINK_DELAY_NS = 50 * MILLISECOND_NS;

  /** A short ciphertext is authenticated by its digest, and a long one by a session tag. */
  @ParameterizedTest
  @ValueSource(ints = {32, 4000})
  void deliversCommittedBatchAfterSubstitutionUnderSameKey(
      int payloadLength, @TempDir Path directory) throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.payloadLength = payloadLength;
    tree.addLiveParticipants(1);
    tree.runBatches(1);
    tree.awaitLive();
    RecordingParticipant participant = tree.participants.getFirst();
    Spool spool = tree.firstWorkerByRelay.get("relay-1").getContext().state.spool;
    List<byte[]> segmentsInFlight = new ArrayList<>();
    tree.simulation.setReplyMutator((bytes, _) -> segmentsInFlight.add(bytes));
    tree.simulation.setDelay("relay-1", participant.host, DOWNLINK_DELAY_NS, 0);
    byte[] batch = tree.proposeBatch();
    tree.commitBatch(batch);
    tree.simulation.runFor(DOWNLINK_DELAY_NS / 2);
    byte[] key = new byte[BatchCipher.KEY_LENGTH];
    spool.getEntry(2).requireKey().getKey(key, 0, key.length);
    byte[] forgedBatch = batch.clone();
    forgedBatch[batch.length - 1] ^= 1;

    int replacementCount =
        replaceBytes(segmentsInFlight, encryptBatch(key, batch), encryptBatch(key, forgedBatch));
    tree.simulation.setDelay("relay-1", participant.host, 50_000, 0);
    tree.simulation.runUntil(
        () -> participant.getLastBatchNumber() == 2 || participant.error != null,
        5 * SimulatedTree.SECOND_NS);

    assertNotEquals(0, replacementCount);
    var errors = tree.simulation.getHandlerErrors();
    assertEquals(
        List.of("the ciphertext of batch 2 was altered"),
        errors.stream().map(Throwable::getMessage).toList());
    errors.clear();
    // The participant has compared each delivery with the log.
    tree.assertPromisesHold();
  }

  private static byte[] encryptBatch(byte[] key, byte[] batch) {
    byte[] ciphertext = new byte[batch.length + BatchCipher.TAG_LENGTH];
    new BatchCipher().encryptBatch(key, batch, batch.length, ciphertext, 0);
    return ciphertext;
  }

  /** Returns the number of occurrences of {@code original} that were replaced. */
  private static int replaceBytes(List<byte[]> segments, byte[] original, byte[] replacement) {
    int length = original.length;
    int replacementCount = 0;
    for (byte[] segment : segments) {
      for (int offset = 0; offset + length <= segment.length; offset++) {
        if (Arrays.equals(segment, offset, offset + length, original, 0, length)) {
          System.arraycopy(replacement, 0, segment, offset, length);
          replacementCount++;
        }
      }
    }
    return replacementCount;
  }
}
