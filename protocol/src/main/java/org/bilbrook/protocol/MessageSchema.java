package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.admin.CommandRequestDecoder;
import org.bilbrook.protocol.sbe.control.SessionRecordDecoder;
import org.bilbrook.protocol.sbe.delivery.ReleaseEntryDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.gateway.FrameDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.log.StatusRequestDecoder;
import org.bilbrook.protocol.sbe.registry.RegistryDocumentDecoder;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.time.TimeProbeDecoder;

/**
 * An SBE schema and the versions of it that this release reads. All schemas share one header
 * layout. See docs/reference/formats.md.
 *
 * @param name the name of one of its messages in an error
 * @param version the version that this release writes
 */
public record MessageSchema(String name, int id, int oldestVersion, int version) {
  public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

  public static final MessageSchema GATEWAY =
      createWireSchema("gateway message", FrameDecoder.SCHEMA_ID, FrameDecoder.SCHEMA_VERSION);

  public static final MessageSchema FEED =
      createWireSchema("feed message", KeyDecoder.SCHEMA_ID, KeyDecoder.SCHEMA_VERSION);

  public static final MessageSchema SEQUENCER =
      createWireSchema(
          "sequencer message", FragmentDecoder.SCHEMA_ID, FragmentDecoder.SCHEMA_VERSION);
  public static final MessageSchema LOG =
      createWireSchema(
          "log message", StatusRequestDecoder.SCHEMA_ID, StatusRequestDecoder.SCHEMA_VERSION);
  public static final MessageSchema TIME =
      createWireSchema("time message", TimeProbeDecoder.SCHEMA_ID, TimeProbeDecoder.SCHEMA_VERSION);
  public static final MessageSchema ADMIN =
      createWireSchema(
          "admin message", CommandRequestDecoder.SCHEMA_ID, CommandRequestDecoder.SCHEMA_VERSION);
  public static final MessageSchema CONTROL_RECORD =
      createStoredSchema(
          "control record", SessionRecordDecoder.SCHEMA_ID, SessionRecordDecoder.SCHEMA_VERSION);
  public static final MessageSchema REGISTRY =
      createStoredSchema(
          "firm registry",
          RegistryDocumentDecoder.SCHEMA_ID,
          RegistryDocumentDecoder.SCHEMA_VERSION);
  public static final MessageSchema DELIVERY_RECORD =
      createStoredSchema(
          "delivery record entry",
          ReleaseEntryDecoder.SCHEMA_ID,
          ReleaseEntryDecoder.SCHEMA_VERSION);

  /**
   * Checks the header of a message, and returns its template identifier.
   *
   * @throws FormatException if the message is of another schema or an unsupported version, or is
   *     shorter than the fixed block that its header declares
   */
  public int readTemplateId(DirectBuffer buffer, int offset, int length) {
    if (length < HEADER_LENGTH) {
      throw new FormatException(
          name + " length " + length + " is below the header length " + HEADER_LENGTH);
    }
    int schemaId = readSchemaId(buffer, offset);
    if (schemaId != id) {
      throw new FormatException(name + " schemaId is " + schemaId + ", expected " + id);
    }
    FormatException.checkVersion(name, readVersion(buffer, offset), oldestVersion, version);
    int blockLength = readBlockLength(buffer, offset);
    if (length < HEADER_LENGTH + blockLength) {
      throw new FormatException(
          name + " has length " + length + ", expected a whole block of " + blockLength + " bytes");
    }
    return readUint16(buffer, offset + MessageHeaderDecoder.templateIdEncodingOffset());
  }

  /** Returns whether the message is of this schema, in a version that this release cannot read. */
  public boolean hasUnsupportedVersion(DirectBuffer buffer, int offset, int length) {
    if (length < HEADER_LENGTH || readSchemaId(buffer, offset) != id) {
      return false;
    }
    int actualVersion = readVersion(buffer, offset);
    return actualVersion < oldestVersion || actualVersion > version;
  }

  static int readBlockLength(DirectBuffer buffer, int offset) {
    return readUint16(buffer, offset + MessageHeaderDecoder.blockLengthEncodingOffset());
  }

  static int readUint16(DirectBuffer buffer, int offset) {
    return Short.toUnsignedInt(buffer.getShort(offset, LITTLE_ENDIAN));
  }

  private static int readSchemaId(DirectBuffer buffer, int offset) {
    return readUint16(buffer, offset + MessageHeaderDecoder.schemaIdEncodingOffset());
  }

  /** Returns the version in the header at {@code offset}. */
  public static int readVersion(DirectBuffer buffer, int offset) {
    return readUint16(buffer, offset + MessageHeaderDecoder.versionEncodingOffset());
  }

  /** Both ends of a connection must have the same version. */
  private static MessageSchema createWireSchema(String name, int id, int version) {
    return new MessageSchema(name, id, version, version);
  }

  /** Stored messages outlive the release that wrote them, so every version stays readable. */
  private static MessageSchema createStoredSchema(String name, int id, int version) {
    return new MessageSchema(name, id, 1, version);
  }
}
