package org.bilbrook.server.ingress;

/** The measurements of a worker's fragments that {@link OverloadDetector} controls. */
interface Backlog {
  /** Returns the total length of the sealed, unresolved fragments, without their results. */
  long getBacklogLength();

  /** Returns the total length of all fragments that have been resolved, without their results. */
  long getResolvedLength();

  /** Returns the time since the oldest unresolved fragment was sealed, or 0 if there is none. */
  long getBacklogAgeNs(long nowNs);
}
