package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.bilbrook.audit.HistorySource;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.replica.ReadBarrier;

/** Decides whether a command has read every order that was acknowledged before it started. */
final class CompletenessCheck {
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(15);

  private final Path source;
  private final ReadBarrier barrier;

  private CompletenessCheck(Path source, ReadBarrier barrier) {
    this.source = source;
    this.barrier = barrier;
  }

  /** Must precede the read of {@code source}. Blocks only if a replica runs on it. */
  static CompletenessCheck awaitMarker(Path source) throws IOException {
    return new CompletenessCheck(
        source,
        Files.isDirectory(source)
            ? ReadBarrier.awaitMarker(LogDirectory.findLogDirectory(source), MARKER_TIMEOUT)
            : ReadBarrier.NONE);
  }

  /** Returns whether the source is a backup or an export, after whose end the log may continue. */
  boolean isCopy() {
    return barrier.sourceKind() == ReadBarrier.SourceKind.COPY;
  }

  /** Like {@link #checkEnd}, for a command that has not read the end of the source. */
  void checkStoredEnd(String consequence) throws IOException {
    if (!isCopy()) {
      RetainedHistory.readHistory(
          () -> {
            var history = new HistorySource(source);
            checkEnd(
                history.getLastCommittedIndex(), history.readCommittedRange().next(), consequence);
            return history;
          });
    }
  }

  /**
   * Throws if the read of a running replica lacks the marker. For a stopped replica, prints where
   * its log ends on standard error.
   *
   * @param lastPosition a position in the last committed record that was read
   * @param nextSequence the sequence number after that record
   * @param consequence starts the error message
   */
  void checkEnd(long lastPosition, long nextSequence, String consequence) throws IOException {
    String end = nextSequence > 1 ? "at sequence number " + (nextSequence - 1) : "before any order";
    if (barrier.sourceKind() == ReadBarrier.SourceKind.STOPPED_REPLICA) {
      System.err.printf(
          "No replica runs on %s. Its committed log ends %s; the cluster may have committed"
              + " more.%n",
          source, end);
    }
    if (!barrier.isSatisfiedBy(lastPosition)) {
      throw new IOException(
          ("%s: the log in %s ends %s, and its replica did not catch up with a leader within %d s,"
                  + " because %s. If another replica leads, use that one")
              .formatted(
                  consequence,
                  source,
                  end,
                  MARKER_TIMEOUT.toSeconds(),
                  barrier.hasMarker()
                      ? "it lags behind the marker at log position " + barrier.markerPosition()
                      : "it obtained no newly committed marker"));
    }
  }
}
