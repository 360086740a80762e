package org.bilbrook.server.node.admin;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.admin.CommandReplyEncoder;
import org.bilbrook.protocol.sbe.admin.CommandRequestEncoder;
import org.bilbrook.protocol.sbe.admin.HeartbeatEncoder;
import org.bilbrook.protocol.sbe.admin.LineageReportDecoder;
import org.bilbrook.protocol.sbe.admin.LineageReportEncoder;
import org.bilbrook.protocol.sbe.admin.LineageUpdateEncoder;
import org.bilbrook.protocol.sbe.admin.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.admin.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.admin.RegistrySubscriptionEncoder;
import org.bilbrook.protocol.sbe.admin.RegistryUpdateEncoder;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.LineageCodec;
import org.bilbrook.transport.Connection;

/** Encodes and decodes the messages of {@code admin.xml}. One instance for each thread. */
final class AdminCodec {
  static final int MAX_MESSAGE_LENGTH = 8 << 20;

  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final UnsafeBuffer input = new UnsafeBuffer();

  /** Checks the header of a message, and returns its template id. */
  int readHeader(DirectBuffer buffer, int offset, int length) {
    int templateId = MessageSchema.ADMIN.readTemplateId(buffer, offset, length);
    input.wrap(buffer, offset, length);
    headerDecoder.wrap(input, 0);
    return templateId;
  }

  /** Points {@code decoder} at the message of the last {@link #readHeader}. */
  <T extends MessageDecoderFlyweight> T readBody(T decoder) {
    if (headerDecoder.templateId() != decoder.sbeTemplateId()) {
      throw new FormatException("unexpected admin message " + headerDecoder.templateId());
    }
    decoder.wrap(
        input,
        MessageHeaderDecoder.ENCODED_LENGTH,
        headerDecoder.blockLength(),
        headerDecoder.version());
    return decoder;
  }

  /** Copies a variable-length field, given the decoder's method that wraps it. */
  static byte[] readBytes(Consumer<DirectBuffer> fieldWrapper) {
    UnsafeBuffer field = new UnsafeBuffer();
    try {
      fieldWrapper.accept(field);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new FormatException("a field exceeds the admin message: " + e.getMessage());
    }
    byte[] bytes = new byte[field.capacity()];
    field.getBytes(0, bytes);
    return bytes;
  }

  static String readText(Consumer<DirectBuffer> fieldWrapper) {
    return new String(readBytes(fieldWrapper), StandardCharsets.UTF_8);
  }

  /** Writes the header of the next outbound message, and points {@code encoder} at its body. */
  <T extends MessageEncoderFlyweight> T startMessage(T encoder) {
    headerEncoder
        .wrap(output, 0)
        .blockLength(encoder.sbeBlockLength())
        .templateId(encoder.sbeTemplateId())
        .schemaId(encoder.sbeSchemaId())
        .version(encoder.sbeSchemaVersion());
    encoder.wrap(output, MessageHeaderEncoder.ENCODED_LENGTH);
    return encoder;
  }

  boolean sendMessage(Connection connection, MessageEncoderFlyweight encoder) {
    return connection.send(output, 0, encoder.limit());
  }

  boolean sendRequest(Connection connection, long requestId, String command, byte[] arguments) {
    var encoder = new CommandRequestEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    encoder.requestId(requestId).command(command).putArguments(arguments, 0, arguments.length);
    return connection.send(output, 0, encoder.limit());
  }

  boolean sendReply(Connection connection, long requestId, boolean isError, byte[] body) {
    var encoder = new CommandReplyEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    encoder.requestId(requestId).isError((short) (isError ? 1 : 0)).putBody(body, 0, body.length);
    return connection.send(output, 0, encoder.limit());
  }

  boolean sendSubscription(Connection connection) {
    var encoder = new RegistrySubscriptionEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    return connection.send(output, 0, encoder.limit());
  }

  boolean sendUpdate(
      Connection connection,
      ConfigurationStore.Document document,
      ConfigurationStore.History history) {
    var encoder = new RegistryUpdateEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    encoder
        .registryVersion(document.version())
        .epoch(history.epoch())
        .isConfirmed((short) (history.isConfirmed() ? 1 : 0));
    encoder.putContent(document.content(), 0, document.content().length);
    return connection.send(output, 0, encoder.limit());
  }

  boolean sendLineageReport(Connection connection, List<Lineage> lineages) {
    byte[] bytes = LineageCodec.encodeLineages(lineages);
    var encoder = new LineageReportEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    encoder.putLineages(bytes, 0, bytes.length);
    byte[] sites = LineageCodec.encodeSites(lineages);
    byte[] fingerprints = LineageCodec.encodeFingerprints(lineages);
    encoder.putSites(sites, 0, sites.length).putFingerprints(fingerprints, 0, fingerprints.length);
    return connection.send(output, 0, encoder.limit());
  }

  /** Decodes the {@code LineageReport} of the last {@link #readHeader}. */
  List<Lineage> readLineageReport() {
    LineageReportDecoder report = readBody(new LineageReportDecoder());
    List<Lineage> lineages =
        LineageCodec.decodeLineages(ByteBuffer.wrap(readBytes(report::wrapLineages)));
    if (report.limit() < input.capacity()) {
      lineages = LineageCodec.applySites(lineages, ByteBuffer.wrap(readBytes(report::wrapSites)));
    }
    return report.limit() < input.capacity()
        ? LineageCodec.applyFingerprints(
            lineages, ByteBuffer.wrap(readBytes(report::wrapFingerprints)))
        : lineages;
  }

  /** Returns whether the message of the last {@link #readHeader} has a field at that offset. */
  boolean hasField(int encodingOffset) {
    return headerDecoder.blockLength() > encodingOffset;
  }

  boolean sendLineageUpdate(Connection connection, long epoch, Lineage lineage) {
    byte[] bytes = LineageCodec.encodeLineage(lineage);
    var encoder = new LineageUpdateEncoder().wrapAndApplyHeader(output, 0, headerEncoder);
    encoder.epoch(epoch).siteId(lineage.siteId()).fingerprint(lineage.fingerprint());
    return connection.send(output, 0, encoder.putLineage(bytes, 0, bytes.length).limit());
  }

  boolean sendHeartbeat(Connection connection, long epoch, boolean hasLostCommit) {
    var encoder = new HeartbeatEncoder().wrapAndApplyHeader(output, 0, headerEncoder).epoch(epoch);
    encoder.hasLostCommit((short) (hasLostCommit ? 1 : 0));
    return connection.send(output, 0, encoder.limit());
  }
}
