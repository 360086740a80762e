package org.bilbrook.tools.simulate;

import java.util.random.RandomGenerator;

/** A delay on top of a scenario's, as a function of the flow and of scenario time. */
@FunctionalInterface
public interface ExtraDelay {
  /** One direction of one connection. */
  record Flow(int gatewayId, int ingressIndex, boolean isUplink) {}

  /** Draws the delay of a message that is sent at {@code timeNs}. It can be negative. */
  double drawDelayNs(Flow flow, long timeNs, RandomGenerator random);
}
