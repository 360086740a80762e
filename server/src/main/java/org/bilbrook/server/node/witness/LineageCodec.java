package org.bilbrook.server.node.witness;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.witness.Lineage.Span;

/**
 * Encodes lineages for messages, snapshots, files and receipts, each of which has the version. A
 * lineage is its span count and the four fields of each span, all as i64. The sites are encoded
 * separately, so that 0.4.0 reads the lineages: the epoch and the site's identifier of each, as
 * i64. So are the fingerprints: the last leadership, the last index and the fingerprint of each.
 */
public final class LineageCodec {
  private static final int SPAN_LENGTH = 4 * Long.BYTES;
  private static final int SITE_LENGTH = 2 * Long.BYTES;

  private static final int FINGERPRINT_LENGTH = 3 * Long.BYTES;

  private record CommitId(long leadershipId, long index) {}

  private LineageCodec() {}

  public static byte[] encodeLineage(Lineage lineage) {
    return encodeLineages(List.of(lineage));
  }

  public static byte[] encodeLineages(List<Lineage> lineages) {
    List<List<Span>> spanLists = lineages.stream().map(Lineage::listSpans).toList();
    int length = spanLists.stream().mapToInt(it -> Long.BYTES + it.size() * SPAN_LENGTH).sum();
    byte[] bytes = new byte[length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    for (List<Span> spans : spanLists) {
      buffer.putLong(spans.size());
      for (Span span : spans) {
        buffer.putLong(span.epoch()).putLong(span.leadershipId());
        buffer.putLong(span.lastIndex()).putLong(span.nextSequence());
      }
    }
    return bytes;
  }

  public static byte[] encodeSites(List<Lineage> lineages) {
    ByteBuffer buffer = ByteBuffer.allocate(lineages.size() * SITE_LENGTH).order(LITTLE_ENDIAN);
    lineages.forEach(it -> buffer.putLong(it.getEpoch()).putLong(it.siteId()));
    return buffer.array();
  }

  /** Returns {@code lineages} with the sites that the remaining bytes of {@code buffer} list. */
  public static List<Lineage> applySites(List<Lineage> lineages, ByteBuffer buffer) {
    Map<Long, Long> siteIdsByEpoch = new HashMap<>();
    while (buffer.order(LITTLE_ENDIAN).remaining() >= SITE_LENGTH) {
      long epoch = buffer.getLong();
      long siteId = buffer.getLong();
      if (siteId != Lineage.UNKNOWN_SITE_ID) {
        siteIdsByEpoch.put(epoch, siteId);
      }
    }
    return lineages.stream()
        .map(it -> it.withSiteId(siteIdsByEpoch.getOrDefault(it.getEpoch(), it.siteId())))
        .toList();
  }

  public static byte[] encodeFingerprints(List<Lineage> lineages) {
    List<Lineage> encoded = lineages.stream().filter(Lineage::hasFingerprint).toList();
    var buffer = ByteBuffer.allocate(encoded.size() * FINGERPRINT_LENGTH).order(LITTLE_ENDIAN);
    for (Lineage lineage : encoded) {
      buffer.putLong(lineage.lastSpan().leadershipId()).putLong(lineage.getLastIndex());
      buffer.putLong(lineage.fingerprint());
    }
    return buffer.array();
  }

  /**
   * Returns {@code lineages} with the fingerprints that the remaining bytes of {@code buffer} list.
   * Lineages with the same end get those of that end in order.
   */
  public static List<Lineage> applyFingerprints(List<Lineage> lineages, ByteBuffer buffer) {
    Map<CommitId, Queue<Long>> fingerprintsByCommit = new HashMap<>();
    while (buffer.order(LITTLE_ENDIAN).remaining() >= FINGERPRINT_LENGTH) {
      fingerprintsByCommit
          .computeIfAbsent(
              new CommitId(buffer.getLong(), buffer.getLong()), _ -> new ArrayDeque<>())
          .add(buffer.getLong());
    }
    List<Lineage> result = new ArrayList<>();
    for (Lineage lineage : lineages) {
      var commit = new CommitId(lineage.lastSpan().leadershipId(), lineage.getLastIndex());
      Long fingerprint = fingerprintsByCommit.getOrDefault(commit, new ArrayDeque<>()).poll();
      result.add(fingerprint == null ? lineage : lineage.withFingerprint(fingerprint));
    }
    return result;
  }

  /** Decodes one lineage, or throws {@link FormatException}. */
  public static Lineage decodeLineage(byte[] bytes) {
    return readLineage(ByteBuffer.wrap(bytes));
  }

  /** Decodes the remaining bytes of {@code buffer}, or throws {@link FormatException}. */
  public static List<Lineage> decodeLineages(ByteBuffer buffer) {
    List<Lineage> lineages = new ArrayList<>();
    while (buffer.hasRemaining()) {
      lineages.add(readLineage(buffer));
    }
    return lineages;
  }

  static Lineage readLineage(ByteBuffer buffer) {
    long spanCount = buffer.order(LITTLE_ENDIAN).remaining() < Long.BYTES ? 0 : buffer.getLong();
    if (spanCount < 1 || spanCount > buffer.remaining() / SPAN_LENGTH) {
      throw new FormatException(
          "a lineage has span count " + spanCount + " and " + buffer.remaining() + " bytes");
    }
    List<Span> spans = new ArrayList<>();
    while (spans.size() < spanCount) {
      spans.add(new Span(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong()));
    }
    return Lineage.fromSpans(spans);
  }
}
