package org.bilbrook.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/**
 * The published error distributions, shape offsets and penalties under which batches are ordered.
 * Immutable. A model's version is the number of the batch that carries it.
 *
 * <pre>
 * u16 format version, u16 gateway count, i32 threshold in parts per million,
 * the default entry (gatewayId 65535), then the gateways' entries by ascending identifier
 * entry: u16 gatewayId, u16 flags, i32 shapeOffsetNs, i32 penaltyNs, i32[33] knotsNs
 * </pre>
 */
public final class Model {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_LENGTH = 8;
  private static final int ENTRY_LENGTH = 12 + GatewayModel.KNOT_COUNT * Integer.BYTES;
  private static final int DEFAULT_ENTRY_ID = 0xffff;

  private final int thresholdPpm;
  private final GatewayModel defaultEntry;
  private final SortedMap<Integer, GatewayModel> entries;
  private final GatewayModel[] entriesById = new GatewayModel[Limits.MAX_GATEWAY_COUNT];

  /**
   * Creates a model.
   *
   * @param thresholdPpm no pair whose probability is above this, in parts per million, is
   *     overridden
   * @param defaultEntry applies to every gateway that is not a key of {@code entries}
   */
  public Model(int thresholdPpm, GatewayModel defaultEntry, Map<Integer, GatewayModel> entries) {
    this.thresholdPpm = thresholdPpm;
    this.defaultEntry = defaultEntry;
    this.entries = Collections.unmodifiableSortedMap(new TreeMap<>(entries));
    Arrays.fill(entriesById, defaultEntry);
    entries.forEach(
        (gatewayId, entry) -> {
          if (gatewayId < 0 || gatewayId >= Limits.MAX_GATEWAY_COUNT) {
            throw new FormatException(
                "model has gatewayId " + gatewayId + ", which is out of range");
          }
          entriesById[gatewayId] = entry;
        });
  }

  /** Decodes the model that occupies {@code length} bytes from {@code offset}. */
  public static Model decode(DirectBuffer source, int offset, int length) {
    if (length < HEADER_LENGTH) {
      throw new FormatException("model length " + length + " is shorter than its header");
    }
    byte[] bytes = new byte[length];
    source.getBytes(offset, bytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    FormatException.checkVersion("model", buffer.getChar(), FORMAT_VERSION);
    int gatewayCount = buffer.getChar();
    if (length != getEncodedLength(gatewayCount)) {
      throw new FormatException(
          "model length " + length + " does not match its gateway count " + gatewayCount);
    }
    int thresholdPpm = buffer.getInt();
    buffer.getChar();
    GatewayModel defaultEntry = readEntry(buffer);
    Map<Integer, GatewayModel> entries = new TreeMap<>();
    for (int i = 0; i < gatewayCount; i++) {
      int gatewayId = buffer.getChar();
      entries.put(gatewayId, readEntry(buffer));
    }
    return new Model(thresholdPpm, defaultEntry, entries);
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(getEncodedLength(entries.size())).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putChar((char) FORMAT_VERSION).putChar((char) entries.size()).putInt(thresholdPpm);
    writeEntry(buffer, DEFAULT_ENTRY_ID, defaultEntry);
    entries.forEach((gatewayId, entry) -> writeEntry(buffer, gatewayId, entry));
    return buffer.array();
  }

  public int getThresholdPpm() {
    return thresholdPpm;
  }

  /** Returns the highest probability that the order may override under this model. */
  public double getThreshold() {
    return thresholdPpm / 1e6;
  }

  public GatewayModel getDefaultEntry() {
    return defaultEntry;
  }

  /** Returns the entry of {@code gatewayId}, or the default entry if it is not listed. */
  public GatewayModel getEntry(int gatewayId) {
    return entriesById[gatewayId];
  }

  /** Returns the listed gateways' entries by identifier. */
  public SortedMap<Integer, GatewayModel> getEntries() {
    return entries;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Model that
        && thresholdPpm == that.thresholdPpm
        && defaultEntry.equals(that.defaultEntry)
        && entries.equals(that.entries);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * thresholdPpm + defaultEntry.hashCode()) + entries.hashCode();
  }

  private static int getEncodedLength(int gatewayCount) {
    return HEADER_LENGTH + (gatewayCount + 1) * ENTRY_LENGTH;
  }

  private static GatewayModel readEntry(ByteBuffer buffer) {
    int flags = buffer.getChar();
    int shapeOffsetNs = buffer.getInt();
    int penaltyNs = buffer.getInt();
    int[] knotsNs = new int[GatewayModel.KNOT_COUNT];
    for (int i = 0; i < knotsNs.length; i++) {
      knotsNs[i] = buffer.getInt();
    }
    return new GatewayModel(flags, shapeOffsetNs, penaltyNs, knotsNs);
  }

  private static void writeEntry(ByteBuffer buffer, int gatewayId, GatewayModel entry) {
    buffer.putChar((char) gatewayId).putChar((char) entry.getFlags());
    buffer.putInt(entry.getShapeOffsetNs()).putInt(entry.getPenaltyNs());
    for (int i = 0; i < GatewayModel.KNOT_COUNT; i++) {
      buffer.putInt(entry.getKnotNs(i));
    }
  }
}
