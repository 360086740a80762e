package org.bilbrook.server.node.witness;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a committed prefix of the log by the leaderships that wrote it. A rollback can repeat
 * terms, indexes and sequence numbers, but not a leadership's random identifier.
 *
 * @param earlierSpans oldest first; all versions of one leadership's lineage share the list
 * @param siteId of the last span's epoch. An epoch ends only those of its own site, so a copy of
 *     the cluster does not end the original's
 * @param fingerprint of the last entry, or {@link #NO_FINGERPRINT}. It tells apart the histories of
 *     a leader and of its resumed memory snapshot, which have the same leadership
 */
public record Lineage(List<Span> earlierSpans, Span lastSpan, long siteId, long fingerprint) {
  public static final long NO_FINGERPRINT = 0;

  /** The site of an epoch whose leaders precede 0.5.0. */
  public static final long UNKNOWN_SITE_ID = 0;

  /** In a report, replaces a site that the witness has seen at the receiver's address. */
  public static final long RECEIVER_SITE_ID = -1;

  /** Stands for all leaderships of the releases before 0.4.0, which logged no identifier. */
  public static final long UNIDENTIFIED_LEADERSHIP_ID = 0;

  public static final int MAX_SPAN_COUNT = 1024;

  /** The lineage of a log without entries. */
  public static final Lineage EMPTY =
      new Lineage(List.of(), new Span(0, UNIDENTIFIED_LEADERSHIP_ID, 0, 1));

  /** A summary has every span up to this distance from the last, and then its powers. */
  private static final int SUMMARY_DISTANCE_BASE = 4;

  /**
   * The entries of one leadership.
   *
   * @param epoch the log's epoch
   * @param lastIndex the log index of the last entry
   * @param nextSequence the first sequence number that no firm can have learned by that entry
   */
  public record Span(long epoch, long leadershipId, long lastIndex, long nextSequence) {}

  /** Creates a lineage of an unknown site. */
  public Lineage(List<Span> earlierSpans, Span lastSpan) {
    this(earlierSpans, lastSpan, UNKNOWN_SITE_ID, NO_FINGERPRINT);
  }

  static Lineage fromSpans(List<Span> spans) {
    return new Lineage(List.copyOf(spans.subList(0, spans.size() - 1)), spans.getLast());
  }

  public long getEpoch() {
    return lastSpan.epoch;
  }

  public long getLastIndex() {
    return lastSpan.lastIndex;
  }

  /** Returns this lineage with another end of its last span. */
  public Lineage withEnd(long lastIndex, long nextSequence) {
    return new Lineage(
        earlierSpans,
        new Span(lastSpan.epoch, lastSpan.leadershipId, lastIndex, nextSequence),
        siteId,
        NO_FINGERPRINT);
  }

  public Lineage withSiteId(long newSiteId) {
    return new Lineage(earlierSpans, lastSpan, newSiteId, fingerprint);
  }

  public Lineage withFingerprint(long newFingerprint) {
    return new Lineage(earlierSpans, lastSpan, siteId, newFingerprint);
  }

  public Lineage withEarlierSpans(List<Span> spans) {
    return new Lineage(spans, lastSpan, siteId, fingerprint);
  }

  public boolean hasFingerprint() {
    return fingerprint != NO_FINGERPRINT;
  }

  /** Returns this lineage with its last span under a leadership that no log has. */
  public Lineage createFork() {
    var span = new Span(lastSpan.epoch, fingerprint, lastSpan.lastIndex, lastSpan.nextSequence);
    return new Lineage(earlierSpans, span, siteId, NO_FINGERPRINT);
  }

  /** Returns this lineage with the span of {@code leadershipId} under one that no log has. */
  public Lineage createForkAt(long leadershipId) {
    List<Span> spans = listSpans();
    spans.replaceAll(
        it ->
            it.leadershipId == leadershipId
                ? new Span(it.epoch, -leadershipId, it.lastIndex, it.nextSequence)
                : it);
    return fromSpans(spans).withSiteId(siteId);
  }

  /** Returns whether {@code leadershipId} has an entry at or beyond {@code position}. */
  public boolean reachesPosition(long leadershipId, long position) {
    Span span = findSpan(leadershipId);
    return span != null && span.lastIndex >= position;
  }

  public boolean hasKnownSite() {
    return siteId != UNKNOWN_SITE_ID;
  }

  /** Returns this lineage with an empty span appended, and without the oldest if it is full. */
  public Lineage withLeadership(long epoch, long leadershipId) {
    List<Span> spans = listSpans();
    spans.add(new Span(epoch, leadershipId, lastSpan.lastIndex, lastSpan.nextSequence));
    return fromSpans(spans.subList(Math.max(0, spans.size() - MAX_SPAN_COUNT), spans.size()))
        .withSiteId(siteId);
  }

  /**
   * Returns whether {@code other} is a prefix of this lineage. One that ends before the oldest span
   * of a full lineage cannot be checked, and counts as a prefix.
   */
  public boolean coversLineage(Lineage other) {
    Span span = findSpan(other.lastSpan.leadershipId);
    if (span == null && earlierSpans.size() == MAX_SPAN_COUNT - 1) {
      span = earlierSpans.getFirst();
    }
    return span != null && other.getLastIndex() <= span.lastIndex;
  }

  /** Like {@link #coversLineage}, and false unless both end in the same epoch. */
  public boolean coversInEpoch(Lineage other) {
    return getEpoch() == other.getEpoch() && coversLineage(other);
  }

  /** Returns the last span of the longest prefix that provably is common, or null. */
  public @Nullable Span findCommonEnd(Lineage other) {
    for (Span span : listSpans().reversed()) {
      Span otherSpan = other.findSpan(span.leadershipId);
      if (otherSpan != null) {
        return otherSpan.nextSequence < span.nextSequence ? otherSpan : span;
      }
    }
    return null;
  }

  /** Returns whether both lineages have an identified leadership of {@code epoch} in common. */
  public boolean sharesLeadership(Lineage other, long epoch) {
    return listSpans().stream()
        .anyMatch(
            it ->
                it.epoch == epoch
                    && it.leadershipId != UNIDENTIFIED_LEADERSHIP_ID
                    && other.findSpan(it.leadershipId) != null);
  }

  /** Returns the distinct epochs of the spans, oldest first. */
  public List<Long> listEpochs() {
    return listSpans().stream().map(Span::epoch).distinct().toList();
  }

  /**
   * Returns at most nine of the spans: the last five, older ones at growing distances, and the last
   * of the previous epoch.
   */
  Lineage createSummary() {
    List<Span> spans = listSpans().reversed();
    List<Span> selected = new ArrayList<>();
    int nextDistance = 0;
    for (int distance = 0; distance < spans.size(); distance++) {
      Span span = spans.get(distance);
      if (span.epoch != getEpoch()) {
        selected.addFirst(span);
        break;
      }
      if (distance == nextDistance) {
        selected.addFirst(span);
        nextDistance =
            distance < SUMMARY_DISTANCE_BASE ? distance + 1 : distance * SUMMARY_DISTANCE_BASE;
      }
    }
    return fromSpans(selected).withSiteId(siteId).withFingerprint(fingerprint);
  }

  public boolean hasSameLeadership(Lineage other) {
    return lastSpan.leadershipId == other.lastSpan.leadershipId;
  }

  List<Span> listSpans() {
    List<Span> spans = new ArrayList<>(earlierSpans);
    spans.add(lastSpan);
    return spans;
  }

  private @Nullable Span findSpan(long leadershipId) {
    if (lastSpan.leadershipId == leadershipId) {
      return lastSpan;
    }
    for (int index = earlierSpans.size() - 1; index >= 0; index--) {
      if (earlierSpans.get(index).leadershipId == leadershipId) {
        return earlierSpans.get(index);
      }
    }
    return null;
  }
}
