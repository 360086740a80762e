package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable queue of sessions, sorted by a signed 40-bit key. Indexes count in insertion order.
 */
final class SessionQueue {
  private static final int INDEX_BIT_COUNT = 24;

  private final List<ParticipantSession> sessions = new ArrayList<>();

  /** Keys in the high bits, indexes into the sessions in the low bits. */
  private long[] entries = new long[16];

  private int position;

  void clear() {
    sessions.clear();
    position = 0;
  }

  void addSession(ParticipantSession session, long key) {
    if (entries.length == sessions.size()) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[sessions.size()] = key << INDEX_BIT_COUNT | sessions.size();
    sessions.add(session);
  }

  void sortByKey() {
    Arrays.sort(entries, 0, sessions.size());
  }

  boolean hasNext() {
    return position < sessions.size();
  }

  boolean hasStarted() {
    return position > 0;
  }

  long getNextKey() {
    return entries[position] >> INDEX_BIT_COUNT;
  }

  int takeNextIndex() {
    return (int) (entries[position++] & ((1 << INDEX_BIT_COUNT) - 1));
  }

  ParticipantSession getSession(int index) {
    return sessions.get(index);
  }
}
