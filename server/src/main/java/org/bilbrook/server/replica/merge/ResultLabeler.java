package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamKey;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.server.replica.state.StreamTable;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a batch's results within their streams, and divides them into the batch's Streams section
 * and the private records beside the batch. It lives for one leadership.
 */
public final class ResultLabeler {
  private static final int SALTS_PER_DRAW = 256;

  private final StreamTable streams;
  private final Function<String, @Nullable String> firmLookup;

  /** Encoded names. A firm keeps its name and its gateways. */
  private final Map<StreamKey, DirectBuffer> firmsByRecipient = new HashMap<>();

  private final StreamKey recipientKey = new StreamKey();
  private final UnsafeBuffer firmName = new UnsafeBuffer();

  private final RandomGenerator random;
  private final BatchCipher cipher = new BatchCipher();
  private final ResultBody body = new ResultBody();
  private final ResultList privateResults = new ResultList();
  private final ExpandableArrayBuffer section = new ExpandableArrayBuffer();
  private final byte[] commitment = new byte[StreamSection.COMMITMENT_LENGTH];
  private final byte[] saltKey = new byte[BatchCipher.KEY_LENGTH];
  private final byte[] zeros = new byte[SALTS_PER_DRAW * ResultList.SALT_LENGTH];
  private final UnsafeBuffer salts =
      new UnsafeBuffer(new byte[zeros.length + BatchCipher.TAG_LENGTH]);
  private final IntArrayList hiddenLengths = new IntArrayList();
  private int saltOffset = zeros.length;
  private int sectionLimit;

  /** The length of the section up to its last entry with a label. */
  private int sectionLength;

  /**
   * Creates a labeler that continues {@code streams}.
   *
   * @param firmLookup returns the firm that a recipient denotes in the committed registry, or null
   * @param random draws the salts, which firms must not be able to predict
   */
  public ResultLabeler(
      StreamTable streams, Function<String, @Nullable String> firmLookup, RandomGenerator random) {
    this.streams = streams;
    this.firmLookup = firmLookup;
    this.random = random;
  }

  /** Returns the last batch's private results as a {@link ResultList}. */
  public DirectBuffer getPrivateResults() {
    return privateResults.getRecords();
  }

  /** Returns whether the {@link OrderRecord} at {@code offset} names a firm that does not exist. */
  boolean hasUnknownRecipient(DirectBuffer records, int offset) {
    if ((OrderRecord.getFlags(records, offset) & ResultBody.RECIPIENT_FLAG) == 0) {
      return false;
    }
    return findFirm(body.wrapRecord(records, offset).getStreamName()) == null;
  }

  void startBatch() {
    // Salts that were drawn in advance would repeat after a restore of this process's memory.
    saltOffset = zeros.length;
    privateResults.clear();
    hiddenLengths.clear();
    sectionLimit = 0;
    sectionLength = 0;
  }

  /** Adds the {@link OrderRecord} at {@code offset} as the batch's next result. */
  void addResult(DirectBuffer records, int offset, int gatewayId, long sequence, long batchNumber) {
    int length = OrderRecord.getPayloadLength(records, offset);
    if (body.wrapRecord(records, offset).isPrivate()) {
      addPrivateResult(
          records, offset + OrderRecord.HEADER_LENGTH, gatewayId, sequence, batchNumber);
    } else if (body.hasTopic()) {
      StreamTable.Stream stream =
          streams.addResult(body.getStreamName(), body.getFlags(), sequence, batchNumber);
      sectionLimit =
          StreamSection.writePublicEntry(
              section, sectionLimit, body, stream.getResultCount(), stream.getPreviousSequence());
    } else {
      sectionLimit = StreamSection.writePublicEntry(section, sectionLimit, body, 0, 0);
    }
    sectionLength = body.hasStream() ? sectionLimit : sectionLength;
    hiddenLengths.addInt(body.isPrivate() ? length : length - body.getPayloadLength());
  }

  /** Gives the section to {@code batch}, before its {@code startBatch}. */
  void writeSection(BatchWriter batch) {
    batch.setStreams(section, 0, sectionLength);
  }

  /** Returns how many leading bytes of a result's body are not part of its payload in the batch. */
  int getHiddenLength(int resultIndex) {
    return hiddenLengths.getInt(resultIndex);
  }

  /** The record names the firm, also where the publisher has named one of its gateways. */
  private void addPrivateResult(
      DirectBuffer records, int bodyOffset, int gatewayId, long sequence, long batchNumber) {
    DirectBuffer encodedName = requireNonNull(findFirm(body.getStreamName()));
    firmName.wrap(encodedName, 1, encodedName.capacity() - 1);
    StreamTable.Stream stream = streams.addResult(firmName, body.getFlags(), sequence, batchNumber);
    int topicLength = body.getPayloadOffset() - bodyOffset - 1 - body.getStreamName().capacity();
    int recordOffset = privateResults.getLength();
    privateResults.startRecord(
        sequence,
        stream.getResultCount(),
        stream.getPreviousSequence(),
        gatewayId,
        body.getFlags(),
        topicLength + encodedName.capacity() + body.getPayloadLength());
    privateResults.appendBytes(records, bodyOffset, topicLength);
    privateResults.appendBytes(encodedName, 0, encodedName.capacity());
    privateResults.appendBytes(records, body.getPayloadOffset(), body.getPayloadLength());
    privateResults.appendBytes(salts, takeSaltOffset(), ResultList.SALT_LENGTH);
    cipher.computeDigest(
        privateResults.getRecords().byteArray(),
        recordOffset,
        privateResults.getLength() - recordOffset,
        commitment);
    sectionLimit = StreamSection.writePrivateEntry(section, sectionLimit, commitment);
  }

  private @Nullable DirectBuffer findFirm(DirectBuffer recipient) {
    DirectBuffer encodedName = firmsByRecipient.get(recipientKey.setName(recipient));
    if (encodedName == null) {
      String text = recipient.getStringWithoutLengthUtf8(0, recipient.capacity());
      String name = firmLookup.apply(text);
      if (name != null) {
        encodedName = new UnsafeBuffer(StreamNames.encodeName("recipient", name));
        firmsByRecipient.put(recipientKey.copyKey(), encodedName);
      }
    }
    return encodedName;
  }

  /** The salts are the key stream of a random key, which costs far less than the generator. */
  private int takeSaltOffset() {
    if (saltOffset == zeros.length) {
      random.nextBytes(saltKey);
      cipher.encryptBatch(saltKey, zeros, zeros.length, salts.byteArray(), 0);
      saltOffset = 0;
    }
    saltOffset += ResultList.SALT_LENGTH;
    return saltOffset - ResultList.SALT_LENGTH;
  }
}
