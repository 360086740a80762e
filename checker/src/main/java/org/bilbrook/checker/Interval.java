package org.bilbrook.checker;

/** A period of true time; {@code endNs} is {@link RunDescription#NEVER} while it lasts. */
record Interval(long startNs, long endNs) {}
