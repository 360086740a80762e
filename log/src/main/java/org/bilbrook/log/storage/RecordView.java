package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.protocol.Limits;

/**
 * A flyweight over the records in one buffer. A record has the same bytes at the same position on
 * every replica, in memory, on the wire and on disk; docs/reference/formats.md gives the layout. An
 * instance belongs to one thread.
 */
public final class RecordView {
  /** Length of the header, and alignment of every record. */
  public static final int HEADER_LENGTH = 64;

  /** Length of the largest record. */
  public static final int MAX_RECORD_LENGTH = HEADER_LENGTH + Limits.MAX_ENTRY_LENGTH;

  private static final byte FORMAT_VERSION = 3;
  private static final byte CONFIGURATION_KIND = 1;
  private static final int CHECKSUM_OFFSET = 0;
  private static final int VERSION_OFFSET = 4;
  private static final int KIND_OFFSET = 5;
  private static final int LOG_ID_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int TERM_OFFSET = 24;
  private static final int COMMIT_POSITION_OFFSET = 32;
  private static final int PAYLOAD_LENGTH_OFFSET = 40;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 44;
  private static final int PREVIOUS_CHECKSUM_OFFSET = 48;
  private static final int PREVIOUS_DISTANCE_OFFSET = 52;
  private static final int GAP_LENGTH_OFFSET = 56;

  private final ByteBuffer checksumSource;
  private final UnsafeBuffer buffer;
  private final CRC32C checksum = new CRC32C();
  private int offset;

  public RecordView(ByteBuffer byteBuffer) {
    checksumSource = byteBuffer.duplicate();
    buffer = new UnsafeBuffer(byteBuffer);
  }

  /** Returns the length of a record with its header and padding. */
  public static int getRecordLength(int payloadLength) {
    return HEADER_LENGTH + BitUtil.align(payloadLength, HEADER_LENGTH);
  }

  /** Reads the position from an unverified header. */
  public static long peekPosition(DirectBuffer source, int offset) {
    return source.getLong(offset + POSITION_OFFSET);
  }

  /** Reads the record length from an unverified header. */
  public static int peekLength(DirectBuffer source, int offset) {
    return getRecordLength(source.getInt(offset + PAYLOAD_LENGTH_OFFSET));
  }

