package org.bilbrook.client.gateway;

import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomeRequestEncoder;
import org.bilbrook.transport.Connection;

/**
 * Delivers each outcome to the listener once, in gateway sequence. It requests from the log those
 * that precede a session's first, and defers the session's outcomes meanwhile.
 */
final class OutcomeReceiver {
  private final OrderBuffer orders;
  private final GuardedListener listener;
  private final BooleanSupplier canDeliver;
  private final OutcomeBlock block = new OutcomeBlock();
  private final OutcomeRequestEncoder request =
      new OutcomeRequestEncoder()
          .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());

  /** Their orders stay in {@link #orders}, whose limit therefore bounds this buffer. */
  private ExpandableArrayBuffer deferredBlocks = new ExpandableArrayBuffer();

  private int deferredLength;
  private long nextSequence;
  private long confirmedSequence;
  private boolean isRequestPending;

  /** The first outcome that the session sends without a request. */
  private long firstSessionSequence;

  OutcomeReceiver(OrderBuffer orders, GuardedListener listener, BooleanSupplier canDeliver) {
    this.orders = orders;
    this.listener = listener;
    this.canDeliver = canDeliver;
  }

  /** Sets the first gateway sequence number to deliver. Call it before the first session. */
  void startAt(long firstSequence) {
    nextSequence = firstSequence;
  }

  /** Returns the first gateway sequence number whose outcome has not been delivered. */
  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the last gateway sequence number that the next frame confirms. */
  long advanceConfirmedSequence() {
    long limit = Math.min(nextSequence - 1, listener.getConfirmationLimit());
    confirmedSequence = Math.max(confirmedSequence, limit);
    return confirmedSequence;
  }

  void startSession(Connection connection, long firstUnconfirmedSequence) {
    firstSessionSequence = firstUnconfirmedSequence;
    deferredLength = 0;
    isRequestPending = false;
    sendDueRequest(connection);
  }

  /** Takes the blocks of an {@code Outcomes} message. */
  void onOutcomes(DirectBuffer buffer, int offset, int limit) {
    if (lacksStoredOutcomes()) {
      deferredBlocks.putBytes(deferredLength, buffer, offset, limit - offset);
      deferredLength += limit - offset;
    } else {
      deliverBlocks(buffer, offset, limit);
    }
  }

  /** Takes a {@code StoredOutcomes} message. */
  void onStoredOutcomes(
      Connection connection, long firstSequence, DirectBuffer buffer, int offset, int limit) {
    if (!isRequestPending || firstSequence > firstSessionSequence) {
      throw new FormatException(
          "stored outcomes from %d are outside the requested range [%d, %d)"
              .formatted(firstSequence, nextSequence, firstSessionSequence));
    }
    if (firstSequence > nextSequence && canDeliver.getAsBoolean()) {
      listener.onOutcomesExpired(nextSequence, firstSequence);
      if (!listener.hasFailed()) {
        nextSequence = firstSequence;
      }
    }
    deliverBlocks(buffer, offset, limit);
    if (!lacksStoredOutcomes()) {
      deliverBlocks(deferredBlocks, 0, deferredLength);
      deferredBlocks = new ExpandableArrayBuffer();
    }
    isRequestPending = false;
    sendDueRequest(connection);
  }

  /** Requests the missing outcomes, if there are any and the listener is ready for them. */
  void sendDueRequest(Connection connection) {
    if (!lacksStoredOutcomes()
        || isRequestPending
        || !listener.isReadyForStoredOutcomes()
        || !canDeliver.getAsBoolean()) {
      return;
    }
    request.firstGatewaySequence(nextSequence).endGatewaySequence(firstSessionSequence);
    isRequestPending = connection.send(request.buffer(), 0, request.limit());
  }

  private boolean lacksStoredOutcomes() {
    return nextSequence < firstSessionSequence;
  }

  private void deliverBlocks(DirectBuffer buffer, int offset, int limit) {
    for (int blockOffset = offset;
        blockOffset < limit && canDeliver.getAsBoolean();
        blockOffset += block.getLength()) {
      block.wrap(buffer, blockOffset).checkLength(limit);
      long firstSequence = block.getFirstGatewaySequence();
      long endSequence = block.getNextGatewaySequence();
      if (firstSequence > nextSequence || endSequence > orders.getNextSequence()) {
        throw new FormatException(
            "outcomes [%d, %d) do not continue the outstanding orders [%d, %d)"
                .formatted(firstSequence, endSequence, nextSequence, orders.getNextSequence()));
      }
      deliverOutcomes(firstSequence, endSequence);
    }
  }

  private void deliverOutcomes(long firstSequence, long endSequence) {
    while (nextSequence < endSequence && canDeliver.getAsBoolean()) {
      if (block.isRefusal()) {
        listener.onRefused(nextSequence, block.getRefusalReason());
      } else {
        long sequence = block.getSequence((int) (nextSequence - firstSequence));
        listener.onAcknowledged(nextSequence, sequence, block.getDeclaredBoundNs());
      }
      if (!listener.hasFailed()) {
        nextSequence++;
      }
    }
  }
}
