package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.StripeDecoder;
import org.bilbrook.protocol.sbe.feed.StripeEncoder;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds each ciphertext from the first stripes that suffice, and ignores the last one. An edge
 * with children forwards a stripe when it arrives or when the others yield it, whichever is first.
 */
final class StripeAssembler {
  /** Receives a ciphertext whose buffer is valid only during the call. */
  interface Receiver {
    void onCiphertext(long batchNumber, Ciphertext ciphertext);
  }

  /** About a second of the peak rate by which the parents that are needed may differ. */
  private static final long MAX_PENDING_BYTES = 128 << 20;

  private static final int MAX_PENDING_COUNT = 4096;
  private static final int MAX_SPARE_COUNT = 32;

  /** The part of {@link #MAX_PENDING_BYTES} that spare assemblies may occupy. */
  private static final long MAX_SPARE_BYTES = 16 << 20;

  private static final class Assembly {
    final ExpandableArrayBuffer stripes = new ExpandableArrayBuffer();
    final UnsafeBuffer headerBuffer = new UnsafeBuffer(new byte[StripeDecoder.BLOCK_LENGTH]);

    /** Valid once the stripes suffice. */
    final StripeDecoder header =
        new StripeDecoder()
            .wrap(headerBuffer, 0, StripeDecoder.BLOCK_LENGTH, StripeDecoder.SCHEMA_VERSION);

    int totalLength;
    int stripeMask;
  }

  private final StripeLayout layout;
  private final MarketClock marketClock;
  private final Receiver receiver;
  private final @Nullable ChildRelays children;
  private final StripeEncoder header = new FeedCodec().startMessage(new StripeEncoder());
  private final TreeMap<Long, Assembly> assembliesById = new TreeMap<>(StripeAssembler::compareIds);
  private final ArrayDeque<Assembly> spares = new ArrayDeque<>();
  private long pendingBytes;
  private long spareBytes;
  private long lastCompletedId;
  private long completionTimeNs;
  private int sufficientCount;

  StripeAssembler(
      StripeLayout layout,
      MarketClock marketClock,
      @Nullable ChildRelays children,
      Receiver receiver) {
    this.children = children;
    this.layout = layout;
    this.marketClock = marketClock;
    this.receiver = receiver;
  }

  /** Takes a stripe, whose body is at {@code bodyOffset} of its buffer. */
  void addStripe(StripeDecoder stripe, int bodyOffset, int bodyLength, long nowNs) {
    checkStripe(stripe, bodyLength);
    long id = stripe.ciphertextId();
    if (isObsolete(id)) {
      return;
    }
    int dataStripeCount = layout.getDataStripeCount();
    if (dataStripeCount == 1) {
      completeCiphertext(stripe, stripe.buffer(), bodyOffset);
      return;
    }
    Assembly assembly =
        assembliesById.computeIfAbsent(id, _ -> startAssembly(stripe.totalLength()));
    if (assembly.totalLength != stripe.totalLength()) {
      throw new FormatException("the stripes of ciphertextId " + id + " differ in totalLength");
    }
    if ((assembly.stripeMask >> stripe.stripeIndex() & 1) != 0) {
      return;
    }
    forwardStripe(stripe, stripe.stripeIndex(), stripe.buffer(), bodyOffset, bodyLength);
    assembly.stripes.putBytes(
        stripe.stripeIndex() * bodyLength, stripe.buffer(), bodyOffset, bodyLength);
    assembly.stripeMask |= 1 << stripe.stripeIndex();
    if (Integer.bitCount(assembly.stripeMask) == dataStripeCount) {
      assembly.headerBuffer.putBytes(
          0, stripe.buffer(), stripe.offset(), StripeDecoder.BLOCK_LENGTH);
      sufficientCount++;
    }
    completeDueAssemblies(nowNs);
  }

  /**
   * Completes the assemblies that have enough stripes, in order. A new parent's first stripe can
   * make one sufficient while earlier ones still wait for a slower parent.
   */
  void completeDueAssemblies(long nowNs) {
    while (!assembliesById.isEmpty()) {
      Assembly first = assembliesById.firstEntry().getValue();
      if (isSufficient(first)) {
        completeAssembly(first);
        completionTimeNs = nowNs;
      } else if ((sufficientCount == 0 || isWithinGapTimeout(nowNs))
          && pendingBytes + spareBytes <= MAX_PENDING_BYTES
          && assembliesById.size() <= MAX_PENDING_COUNT) {
        return;
      }
      assembliesById.pollFirstEntry();
      pendingBytes -= first.stripes.capacity();
      if (spares.size() < MAX_SPARE_COUNT
          && spareBytes + first.stripes.capacity() <= MAX_SPARE_BYTES) {
        spareBytes += first.stripes.capacity();
        spares.addLast(first);
      }
    }
  }

