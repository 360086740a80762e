package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The history that a log belongs to. The first leader of a new or restored log draws the
 * identifier, and the operator's command draws it for a forced recovery.
 *
 * @param id random; 0 until it is drawn or learned from another replica
 * @param inheritedTerm the terms up to this one belong to earlier epochs; 0 in the first epoch
 * @param isCommitted whether the identifier is final. Until then a later leader may replace it
 */
public record Epoch(long id, long inheritedTerm, boolean isCommitted) {
  /** The state of a new or wiped log. */
  public static final Epoch NONE = new Epoch(0, 0, false);

  private static final long MIN_TERM_INCREMENT = 1000;
  private static final long TERM_INCREMENT_RANGE = 1_000_000;

  /**
   * Returns the epoch of a log of format version 1, which stores none. Firms see the epoch, and
   * must not learn {@code logId} (see {@link SegmentReader}), so it is a hash.
   */
  public static Epoch deriveFromLogId(long logId) {
    UUID hash = UUID.nameUUIDFromBytes(ByteBuffer.allocate(Long.BYTES).putLong(logId).array());
    return new Epoch(hash.getMostSignificantBits() >>> 1, 0, true);
  }

  /**
   * Returns the term in which this epoch starts. Logs are compared by their terms, so two epochs
   * that continue one backup must not use the same terms.
   */
  public long selectInitialTerm(long randomValue) {
    return inheritedTerm + MIN_TERM_INCREMENT + Math.floorMod(randomValue, TERM_INCREMENT_RANGE);
  }

  /** Returns whether the log is a restored backup whose new epoch has no commit yet. */
  public boolean isRestoring() {
    return !isCommitted && inheritedTerm > 0;
  }

  /** Returns whether a replica in this epoch must refuse one in the epoch {@code otherId}. */
  public boolean excludesEpoch(long otherId) {
    return isCommitted && id != otherId;
  }

  public Epoch asCommitted() {
    return new Epoch(id, inheritedTerm, true);
  }
}
