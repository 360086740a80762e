package org.bilbrook.transport;

import org.agrona.concurrent.Agent;

/** An agent that knows when its next timer is due, so that its thread need not wake sooner. */
public interface ScheduledAgent extends Agent {
  /** Returns how long an {@link EventLoop} that runs only this agent may block. */
  long getIdleTimeoutNs();
}
