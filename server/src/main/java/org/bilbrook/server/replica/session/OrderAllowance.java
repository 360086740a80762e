package org.bilbrook.server.replica.session;

/**
 * At market time {@code timeNs}, a gateway's rate limit admitted orders below {@code
 * sequenceLimit}.
 */
record OrderAllowance(long sequenceLimit, long timeNs) {
  static final OrderAllowance NONE = new OrderAllowance(0, 0);
}
