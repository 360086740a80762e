package org.bilbrook.server.relay;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The encrypted batch, followed by its encrypted results.
 *
 * @param id distinguishes the proposals of one batch number; 0 if it was read from a log
 * @param arrivalTimeNs market time at which the relay had all of it
 */
record Ciphertext(
    long id, DirectBuffer buffer, int offset, int fullLength, int totalLength, long arrivalTimeNs) {
  int getOffset(boolean isResultsOnly) {
    return isResultsOnly ? offset + fullLength : offset;
  }

  int getLength(boolean isResultsOnly) {
    return isResultsOnly ? totalLength - fullLength : fullLength;
  }

  /** Returns a copy at {@code targetOffset} of {@code target}. */
  Ciphertext copyTo(MutableDirectBuffer target, int targetOffset) {
    target.putBytes(targetOffset, buffer, offset, totalLength);
    return new Ciphertext(id, target, targetOffset, fullLength, totalLength, arrivalTimeNs);
  }
}
