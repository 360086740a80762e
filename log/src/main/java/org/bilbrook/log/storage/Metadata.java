package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.bilbrook.transport.Disk;

/**
 * The durable consensus state. The vote is not part of it: the recovery gate treats the vote of a
 * restarted replica as spent.
 *
 * @param term the highest term that this replica has adopted
 * @param isIntact false from the detection of a wiped or damaged disk until it has caught up
 * @param clusterIdentity the cluster's name and replica set; empty until the replica has joined it
 * @param commitPosition in a backup, the end of its records, which are all committed; otherwise 0
 */
public record Metadata(
    long term, boolean isIntact, Epoch epoch, String clusterIdentity, long commitPosition) {
  /** The state of a replica of a new cluster. */
  public static final Metadata CREATED = new Metadata(0, true, Epoch.NONE, "", 0);

  /** The state of a directory whose metadata file is missing or damaged. */
  public static final Metadata WIPED = new Metadata(0, false, Epoch.NONE, "", 0);

  private static final int FIXED_LENGTH = 4 * Long.BYTES + 2;

  public static Metadata load(Disk disk) {
    ByteBuffer body = LogFiles.loadBody(disk, LogFiles.METADATA_NAME);
    if (body == null) {
      return WIPED;
    }
    long term = body.getLong();
    boolean isIntact = body.get() != 0;
    if (LogFiles.getFormatVersion(body) == 1) {
      return new Metadata(term, isIntact, Epoch.NONE, "", 0);
    }
    var epoch = new Epoch(body.getLong(), body.getLong(), body.get() != 0);
    long commitPosition = body.getLong();
    String clusterIdentity = StandardCharsets.UTF_8.decode(body).toString();
    return new Metadata(term, isIntact, epoch, clusterIdentity, commitPosition);
  }

  /** Returns whether {@link LogCopier} wrote this, and no replica has joined a cluster with it. */
  public boolean isBackup() {
    return epoch.isRestoring() && clusterIdentity.isEmpty();
  }

  public void store(Disk disk) {
    byte[] identityBytes = clusterIdentity.getBytes(StandardCharsets.UTF_8);
    ByteBuffer content =
        LogFiles.allocateContent(FIXED_LENGTH + identityBytes.length)
            .putLong(term)
            .put((byte) (isIntact ? 1 : 0))
            .putLong(epoch.id())
            .putLong(epoch.inheritedTerm())
            .put((byte) (epoch.isCommitted() ? 1 : 0))
            .putLong(commitPosition)
            .put(identityBytes);
    disk.replaceFile(LogFiles.METADATA_NAME, LogFiles.finishContent(content));
  }
}
