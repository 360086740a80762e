package org.bilbrook.server.relay;

/**
 * One feed in a relay's status.
 *
 * @param pathDelayNs the measured one-way delay, or -1 until it is known
 * @param compensationNs how much earlier than the release time its keys are sent
 * @param backlogNs age of the oldest released batch that it lacked at its last report, or -1 if
 *     that is not in the spool
 * @param isPathOutlier whether its delay is not pinned, and far above the median of its zone
 * @param isLate whether it is catching up, silent or beyond the spread target
 * @param isLaggingPublisher whether its firm is a publisher, and it is replaying, silent or over a
 *     second behind
 */
public record ParticipantStatus(
    int firmId,
    String firm,
    String zone,
    int pathDelayNs,
    int compensationNs,
    long backlogNs,
    boolean isPathOutlier,
    boolean isLate,
    boolean isLaggingPublisher) {}
