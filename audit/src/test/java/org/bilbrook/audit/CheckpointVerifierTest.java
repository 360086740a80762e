package org.bilbrook.audit;

import static org.bilbrook.audit.TestHistory.CERTIFICATES;
import static org.bilbrook.protocol.RecordingFormat.ATTACHMENT_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.FILE_HEADER_LENGTH;
import static org.bilbrook.protocol.RecordingFormat.MODEL_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.MODEL_POSITION_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.RECORD_HEADER_LENGTH;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.audit.CheckpointVerifier.Result;
import org.bilbrook.client.recording.FeedRecordingWriter;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.transport.TestCertificates;
import org.bilbrook.transport.TlsMaterial;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each edit recomputes the file's checksums. Batches 1, 11 and 21 carry models. */
class CheckpointVerifierTest {
  private static final TlsMaterial REPLICA = CERTIFICATES.createMaterial("replica-1");

  private final TestHistory history = new TestHistory();
  private Path file;

  @BeforeEach
  void resolveFile(@TempDir Path directory) {
    file = directory.resolve("feed.recording");
  }

  @Test
  void acceptsSignedBatchesAndCountsTheUnsigned() throws Exception {
    writeRecording(15, 25, signBatches(15, 17, 11), signBatches(18, 23, 0));

    assertEquals(
        new Result(
            Optional.of(CERTIFICATES.getCaCertificate()),
            false,
            2,
            0,
            2,
            Set.of("replica-1"),
            Set.of("replica-1"),
            Map.of(1L, 15L),
            Optional.empty()),
        verifyFile());
    assertEquals(11, OrderVerifier.verifyHistory(file, 4, 1).batchCount());
  }

  @Test
  void findsAnEditedPayloadInTheLastBatch() throws Exception {
    Checkpoint checkpoint = signBatches(1, 3, 0);
    history.editBatch(3, buffer -> buffer.putByte(buffer.capacity() - 9, (byte) 1));
    writeRecording(1, 3, checkpoint);

    assertEquals(Optional.empty(), OrderVerifier.verifyHistory(file, 1).difference());
    assertEdit("the checkpoint of batches 1 to 3 signs other bytes");
  }

  @Test
  void findsAnEditedModelOfAnEarlierBatch() throws Exception {
    writeRecording(15, 16, signBatches(15, 16, 11));
    editRecord(1, record -> record.putInt(record.capacity() - 4, 1_000_000));

    assertEdit("signs other bytes");
  }

  @Test
  void findsACheckpointOfAnotherModel() throws Exception {
    writeRecording(15, 16, signBatches(15, 16, 1));
    byte[] model = history.getModel(1).encode();
    editRecord(1, record -> record.putBytes(record.capacity() - model.length, model));

    assertEdit("signs model 1, expected 11");
  }

  @Test
  void findsARecordThatNamesAnotherModel() throws Exception {
    writeRecording(9, 12, signBatches(9, 12, 1));
    long firstPosition = findRecordPositions(Files.readAllBytes(file)).get(1);
    editRecord(4, record -> record.putLong(MODEL_POSITION_OFFSET, firstPosition));

    assertEdit("the record of batch 12 has a forged header");
  }

  @Test
  void findsAMarkerThatOccursInABatch() throws Exception {
    writeRecording(1, 2, signBatches(1, 2, 0));
    var content = new UnsafeBuffer(Files.readAllBytes(file));
    long marker = history.getBatch(2).getTieSeed();
    findRecordPositions(content.byteArray()).forEach(position -> content.putLong(position, marker));
    content.putLong(FILE_HEADER_LENGTH - Long.BYTES, marker);
    Files.write(file, content.byteArray());

    assertEdit("the record of batch 2 has a forged header");
  }

  @Test
  void findsMissingBatchesAndAMissingCheckpoint() throws Exception {
    writeRecording(11, 12, signBatches(11, 13, 0));
    assertEdit("batch 13 is missing");

    writeRecording(11, 13, signBatches(11, 11, 0), signBatches(13, 13, 0));
    assertEdit("the checkpoint of batches 13 to 13 does not belong");
  }

  @Test
  void findsAFullFeedThatIsDescribedAsTheOrderingFeed() throws Exception {
    writeRecording(1, 2, signBatches(1, 2, 0));
    editRecord(0, record -> record.putByte(RECORD_HEADER_LENGTH, (byte) 1));

    assertEdit("does not belong");
  }

