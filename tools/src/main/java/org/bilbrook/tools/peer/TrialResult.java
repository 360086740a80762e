package org.bilbrook.tools.peer;

/**
 * One run of the service or the peer at one rate.
 *
 * @param p99Us a refused or missing order counts as infinitely slow
 * @param valid false if the run was void, broke a promise or left an order undelivered
 */
public record TrialResult(
    double ordersPerSecond,
    double p50Us,
    double p99Us,
    double p999Us,
    double refusedShare,
    boolean valid) {
  private static final double MAX_REFUSED_SHARE = 1e-4;

  /** Returns whether the system carried the load, at any latency. */
  boolean carriesLoad() {
    return valid && refusedShare <= MAX_REFUSED_SHARE;
  }
}
