package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.junit.jupiter.api.Test;

class SessionViewTest {
  private final TreeKeyEncoder key = new FeedCodec().startMessage(new TreeKeyEncoder());
  private final ResultList records = new ResultList();
  private final byte[] block = encryptBlock();

  @Test
  void attachesPrivateResultOnlyForRecipientAndPublisher() {
    assertEquals(records.getLength(), countAttachedBytes("acme", 0, block));
    assertEquals(records.getLength(), countAttachedBytes("engine", 9, block));
    assertEquals(0, countAttachedBytes("acme2", 0, block));
  }

  /** The relay tree's stripes travel on plain TCP. */
  @Test
  void sendsNoKeyIfAnyByteOfResultsIsAltered() {
    for (int index = createEntry(block).requireKey().fullLength(); index < block.length; index++) {
      byte[] altered = block.clone();
      altered[index] ^= 1;

      assertEquals(-1, countAttachedBytes("acme", 0, altered), "index " + index);
      assertFalse(new BlockDecryptor().isAuthentic(createEntry(altered)), "index " + index);
    }
  }

  /** Returns -1 if a session with no topic would not be sent the batch. */
  private int countAttachedBytes(String firm, int gatewayId, byte[] content) {
    var view =
        new SessionView(
            new ResultCache(new Random(1)),
            new Spool(1, 0, ByteBuffer::allocate, () -> 0),
            new Firm(0, firm, "", Set.of(FirmRole.RESULTS), List.of(gatewayId)));
    view.selectTopics(ResultList.NO_RECORDS);
    if (view.selectEntry(createEntry(content)) == null) {
      return -1;
    }
    KeyEncoder message = new FeedCodec().startMessage(new KeyEncoder());
    view.appendResults(message);
    return message.encodedLength() - KeyEncoder.BLOCK_LENGTH;
  }

  private SpoolEntry createEntry(byte[] content) {
    TreeKeyDecoder decoder =
        new FeedCodec().readMessage(new TreeKeyDecoder(), key.buffer(), 0, key.limit());
    return new SpoolEntry(
        1,
        SpoolEntry.copyKey(decoder),
        new Ciphertext(0, new UnsafeBuffer(content), 0, decoder.fullLength(), content.length, 0));
  }

  private byte[] encryptBlock() {
    var buffer = new ExpandableArrayBuffer();
    int bodyLength =
        ResultLabel.forRecipient("acme").writeBody(buffer, new UnsafeBuffer(new byte[4]), 0, 4);
    records.startRecord(1, 1, 0, 9, ResultBody.RECIPIENT_FLAG, bodyLength);
    records.appendBytes(buffer, 0, bodyLength + ResultList.SALT_LENGTH);
    var writer = new BatchWriter();
    writer.setStreams(
        buffer,
        0,
        StreamSection.writePrivateEntry(buffer, 0, new byte[StreamSection.COMMITMENT_LENGTH]));
    writer.startBatch(buffer, 0, 1, 1, 0, new byte[0], 0, 0, 0, 1).addRecordHeader(9, 0, 0, 0);
    buffer.putBytes(writer.getLength(), records.getRecords(), 0, records.getLength());
    var encryptor = new BatchEncryptor(new Random(1));
    int length = encryptor.encryptBatch(buffer, writer.getLength(), records.getLength(), key);
    encryptor.writeDigests(key);
    return Arrays.copyOf(encryptor.getCiphertexts().byteArray(), length);
  }
}
