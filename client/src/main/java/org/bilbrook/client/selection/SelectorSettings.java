package org.bilbrook.client.selection;

/**
 * The parameters of an {@link EndpointSelector}.
 *
 * @param spreadKey orders the nodes after the first, so that clients with different keys have
 *     different standbys; empty keeps the order of the list
 * @param firstDialDelayNs the time in which only the first endpoint is tried, unless it fails
 * @param dialIntervalNs between concurrent attempts while no healthy server is active
 * @param standbyDelayNs before each attempt while the active server is healthy
 * @param maxLagNs a server is behind if it takes longer to reach the position of another, or to
 *     receive any of the client's outstanding frames
 * @param returnIntervalNs a request to return is ignored for this long after an activation
 * @param maxExtraTransitNs a server is impaired if its path is lastingly slower by more
 */
public record SelectorSettings(
    String spreadKey,
    long firstDialDelayNs,
    long dialIntervalNs,
    long standbyDelayNs,
    long maxLagNs,
    long returnIntervalNs,
    long maxExtraTransitNs) {}
