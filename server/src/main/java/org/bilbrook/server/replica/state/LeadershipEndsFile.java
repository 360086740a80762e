package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.bilbrook.log.storage.ChecksummedFile;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link LeadershipEnds} across restarts, as each leadership's identifier and end position in
 * i64. Trading does not depend on the file, so a failure is retried.
 */
public final class LeadershipEndsFile {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipEndsFile.class);
  private static final String FILE_NAME = "leaderships";
  private static final int ENTRY_LENGTH = 2 * Long.BYTES;

  private final LeadershipEnds ends;
  private final Supplier<Disk> diskFactory;
  private Map<Long, Long> storedPositions = Map.of();
  private @Nullable Disk disk;
  private boolean isFailing;

  public LeadershipEndsFile(LeadershipEnds ends, Supplier<Disk> diskFactory) {
    this.ends = ends;
    this.diskFactory = diskFactory;
  }

  /** Loads the file if that is still due, and stores any change. It may block. */
  public void syncDisk() {
    try {
      if (disk == null) {
        Disk source = diskFactory.get();
        storedPositions = decodePositions(ChecksummedFile.loadBody(source, FILE_NAME));
        ends.addPositions(storedPositions);
        source.syncFile(FILE_NAME);
        disk = source;
      }
      Map<Long, Long> positions = ends.copyPositions();
      if (!positions.equals(storedPositions)) {
        ChecksummedFile.storeBody(disk, FILE_NAME, encodePositions(positions));
        storedPositions = positions;
      }
      isFailing = false;
    } catch (RuntimeException e) {
      if (!isFailing) {
        LOG.warn("Cannot keep the ends of leaderships in data_directory: {}", e.toString());
      }
      isFailing = true;
    }
  }

  private static byte[] encodePositions(Map<Long, Long> positions) {
    var buffer = ByteBuffer.allocate(positions.size() * ENTRY_LENGTH).order(LITTLE_ENDIAN);
    positions.forEach((leadershipId, position) -> buffer.putLong(leadershipId).putLong(position));
    return buffer.array();
  }

  private static Map<Long, Long> decodePositions(ByteBuffer body) {
    Map<Long, Long> positions = new LinkedHashMap<>();
    while (body.remaining() >= ENTRY_LENGTH) {
      positions.put(body.getLong(), body.getLong());
    }
    return positions;
  }
}
