package org.bilbrook.checker;

/**
 * How much one host delayed the run in an interval of true time. No figure comes from the service.
 *
 * @param stallShare the largest share of the interval for which one thread waited for a CPU or one
 *     load thread lagged, plus the largest steal share of one CPU; 1 if it cannot be measured
 * @param slowSyncShare the share of the interval in which a probe's disk syncs were slow
 */
public record HostDelay(long startNs, long endNs, double stallShare, double slowSyncShare) {}
