package org.bilbrook.checker;

/**
 * An interval of true time in which a host or a client's thread did not work promptly.
 *
 * @param delayNs the longest delay that it can have caused
 */
public record Stall(long startNs, long endNs, long delayNs) {}
