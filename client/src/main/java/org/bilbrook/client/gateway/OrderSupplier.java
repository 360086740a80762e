package org.bilbrook.client.gateway;

/**
 * Lets an application that stamps orders before it submits them keep the watermark rule: a frame's
 * clock reading promises that every order with an earlier stamp has been sent.
 */
@FunctionalInterface
public interface OrderSupplier {
  /**
   * Submits every order that is already stamped. Called just before and just after each frame's
   * clock reading, so that the second call, whose duration looks like network delay, is short.
   */
  void submitPendingOrders();
}
