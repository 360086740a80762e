package org.bilbrook.cli;

import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads a publisher's results, and finds the first and the last part of each snapshot. */
final class ResultReader {

  private final OrderReader reader;
  private final Set<String> openTopics = new TreeSet<>();
  private OrderReader.@Nullable Line nextLine;
  private @Nullable IllegalArgumentException nextError;

  ResultReader(OrderReader reader) {
    this.reader = reader;
  }

  /**
   * Returns the next result, or null at the end of the input.
   *
   * @throws IllegalArgumentException if a line is malformed, or the input ends within a snapshot
   */
  OrderReader.@Nullable Line readResult() throws IOException {
    try {
      return readNextResult();
    } catch (IllegalArgumentException e) {
      if (openTopics.isEmpty()) {
        throw e;
      }
      // The remaining parts alone would pass for a whole snapshot.
      throw new IllegalArgumentException(
          "%s, so the snapshot of %.200s is incomplete; send it again from its first part"
              .formatted(e.getMessage(), String.join(", ", openTopics)),
          e);
    }
  }

  private OrderReader.@Nullable Line readNextResult() throws IOException {
    if (nextError != null) {
      throw nextError;
    }
    OrderReader.Line line = nextLine == null ? reader.readLine(true) : nextLine;
    nextLine = null;
    if (line == null && !openTopics.isEmpty()) {
      throw new IllegalArgumentException("the input ended without \"snapshot_end\": true");
    }
    if (line == null) {
      return null;
    }
    String topic = line.snapshotTopic();
    if (topic == null) {
      return line;
    }
    boolean isLast = line.isSnapshotEnd() == null ? isEndOfSnapshot(topic) : line.isSnapshotEnd();
    boolean isFirst = openTopics.add(topic);
    if (isLast) {
      openTopics.remove(topic);
    }
    return new OrderReader.Line(
        line.payload(), line.label().withSnapshotPart(isFirst, isLast), topic, isLast, false);
  }

  /**
   * A malformed line may have been a further part, and the input also ends if its producer dies.
   */
  private boolean isEndOfSnapshot(String topic) throws IOException {
    try {
      nextLine = reader.readLine(true);
      return nextLine != null && !topic.equals(nextLine.snapshotTopic());
    } catch (IllegalArgumentException e) {
      nextError = e;
      return false;
    }
  }
}
