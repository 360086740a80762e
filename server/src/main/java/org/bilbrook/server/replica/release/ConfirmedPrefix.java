package org.bilbrook.server.replica.release;

import java.io.UncheckedIOException;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.node.release.ReleasePosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of one epoch's log that ends in a batch with the running hash of a release position.
 * Uncommitted entries are always a suffix of a log, so this part has none.
 */
final class ConfirmedPrefix {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfirmedPrefix.class);

  private final BatchArchive archive;
  private long lastBatchNumber;
  private boolean isMismatchLogged;

  /** A position that the log had not reached. A follower may never have the current one. */
  private ReleasePosition pending = ReleasePosition.UNKNOWN;

  ConfirmedPrefix(BatchArchive archive) {
    this.archive = archive;
  }

  /** Returns whether {@code batchNumber} may be replayed. It invalidates the archive's view. */
  boolean confirmBatch(long batchNumber, ReleasePosition released) {
    if (batchNumber <= lastBatchNumber || released.hash() == ReleasePosition.UNKNOWN_HASH) {
      return true;
    }
    try {
      if (confirmPosition(released)
          || (batchNumber <= pending.batchNumber() && confirmPosition(pending))) {
        return true;
      }
    } catch (CorruptLogException | UncheckedIOException e) {
      // This may be the only intact copy of the batch, which a damaged later one must not hide.
      return true;
    }
    pending = batchNumber <= pending.batchNumber() ? pending : released;
    return false;
  }

  private boolean confirmPosition(ReleasePosition position) {
    EntryView entry = archive.readBatch(position.batchNumber());
    if (entry == null) {
      return false;
    }
    long hash = entry.getBatch().computeHash();
    if (hash == position.hash()) {
      lastBatchNumber = position.batchNumber();
    } else if (!isMismatchLogged) {
      isMismatchLogged = true;
      LOGGER.error(
          "not replaying the batches after {}: batch {} has the running hash {}, expected {}",
          lastBatchNumber,
          position.batchNumber(),
          Long.toHexString(hash),
          Long.toHexString(position.hash()));
    }
    return hash == position.hash();
  }
}
