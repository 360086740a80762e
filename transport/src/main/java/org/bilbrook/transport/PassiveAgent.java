package org.bilbrook.transport;

import org.agrona.concurrent.Agent;

/** An agent that is on the order path only at times, such as a part of the leader on a replica. */
public interface PassiveAgent extends Agent {
  /** While this is true, the agent's {@link EventLoop} applies {@link IdlePolicy#BLOCKING}. */
  boolean isPassive();
}
