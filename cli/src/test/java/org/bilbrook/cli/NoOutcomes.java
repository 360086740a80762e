package org.bilbrook.cli;

import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.protocol.RefusalReason;

/** Ignores every outcome. */
final class NoOutcomes implements GatewayListener {
  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {}
}
