package org.bilbrook.client.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonDecoder;
import org.bilbrook.protocol.sbe.feed.SealedDecoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The test vectors in docs/reference/feed-protocol.md decode to the values that the page states.
 */
class FeedVectorTest {
  private static final byte[] SECRET = HexFormat.of().parseHex("101112131415161718191a1b1c1d1e1f");

  private final FeedCodec codec = new FeedCodec();

  @Test
  void decodesLogon() throws IOException {
    LogonDecoder logon = readMessage("Logon", new LogonDecoder());

    assertEquals(List.of("acme", "t0"), List.of(logon.firm(), logon.token()));
  }

  /** The JDK refuses to compute a session tag twice in a row. */
  @Test
  void rejectsAFurtherKeyOfAPendingBatch() throws IOException {
    var pending = new PendingBatches(new BatchDecryptor());
    pending.setSecret(SECRET);
    long id = readMessage("Ciphertext", new CiphertextDecoder()).batchNumber();
    pending.addCiphertext(id, codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());

    assertThrows(
        FormatException.class,
        () -> {
          for (String keyName : List.of("TaggedKey", "Key", "TaggedKey")) {
            pending.addKey(readMessage(keyName, new KeyDecoder()));
            assertNotNull(pending.findCompleteBatch(id));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"Key", "TaggedKey"})
  void decryptsBatchUnlessAltered(String keyName) throws IOException {
    var decryptor = new BatchDecryptor();
    var pending = new PendingBatches(decryptor);
    pending.setSecret(SECRET);
    pending.addKey(readMessage(keyName, new KeyDecoder()));
    long id = readMessage("Ciphertext", new CiphertextDecoder()).batchNumber();
    int length = codec.getBodyLength();
    pending.addCiphertext(id, codec.getMessage(), codec.getBodyOffset(), length);
    PendingBatch key = pending.findCompleteBatch(id);
    assertNotNull(key);

    BatchView batch = pending.decryptBatch(key);

    assertEquals(readVector("Batch"), new UnsafeBuffer(batch.getBuffer(), 0, batch.getLength()));
    assertEquals(
        List.of(batch.computeHash(), 5L, 2000L, 30, 4, true),
        List.of(
            key.hash, id, key.releaseTimeNs, key.pathCompensationNs, key.clockBoundNs, key.isLate));
    assertEquals(
        List.of(102L, 1005L, 9, "hiok"),
        List.of(
            batch.getNextSequence(),
            batch.getCorrectedTimeNs(0),
            batch.getGatewayId(1),
            batch.getBuffer().getStringWithoutLengthAscii(batch.getFirstPayloadOffset(), 4)));
    // Another participant knows the key, and can give another batch a valid tag.
    var substitute = new UnsafeBuffer(new byte[length]);
    new BatchCipher()
        .encryptBatch(
            key.key, new byte[batch.getLength()], batch.getLength(), substitute.byteArray(), 0);
    pending.addCiphertext(id, substitute, 0, length);
    assertNull(pending.findCompleteBatch(id));
  }

  @Test
  void encodesPackedBatch() throws IOException {
    UnsafeBuffer expected = readVector("PackedBatch");
    var buffer = new UnsafeBuffer(new byte[expected.capacity()]);
    var payloads = new UnsafeBuffer("hiaxyzok".getBytes(StandardCharsets.US_ASCII));

    var writer = new BatchWriter(0).startBatch(buffer, 0, 5, 100, 3, new byte[0], 1000, 42, 3, 1);
    BatchWriter.writeHistoryFields(buffer, 0, 6, 11);
    writer.addRecord(7, 1005, 40_000, payloads, 0, 2);
    writer.addRecord(8, 998, 25_000, payloads, 2, 1);
    writer.addRecord(7, 1030, 40_000, payloads, 3, 3);
    writer.addRecord(9, 1000, 0, payloads, 6, 2);

    assertEquals(expected, buffer);
  }

  @Test
  void sealsAndUnsealsKey() throws IOException {

    readMessage("Key", new KeyDecoder());
    var key = new UnsafeBuffer(codec.getMessage());
    readMessage("Sealed", new SealedDecoder());
    var sealed = new UnsafeBuffer(codec.getMessage());
    var seal = new MessageSeal();

    assertEquals(sealed, seal.sealMessage(SECRET, key, key.capacity()));
    assertEquals(key, seal.unsealMessage(SECRET, sealed, 0, sealed.capacity()));
  }

  private <T extends MessageDecoderFlyweight> T readMessage(String name, T decoder)
      throws IOException {
    UnsafeBuffer bytes = readVector(name);
    assertEquals(bytes.capacity() - Integer.BYTES, bytes.getInt(0));
    return codec.readMessage(decoder, bytes, Integer.BYTES, bytes.getInt(0));
  }

  private static UnsafeBuffer readVector(String name) throws IOException {
    String page = Files.readString(Path.of("../docs/reference/feed-protocol.md"));
    Matcher matcher = Pattern.compile("```hex " + name + "\n([^`]*)").matcher(page);
    assertTrue(matcher.find());
    return new UnsafeBuffer(HexFormat.of().parseHex(matcher.group(1).replaceAll("\\s", "")));
  }

  @Test
  void mergesAttachedRecordIntoLabelledBatch() throws IOException {
    DirectBuffer encoded = readVector("LabelledBatch");
    BatchView batch = new BatchView().wrap(encoded, 0, encoded.capacity());
    DirectBuffer attached = readVector("AttachedRecord");
    var results = new ResultList();
    new StreamSection().mergeResults(batch, attached, results);

    List<String> descriptions = new ArrayList<>();
    for (ResultCursor it = new ResultCursor().wrap(results.getRecords()); it.next(); ) {
      descriptions.add(
          "%d %s %s %d %d %b %s"
              .formatted(
                  it.getSequence(),
                  it.getTopic(),
                  it.getRecipient(),
                  it.getStreamSequence(),
                  it.getPreviousSequence(),
                  it.isSnapshotEnd(),
                  new String(it.copyPayload(), UTF_8)));
    }

    assertEquals(
        List.of("100 Q48 null 7 95 true ok", "101 null acme 3 90 false fill"), descriptions);
  }

  @Test
  void rejectsAttachedRecordAfterGapOrWithoutCommitment() throws IOException {
    DirectBuffer encoded = readVector("LabelledBatch");
    BatchView batch = new BatchView().wrap(encoded, 0, encoded.capacity());
    var attached = new UnsafeBuffer(readVector("AttachedRecord"));
    var decryptor = new BatchDecryptor();

    assertNull(new ResultStreams("acme", null, decryptor).advanceStreams(batch, attached, 91));
    assertEquals(
        FeedException.Reason.MISSING_RESULT,
        new ResultStreams("acme", null, decryptor).advanceStreams(batch, attached, 90).getReason());
    attached.putByte(attached.capacity() - ResultList.SALT_LENGTH - 1, (byte) 0);
    assertEquals(
        FeedException.Reason.HISTORY_CHANGED,
        new ResultStreams("acme", null, decryptor).advanceStreams(batch, attached, 91).getReason());
  }
}
