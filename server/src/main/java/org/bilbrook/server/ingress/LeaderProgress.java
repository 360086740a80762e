package org.bilbrook.server.ingress;

import org.bilbrook.protocol.sbe.gateway.ServerProgressEncoder;

/**
 * How far a worker's exchange with a leader has come. It stands still without a leader, so a client
 * that compares two workers can tell an outage from one worker's isolation, which the worker
 * cannot.
 */
final class LeaderProgress {
  private long epoch;
  private long term;
  private long positionNs;
  private boolean isDraining;

  void update(long newEpoch, long newTerm, long newPositionNs, boolean isNowDraining) {
    epoch = newEpoch;
    term = newTerm;
    positionNs = newPositionNs;
    isDraining = isNowDraining;
  }

  void encode(ServerProgressEncoder encoder) {
    encoder.epoch(epoch).term(term).positionNs(positionNs).isDraining((short) (isDraining ? 1 : 0));
  }
}
