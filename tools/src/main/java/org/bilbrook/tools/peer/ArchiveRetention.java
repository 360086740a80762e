package org.bilbrook.tools.peer;

import io.aeron.archive.client.AeronArchive;
import io.aeron.archive.status.RecordingPos;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.CountersReader;

/**
 * Deletes the old segments of a member's log. A production cluster would take a snapshot first,
 * which would delay its orders.
 */
final class ArchiveRetention implements Agent {
  private static final long LOG_RECORDING_ID = 0;
  private static final long RETAINED_BYTES = 1L << 30;

  /** The benchmark sets no retention for the service's log of this length either. */
  private static final long MAX_UNPURGED_BYTES = 4L << 30;

  private final AeronArchive archive;
  private final long retainedBytes;
  private final int segmentLength;
  private long startPosition;

  ArchiveRetention(AeronArchive archive, int segmentLength, long expectedLogBytes) {
    retainedBytes = expectedLogBytes > MAX_UNPURGED_BYTES ? RETAINED_BYTES : Long.MAX_VALUE;
    this.archive = archive;
    this.segmentLength = segmentLength;
  }

  @Override
  public int doWork() {
    archive.checkForErrorResponse();
    CountersReader counters = archive.context().aeron().countersReader();
    int counterId =
        RecordingPos.findCounterIdByRecording(counters, LOG_RECORDING_ID, archive.archiveId());
    long endPosition = counterId < 0 ? 0 : counters.getCounterValue(counterId);
    long position = (endPosition - retainedBytes) / segmentLength * segmentLength;
    if (position > startPosition) {
      archive.purgeSegments(LOG_RECORDING_ID, position);
      startPosition = position;
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "archive-retention";
  }
}
