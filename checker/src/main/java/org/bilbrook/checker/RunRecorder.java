package org.bilbrook.checker;

/**
 * Receives everything that the load threads observe during one run.
 *
 * <p>All times are true time in epoch nanoseconds. The streams of different threads are not
 * synchronized with each other: a batch can be recorded before or after the acknowledgements of its
 * orders. Every event consists of primitive values, so that a load process on another machine can
 * write its streams to a file that is replayed into the checker afterwards.
 */
public interface RunRecorder {
  /** Creates the recorder of one gateway thread. Each gateway belongs to exactly one recorder. */
  GatewayRecorder createGatewayRecorder();

  /** Creates the recorder of one participant thread. Each participant belongs to exactly one. */
  DeliveryRecorder createDeliveryRecorder();

  /** Returns the single recorder of batch contents. */
  FeedRecorder getFeedRecorder();
}
