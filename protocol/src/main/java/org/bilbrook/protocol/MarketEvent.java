package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A change of the market's state, or the time. It takes no sequence number, and precedes the
 * records of its batch. It is encoded as a u8 kind, a u8 allowsCancels, a u16 gatewayId and an i64
 * utcNs.
 *
 * @param utcNs a UTC time that no order of this or a later batch precedes
 * @param gatewayId for a change of a firm, one of its gateways, each of which gets an event; else 0
 * @param allowsCancels whether a suspended firm's cancel-only orders are still accepted
 */
public record MarketEvent(Kind kind, long utcNs, int gatewayId, boolean allowsCancels) {
  public static final int ENCODED_LENGTH = 12;

  /** The code of a kind is its position, from 1. */
  public enum Kind {
    TIME,
    HALT,
    RESUME,
    SUSPEND,
    REINSTATE,
    REVOKE
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Returns whether the event concerns the firm of {@code gatewayId}. */
  public boolean hasGateway() {
    return kind == Kind.SUSPEND || kind == Kind.REINSTATE || kind == Kind.REVOKE;
  }

  /** Writes the event at {@code offset}, and returns the offset after it. */
  public int encode(MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset, (byte) (KINDS.indexOf(kind) + 1));
    buffer.putByte(offset + 1, (byte) (allowsCancels ? 1 : 0));
    buffer.putShort(offset + 2, (short) gatewayId, LITTLE_ENDIAN);
    buffer.putLong(offset + 4, utcNs, LITTLE_ENDIAN);
    return offset + ENCODED_LENGTH;
  }

  /** Decodes consecutive events, and skips those of unknown kinds. */
  public static List<MarketEvent> decodeEvents(DirectBuffer buffer, int offset, int length) {
    List<MarketEvent> events = new ArrayList<>();
    for (int start = offset; start + ENCODED_LENGTH <= offset + length; start += ENCODED_LENGTH) {
      int index = buffer.getByte(start) - 1;
      if (index >= 0 && index < KINDS.size()) {
        events.add(
            new MarketEvent(
                KINDS.get(index),
                buffer.getLong(start + 4, LITTLE_ENDIAN),
                buffer.getShort(start + 2, LITTLE_ENDIAN) & 0xffff,
                buffer.getByte(start + 1) != 0));
      }
    }
    return events;
  }
}
