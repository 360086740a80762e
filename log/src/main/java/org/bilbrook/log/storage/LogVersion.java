package org.bilbrook.log.storage;

/**
 * How complete a log is, ordered as Raft orders candidates.
 *
 * @param lastTerm the term of the last record
 * @param endPosition the position after the last record
 */
public record LogVersion(long lastTerm, long endPosition) implements Comparable<LogVersion> {
  public static final LogVersion EMPTY = new LogVersion(0, 0);

  public boolean isAtLeast(LogVersion other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogVersion other) {
    return lastTerm != other.lastTerm
        ? Long.compare(lastTerm, other.lastTerm)
        : Long.compare(endPosition, other.endPosition);
  }

  @Override
  public String toString() {
    return "position " + endPosition + " in term " + lastTerm;
  }
}
