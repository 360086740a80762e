package org.bilbrook.server.node.witness;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bilbrook.log.storage.ChecksummedFile;
import org.bilbrook.server.node.witness.Lineage.Span;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link WitnessStore} across restarts. The node does not depend on the disk: only {@link
 * #syncDisk} uses it, and may fail or hang.
 */
public final class WitnessFile {
  public static final String FILE_NAME = "lineages";
  public static final long SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);

  /** The file of 0.3.0: the epoch, index and horizon of each epoch's last commit. */
  private static final String COMMIT_FILE_NAME = "commit";

  private static final int COMMIT_LENGTH = 3 * Long.BYTES;

  private final WitnessStore store;
  private final Supplier<Disk> diskFactory;
  private List<Lineage> storedLineages = List.of();
  private @Nullable Disk disk;
  private boolean hasCommitFile;
  private boolean isFailing;

  public WitnessFile(WitnessStore store, Supplier<Disk> diskFactory) {
    this.store = store;
    this.diskFactory = diskFactory;
  }

  /** Loads the earlier processes' lineages if that is still due, and stores any change. */
  public void syncDisk() {
    try {
      if (disk == null) {
        disk = diskFactory.get();
        store.addEarlierLineages(loadLineages(disk));
      }
      List<Lineage> lineages = store.getLineages();
      if (!lineages.equals(storedLineages)) {
        ChecksummedFile.storeBody(disk, FILE_NAME, LineageCodec.encodeLineages(lineages));
        storedLineages = lineages;
        isFailing = false;
      }
      if (hasCommitFile) {
        disk.deleteFile(COMMIT_FILE_NAME);
        hasCommitFile = false;
      }
    } catch (RuntimeException e) {
      if (!isFailing) {
        LOG.warn(
            "Cannot keep the last commit in data_directory, so a rollback of every replica may go"
                + " unnoticed: {}",
            e.toString());
      }
      isFailing = true;
      disk = null;
    }
  }

  private List<Lineage> loadLineages(Disk source) {
    List<Lineage> lineages =
        LineageCodec.decodeLineages(ChecksummedFile.loadBody(source, FILE_NAME));
    ByteBuffer commits = ChecksummedFile.loadBody(source, COMMIT_FILE_NAME);
    hasCommitFile = commits.hasRemaining();
    while (commits.remaining() >= COMMIT_LENGTH) {
      long epoch = commits.getLong();
      long index = commits.getLong();
      commits.position(commits.position() + Long.BYTES);
      var span = new Span(epoch, Lineage.UNIDENTIFIED_LEADERSHIP_ID, index, Long.MAX_VALUE);
      lineages.add(new Lineage(List.of(), span));
    }
    return lineages;
  }
}