  void discardStripes() {
    assembliesById.clear();
    pendingBytes = 0;
    sufficientCount = 0;
    acceptAnyIdentifier();
  }

  void acceptAnyIdentifier() {
    lastCompletedId = 0;
  }

  /** An identifier holds only the low 24 bits of the term, so identifiers wrap around. */
  private static int compareIds(long firstId, long secondId) {
    return Long.signum(firstId - secondId);
  }

  private boolean isObsolete(long id) {
    return lastCompletedId != 0 && compareIds(id, lastCompletedId) <= 0;
  }

  private void checkStripe(StripeDecoder stripe, int bodyLength) {
    if (stripe.dataStripeCount() != layout.getDataStripeCount()) {
      throw new FormatException(
          "dataStripeCount is %d, but the parents in this relay's cluster file give %d"
              .formatted(stripe.dataStripeCount(), layout.getDataStripeCount()));
    }
    if (stripe.stripeIndex() > layout.getDataStripeCount()
        || stripe.batchNumber() < 1
        || stripe.fullLength() < 0
        || stripe.fullLength() > stripe.totalLength()
        || stripe.totalLength() > BatchEncryptor.MAX_MESSAGE_LENGTH
        || bodyLength != layout.getStripeLength(stripe.totalLength())) {
      throw new FormatException("a stripe of length " + bodyLength + " has the fields " + stripe);
    }
  }

  /** Sends the stripe {@code index} of the ciphertext to which {@code stripe} belongs. */
  private void forwardStripe(
      StripeDecoder stripe, int index, DirectBuffer body, int bodyOffset, int bodyLength) {
    if (children != null) {
      header
          .buffer()
          .putBytes(header.offset(), stripe.buffer(), stripe.offset(), StripeDecoder.BLOCK_LENGTH);
      header.stripeIndex((short) index);
      children.sendStripe(
          index, stripe.batchNumber(), header.buffer(), body, bodyOffset, bodyLength);
    }
  }

  private Assembly startAssembly(int totalLength) {
    spareBytes -= spares.isEmpty() ? 0 : spares.getLast().stripes.capacity();
    Assembly assembly = spares.isEmpty() ? new Assembly() : spares.removeLast();
    assembly.totalLength = totalLength;
    assembly.stripeMask = 0;
    assembly.stripes.checkLimit(
        (layout.getDataStripeCount() + 1) * layout.getStripeLength(totalLength));
    pendingBytes += assembly.stripes.capacity();
    return assembly;
  }

  private void completeCiphertext(StripeDecoder stripe, DirectBuffer buffer, int offset) {
    lastCompletedId = stripe.ciphertextId();
    receiver.onCiphertext(
        stripe.batchNumber(),
        new Ciphertext(
            lastCompletedId,
            buffer,
            offset,
            stripe.fullLength(),
            stripe.totalLength(),
            marketClock.getTimeNs()));
  }

  private boolean isWithinGapTimeout(long nowNs) {
    return lastCompletedId != 0 && nowNs - completionTimeNs < KeyReorderBuffer.GAP_TIMEOUT_NS;
  }

  private boolean isSufficient(Assembly assembly) {
    return Integer.bitCount(assembly.stripeMask) >= layout.getDataStripeCount();
  }

  private void completeAssembly(Assembly assembly) {
    sufficientCount--;
    int dataStripeCount = layout.getDataStripeCount();
    int missingIndex = Integer.numberOfTrailingZeros(~assembly.stripeMask);
    if (missingIndex < dataStripeCount
        || (missingIndex == dataStripeCount
            && children != null
            && children.isSubscribed(missingIndex))) {
      int length = layout.getStripeLength(assembly.totalLength);
      layout.restoreStripe(assembly.stripes.byteArray(), length, missingIndex);
      forwardStripe(assembly.header, missingIndex, assembly.stripes, missingIndex * length, length);
    }
    completeCiphertext(assembly.header, assembly.stripes, 0);
  }
}
