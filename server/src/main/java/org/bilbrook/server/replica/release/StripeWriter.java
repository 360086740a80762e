package org.bilbrook.server.replica.release;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.StripeEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.StripeLayout;

/**
 * Divides each ciphertext into data stripes and their parity, and sends them to the root relays.
 */
final class StripeWriter {
  private final StripeLayout layout;
  private final ChildRelays children;
  private final StripeEncoder header = new FeedCodec().startMessage(new StripeEncoder());

  StripeWriter(StripeLayout layout, ChildRelays children) {
    this.layout = layout;
    this.children = children;
  }

  /** Sends the ciphertexts of {@code key}, and uses the buffer's space beyond {@code length}. */
  void sendStripes(TreeKeyDecoder key, ExpandableArrayBuffer ciphertexts, int length) {
    int dataStripeCount = layout.getDataStripeCount();
    int stripeLength = layout.getStripeLength(length);
    header
        .epoch(key.epoch())
        .ciphertextId(key.ciphertextId())
        .batchNumber(key.batchNumber())
        .totalLength(length)
        .fullLength(key.fullLength())
        .dataStripeCount((short) dataStripeCount);
    ciphertexts.checkLimit((dataStripeCount + 1) * stripeLength);
    for (int index = 0; index < dataStripeCount; index++) {
      sendStripe(index, key.batchNumber(), ciphertexts, stripeLength);
    }
    // The parity of a single stripe is that stripe, so every parent carries stripe 0 instead.
    if (dataStripeCount > 1) {
      layout.restoreStripe(ciphertexts.byteArray(), stripeLength, dataStripeCount);
      sendStripe(dataStripeCount, key.batchNumber(), ciphertexts, stripeLength);
    }
  }

  private void sendStripe(int index, long batchNumber, DirectBuffer stripes, int stripeLength) {
    header.stripeIndex((short) index);
    children.sendStripe(
        index, batchNumber, header.buffer(), stripes, index * stripeLength, stripeLength);
  }
}
