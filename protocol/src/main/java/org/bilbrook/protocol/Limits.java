package org.bilbrook.protocol;

/** Fixed limits of the wire and log formats. */
public final class Limits {
  /** Gateway identifiers, including those of publishers, are in {@code [0, MAX_GATEWAY_COUNT)}. */
  public static final int MAX_GATEWAY_COUNT = 4096;

  /** Largest payload of an order or a result, in bytes. */
  public static final int MAX_PAYLOAD_LENGTH = 1024;

  /** Largest number of orders and results in one batch. */
  public static final int MAX_BATCH_RECORD_COUNT = 32 * 1024;

  /** Largest encoded batch, including a model, in bytes. */
  public static final int MAX_BATCH_LENGTH = 2 * 1024 * 1024;

  /** Largest log entry, in bytes. */
  public static final int MAX_ENTRY_LENGTH = 4 * 1024 * 1024;

  /** The unconfirmed orders that a gateway may have while its firm exceeds its outcome quota. */
  public static final int LIMITED_UNCONFIRMED_ORDER_COUNT = 256;

  private Limits() {}
}
