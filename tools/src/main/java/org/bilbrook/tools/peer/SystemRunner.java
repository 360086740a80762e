package org.bilbrook.tools.peer;

import java.io.IOException;

/** Runs the service or the peer once, on a new cluster. */
@FunctionalInterface
interface SystemRunner {
  /**
   * With {@code isBare}, orders are timed to their acknowledgement instead of their last delivery.
   *
   * @throws IOException if the run gave no measurement
   */
  TrialResult runTrial(TrialLoad load, boolean isBare) throws IOException, InterruptedException;
}
