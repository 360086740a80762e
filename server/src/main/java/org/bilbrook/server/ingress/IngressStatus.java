package org.bilbrook.server.ingress;

import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one ingress worker. Counts are totals since the process started.
 *
 * @param isReady whether the worker has market time, the firm registry and a leader
 * @param isEvacuating whether the leader moves its gateways away, because it is slow or stopping
 * @param gatewayCount established sessions
 * @param frameIntervalNs time between the frames of a trading gateway
 * @param retainedBytes memory of the fragments that are not yet resolved
 * @param datagramCount frames that arrived as datagrams
 * @param streamRequestCount times that a lost or overdue datagram was requested on the stream
 * @param acceptedCount orders and results passed to the leader for sequencing
 * @param flooredRunCount runs in which an order was raised to its gateway's watermark
 * @param expiredWaitCount times that slots were closed without a late gateway's watermark
 * @param moveCount requests that a gateway move to or from this worker
 * @param windowP50Ns median age of a slot's start when it closed, over the last second
 * @param windowP99Ns 99th percentile of the same
 */
public record IngressStatus(
    int sourceId,
    boolean isReady,
    boolean isEvacuating,
    int gatewayCount,
    long frameIntervalNs,
    long retainedBytes,
    long frameCount,
    long datagramCount,
    long streamRequestCount,
    long replyCount,
    long acceptedCount,
    Map<RefusalReason, Long> refusedCounts,
    long flooredRunCount,
    long expiredWaitCount,
    long disconnectCount,
    long moveCount,
    long windowP50Ns,
    long windowP99Ns,
    @Nullable SlowestGateway slowestGateway,
    List<GatewayClockReport> gateways,
    List<GatewayClockReport> degradedGateways) {

  /** The gateway that holds slots open for longest, {@code waitNs}, and so sets the window. */
  public record SlowestGateway(int gatewayId, String firm, long transitNs, long waitNs) {}
}
