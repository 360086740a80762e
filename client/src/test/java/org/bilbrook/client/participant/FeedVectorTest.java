package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonDecoder;
import org.bilbrook.protocol.sbe.feed.SealRequestDecoder;
import org.bilbrook.protocol.sbe.feed.SealedKeyDecoder;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.KeySeal;
import org.junit.jupiter.api.Test;

/** The test vectors in docs/protocol-feed.md decode to the values that the page states. */
class FeedVectorTest {
  private final FeedCodec codec = new FeedCodec();

  @Test
  void decodesLogon() throws IOException {
    LogonDecoder logon = readMessage("Logon", new LogonDecoder());

    assertEquals(List.of("acme", "t0"), List.of(logon.firm(), logon.token()));
  }

  @Test
  void decryptsBatchUnlessAltered() throws IOException {
    var key = new ReceivedKey();
    key.copyFrom(readMessage("Key", new KeyDecoder()));
    long id = readMessage("Ciphertext", new CiphertextDecoder()).ciphertextId();
    var ciphertext = new SharedBuffer();
    int length = codec.getBodyLength();
    ciphertext.copyFrom(id, codec.getMessage(), codec.getBodyOffset(), length);
    var decryptor = new BatchDecryptor();

    BatchView batch = decryptor.decryptBatch(key, ciphertext);

    assertEquals(readVector("Batch"), new UnsafeBuffer(batch.getBuffer(), 0, batch.getLength()));
    assertEquals(
        List.of(id, 5L, 2000L, 30, 4, true),
        List.of(
            key.ciphertextId,
            key.batchNumber,
            key.releaseTimeNs,
            key.pathCompensationNs,
            key.clockBoundNs,
            key.isLate));
    assertEquals(
        List.of(102L, 1005L, 9, "hiok"),
        List.of(
            batch.getNextSequence(),
            batch.getCorrectedTimeNs(0),
            batch.getGatewayId(1),
            batch.getBuffer().getStringWithoutLengthAscii(batch.getFirstPayloadOffset(), 4)));
    ciphertext.getBytes()[0] ^= 1;
    ciphertext.copyFrom(id, ciphertext.getBuffer(), 0, length);
    assertNull(decryptor.decryptBatch(key, ciphertext));
  }

  @Test
  void sealsAndUnsealsKey() throws IOException {
    var secret = new byte[SealRequestDecoder.secretLength()];
    readMessage("SealRequest", new SealRequestDecoder()).getSecret(secret, 0, secret.length);
    readMessage("Key", new KeyDecoder());
    var key = new UnsafeBuffer(codec.getMessage());
    readMessage("SealedKey", new SealedKeyDecoder());
    var sealed = new UnsafeBuffer(codec.getMessage());
    var seal = new KeySeal();

    assertEquals(sealed, seal.sealKey(secret, 3, key, key.capacity()));
    assertEquals(key, seal.unsealKey(secret, sealed, 0, sealed.capacity()));
  }

  private <T extends MessageDecoderFlyweight> T readMessage(String name, T decoder)
      throws IOException {
    UnsafeBuffer bytes = readVector(name);
    assertEquals(bytes.capacity() - Integer.BYTES, bytes.getInt(0));
    return codec.readMessage(decoder, bytes, Integer.BYTES, bytes.getInt(0));
  }

  private static UnsafeBuffer readVector(String name) throws IOException {
    String page = Files.readString(Path.of("../docs/protocol-feed.md"));
    Matcher matcher = Pattern.compile("```hex " + name + "\n([^`]*)").matcher(page);
    assertTrue(matcher.find());
    return new UnsafeBuffer(HexFormat.of().parseHex(matcher.group(1).replaceAll("\\s", "")));
  }
}