  public RecordView moveTo(int offset) {
    this.offset = offset;
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns whether the view is in the zeros between a segment's last record and its end. */
  public boolean isGap() {
    return buffer.getByte(offset + VERSION_OFFSET) == 0;
  }

  /** Returns whether an undamaged header for {@code position} is here. */
  public boolean hasValidHeader(long position) {
    return getPosition() == position
        && hasSupportedVersion()
        && getChecksum() == computeHeaderChecksum()
        && getPayloadLength() >= 0
        && getPayloadLength() <= Limits.MAX_ENTRY_LENGTH;
  }

  /** Returns whether the payload and padding after a valid header are undamaged. */
  public boolean hasValidPayload() {
    return getLength() <= buffer.capacity() - offset
        && buffer.getInt(offset + PAYLOAD_CHECKSUM_OFFSET) == computePayloadChecksum();
  }

  /** Returns whether this record was appended to the one with the given end and checksum. */
  public boolean isSuccessorOf(long previousEndPosition, int previousChecksum) {
    return getPreviousEndPosition() == previousEndPosition
        && getPreviousChecksum() == previousChecksum;
  }

  /** Combines {@link #isSuccessorOf} and {@link #isValidRecord}. */
  boolean isValidSuccessor(long position, long previousEndPosition, int previousChecksum) {
    return isSuccessorOf(previousEndPosition, previousChecksum) && isValidRecord(position);
  }

  /**
   * Returns whether an undamaged record for {@code position} is here. The view must be at a record
   * boundary, since a payload can imitate a header.
   *
   * @throws CorruptLogException if the header is intact but has another format version. Treating
   *     that as the end of the log would let an older release overwrite a newer one's records
   */
  boolean isValidRecord(long position) {
    if (!hasSupportedVersion()
        && getPosition() == position
        && getChecksum() == computeHeaderChecksum()) {
      throw new CorruptLogException(
          "the record at log position %d has format version %d; expected 1 to %d"
              .formatted(position, getFormatVersion(), FORMAT_VERSION));
    }
    return hasValidHeader(position) && hasValidPayload();
  }

  /**
   * Returns whether a header for {@code position} is here that shows a commit in {@code epoch}
   * beyond {@code endPosition}, the end of the valid records of the log {@code logId}.
   */
  boolean provesCommitBeyond(long position, long endPosition, long logId, Epoch epoch) {
    return hasValidHeader(position)
        && (endPosition == 0 || getLogId() == logId)
        && getTerm() > epoch.inheritedTerm()
        && getCommitPosition() > endPosition;
  }

  /** Returns the header checksum, which covers the payload and all earlier records indirectly. */
  public int getChecksum() {
    return buffer.getInt(offset + CHECKSUM_OFFSET);
  }

  public long getLogId() {
    return buffer.getLong(offset + LOG_ID_OFFSET);
  }

  public long getPosition() {
    return peekPosition(buffer, offset);
  }

  public long getEndPosition() {
    return getPosition() + getLength();
  }

  public int getLength() {
    return peekLength(buffer, offset);
  }

  public long getTerm() {
    return buffer.getLong(offset + TERM_OFFSET);
  }

  /** Returns the leader's commit position when it appended this record. */
  public long getCommitPosition() {
    return buffer.getLong(offset + COMMIT_POSITION_OFFSET);
  }

  public int getPayloadOffset() {
    return offset + HEADER_LENGTH;
  }

  /** Returns whether the payload is the application's. A marker has none. */
  public boolean isEntry() {
    return getPayloadLength() > 0 && !isConfiguration();
  }

  boolean isConfiguration() {
    return buffer.getByte(offset + KIND_OFFSET) == CONFIGURATION_KIND;
  }

  /** Decodes a configuration record. */
  LoggedConfiguration readConfiguration() {
    byte[] content = new byte[getPayloadLength()];
    buffer.getBytes(getPayloadOffset(), content);
    return new LoggedConfiguration(
        getTerm(), getEndPosition(), ConfigurationCodec.decodeConfiguration(content));
  }

  public int getPayloadLength() {
    return buffer.getInt(offset + PAYLOAD_LENGTH_OFFSET);
  }

  public int getPreviousChecksum() {
    return buffer.getInt(offset + PREVIOUS_CHECKSUM_OFFSET);
  }

  /** Returns the position of the previous record; 0 for the first record. */
  public long getPreviousPosition() {
    return getPosition() - buffer.getInt(offset + PREVIOUS_DISTANCE_OFFSET);
  }

  public long getPreviousEndPosition() {
    return getPosition() - buffer.getInt(offset + GAP_LENGTH_OFFSET);
  }

  /** Writes the payload, its padding and its length. */
  void putPayload(DirectBuffer source, int sourceOffset, int length) {
    buffer.setMemory(offset, HEADER_LENGTH, (byte) 0);
    buffer.putBytes(getPayloadOffset(), source, sourceOffset, length);
    int paddingLength = getRecordLength(length) - HEADER_LENGTH - length;
    buffer.setMemory(getPayloadOffset() + length, paddingLength, (byte) 0);
    buffer.putInt(offset + PAYLOAD_LENGTH_OFFSET, length);
  }

  /** Writes the link to the previous record. */
  void putPrevious(int previousChecksum, int previousDistance, int gapLength) {
    buffer.putInt(offset + PREVIOUS_CHECKSUM_OFFSET, previousChecksum);
    buffer.putInt(offset + PREVIOUS_DISTANCE_OFFSET, previousDistance);
    buffer.putInt(offset + GAP_LENGTH_OFFSET, gapLength);
  }

  void markAsConfiguration() {
    buffer.putByte(offset + KIND_OFFSET, CONFIGURATION_KIND);
  }

  /** Writes the remaining header fields and both checksums. */
  void finishHeader(long logId, long position, long term, long commitPosition) {
    buffer.putByte(offset + VERSION_OFFSET, FORMAT_VERSION);
    buffer.putLong(offset + LOG_ID_OFFSET, logId);
    buffer.putLong(offset + POSITION_OFFSET, position);
    buffer.putLong(offset + TERM_OFFSET, term);
    buffer.putLong(offset + COMMIT_POSITION_OFFSET, commitPosition);
    buffer.putInt(offset + PAYLOAD_CHECKSUM_OFFSET, computePayloadChecksum());
    buffer.putInt(offset + CHECKSUM_OFFSET, computeHeaderChecksum());
  }

  private int getFormatVersion() {
    return Byte.toUnsignedInt(buffer.getByte(offset + VERSION_OFFSET));
  }

  private boolean hasSupportedVersion() {
    return getFormatVersion() >= 1 && getFormatVersion() <= FORMAT_VERSION;
  }

  private int computeHeaderChecksum() {
    return computeChecksum(offset + VERSION_OFFSET, offset + HEADER_LENGTH);
  }

  private int computePayloadChecksum() {
    return computeChecksum(getPayloadOffset(), offset + getLength());
  }

  private int computeChecksum(int startOffset, int endOffset) {
    checksum.reset();
    checksum.update(checksumSource.limit(endOffset).position(startOffset));
    return (int) checksum.getValue();
  }
}
