package org.bilbrook.tools.load;

/**
 * The state of one simulated client at one moment.
 *
 * @param index the gateway's identifier or the participant's index
 * @param nodeName the ingress or relay that the client uses or tries; empty while it is killed
 * @param isReady whether a gateway is logged on, or a participant is live
 * @param isScheduleComplete whether the client has no further order to submit
 * @param outstandingCount a gateway's orders without an outcome
 * @param lastSequence the highest sequence number acknowledged or delivered, or 0
 * @param lastOrderTimeNs the corrected time of the last order that a participant has, or 0
 * @param disconnectCount the sessions that the client has lost or left
 * @param feedBytes the size of the batches that a participant has received
 * @param feedRecordCount the records in those batches
 */
public record ClientStatus(
    int index,
    String nodeName,
    boolean isReady,
    boolean isScheduleComplete,
    long acknowledgedCount,
    long refusedCount,
    long outstandingCount,
    long lastSequence,
    long lastOrderTimeNs,
    int disconnectCount,
    long feedBytes,
    long feedRecordCount) {}
