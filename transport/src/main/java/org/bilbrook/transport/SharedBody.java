package org.bilbrook.transport;

import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;

/**
 * A message body that many connections send from the same memory; see {@link
 * Connection#sendShared}.
 *
 * @param isIntact returns whether the memory was unchanged in all preceding reads
 */
public record SharedBody(DirectBuffer buffer, int offset, int length, BooleanSupplier isIntact) {
  /** A connection copies this much of the body at a time. */
  public static final int PART_LENGTH = 64 << 10;

  /** Returns the body without its first {@code skippedLength} bytes. */
  SharedBody skipBytes(int skippedLength) {
    return new SharedBody(buffer, offset + skippedLength, length - skippedLength, isIntact);
  }
}
