package org.bilbrook.tools.peer;

/**
 * One run of the service or the peer at one rate.
 *
 * @param p99Us the service's delivery latency, or the peer's acknowledgement latency; an order
 *     without an acknowledgement counts as infinitely slow
 * @param valid false if the run was void or broke a promise
 */
public record TrialResult(
    double ordersPerSecond, double p50Us, double p99Us, double p999Us, boolean valid) {}
