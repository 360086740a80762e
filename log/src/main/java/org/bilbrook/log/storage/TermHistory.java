package org.bilbrook.log.storage;

import java.util.ArrayList;
import java.util.List;

/** The position at which each term ends in the part of a log that is in memory. */
final class TermHistory {
  /** The ends of the terms before the last, ascending. */
  private final List<LogVersion> completedTerms = new ArrayList<>();

  private long lastTerm;

  void reset(long term) {
    completedTerms.clear();
    lastTerm = term;
  }

  long getLastTerm() {
    return lastTerm;
  }

  void addRecord(long term, long previousEndPosition) {
    if (term != lastTerm) {
      completedTerms.add(new LogVersion(lastTerm, previousEndPosition));
      lastTerm = term;
    }
  }

  /** Returns the term of the record that ends at {@code endPosition}. */
  long getTermEndingAt(long endPosition) {
    for (LogVersion completed : completedTerms) {
      if (endPosition <= completed.endPosition()) {
        return completed.lastTerm();
      }
    }
    return lastTerm;
  }

  void truncate(long endPosition) {
    lastTerm = getTermEndingAt(endPosition);
    completedTerms.removeIf(completed -> completed.lastTerm() >= lastTerm);
  }

  void discardBefore(long endPosition) {
    completedTerms.removeIf(completed -> completed.endPosition() < endPosition);
  }

  List<LogVersion> listTermEnds(long endPosition) {
    var termEnds = new ArrayList<>(completedTerms);
    termEnds.add(new LogVersion(lastTerm, endPosition));
    return termEnds;
  }
}