  @Test
  void findsASignerOfAnotherAuthority() throws Exception {
    writeRecording(1, 2, signBatches(1, 2, 0, new TestCertificates().createMaterial("replica-1")));

    assertEdit("is not signed under CN=test-ca");
  }

  @Test
  void prefersTheGivenAuthorityToThatOfTheFile() throws Exception {
    writeRecording(1, 2, signBatches(1, 2, 0));

    assertEquals(Optional.empty(), CheckpointVerifier.verifyRecording(file, null).edit());
    assertTrue(
        CheckpointVerifier.verifyRecording(file, new TestCertificates().getCaCertificate())
            .edit()
            .isPresent());
  }

  @Test
  void findsARangeThatWasNotSigned() throws Exception {
    writeRecording(1, 2, signBatches(1, 2, 0));
    editRecord(3, record -> record.putLong(RECORD_HEADER_LENGTH + Long.BYTES, 1));

    assertEdit("the checkpoint of batches 1 to 1 is not signed");
  }

  @Test
  void verifiesMutatedCheckpoint() throws Exception {
    fuzzParser(
        signBatches(1, 1, 0).encode().byteArray(),
        bytes ->
            new Checkpoint(new UnsafeBuffer(bytes), 0, bytes.length)
                .isSignedUnder(CERTIFICATES.getCaCertificate()),
        FormatException.class);
  }

  private Checkpoint signBatches(int first, int last, int modelVersion)
      throws GeneralSecurityException {
    return signBatches(first, last, modelVersion, REPLICA);
  }

  private Checkpoint signBatches(int first, int last, int modelVersion, TlsMaterial signer)
      throws GeneralSecurityException {
    MessageDigest digest = Checkpoint.createDigest();
    if (modelVersion > 0) {
      digest.update(Checkpoint.createDigest().digest(history.getModel(modelVersion).encode()));
    }
    for (int number = first; number <= last; number++) {
      digest.update(Checkpoint.digestBatch(history.getBatch(number)));
    }
    return Checkpoint.signDigest(
        new CheckpointRequest(first, last, modelVersion, false),
        digest.digest(),
        signer.getPrivateKey(),
        signer.getCertificate());
  }

  private void writeRecording(int first, int last, Checkpoint... checkpoints) throws IOException {
    Files.deleteIfExists(file);
    try (var writer = new FeedRecordingWriter(file)) {
      writer.appendDescription(false, CERTIFICATES.getCaCertificate());
      for (int number = first; number <= last; number++) {
        writer.appendBatch(
            history.getBatch(number), history.getModel(number), ResultList.NO_RECORDS);
      }
      for (Checkpoint checkpoint : checkpoints) {
        writer.appendCheckpoint(checkpoint);
      }
    }
  }

  /** Record 0 is the description. */
  private void editRecord(int index, Consumer<UnsafeBuffer> edit) throws IOException {
    byte[] content = Files.readAllBytes(file);
    List<Integer> positions = findRecordPositions(content);
    positions.add(content.length);
    int position = positions.get(index);
    var record = new UnsafeBuffer(content, position, positions.get(index + 1) - position);
    edit.accept(record);
    var checksum = new CRC32();
    checksum.update(
        content, position + BATCH_LENGTH_OFFSET, record.capacity() - BATCH_LENGTH_OFFSET);
    record.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
    Files.write(file, content);
  }

  private static List<Integer> findRecordPositions(byte[] content) {
    var buffer = new UnsafeBuffer(content);
    List<Integer> positions = new ArrayList<>();
    for (int position = FILE_HEADER_LENGTH; position < content.length; ) {
      positions.add(position);
      position +=
          RECORD_HEADER_LENGTH
              + buffer.getInt(position + BATCH_LENGTH_OFFSET)
              + buffer.getInt(position + MODEL_LENGTH_OFFSET)
              + buffer.getInt(position + ATTACHMENT_LENGTH_OFFSET);
    }
    return positions;
  }

  private void assertEdit(String expectedText) throws IOException {
    String edit = verifyFile().edit().orElse("no edit");
    assertTrue(edit.contains(expectedText), edit);
  }

  private Result verifyFile() throws IOException {
    return CheckpointVerifier.verifyRecording(file, CERTIFICATES.getCaCertificate());
  }
}
