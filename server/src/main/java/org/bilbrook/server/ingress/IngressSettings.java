package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.bilbrook.protocol.SettingRanges.checkRange;

import org.bilbrook.server.node.config.HostSize;

/**
 * The {@code [ingress]} table of the cluster file. The measurements behind the defaults are in
 * journal/frame-interval.md and journal/window-closing.md.
 *
 * @param slotNs granularity at which windows close and fragments are sent; equal on all ingresses
 * @param frameIntervalNs time between the frames of a trading gateway. A worker lengthens it when
 *     it would receive more than {@code maxFramesPerSecond}
 * @param maxFramesPerSecond periodic frames that one worker requests from all its gateways; a
 *     datagram counts as 0.7
 * @param slackNs how late a frame may be before the wait is charged to its firm
 * @param maxSharedStallNs longest wait when the gateways of many firms are late together
 * @param silenceTimeoutNs silence after which a gateway leaves its ingress, and after which an
 *     ingress that cannot reach the replicas disconnects its gateways. It must be below the
 *     leader's {@code eviction_timeout}. An ingress leaves a replica after twice this, or later:
 *     see {@link ReplicaSilenceTimeout}
 * @param maxRetainedBytes memory of a node for orders that are not yet committed, divided among its
 *     workers. The heaviest senders are refused from half of it on
 * @param datagrams whether gateways may send frames as datagrams, which cost less than TLS. Each
 *     uses them only while they arrive as well as its stream; see journal/datagram-frames.md
 * @param alignedFrames whether all gateways send their periodic frames just after one slot boundary
 *     while the load has lengthened their interval. That shortens the window, and the leader merges
 *     fewer batches. Off in the small-host profile, where it has not been measured and a burst has
 *     no spare CPU; see journal/latency-tail.md
 */
public record IngressSettings(
    long slotNs,
    long frameIntervalNs,
    int maxFramesPerSecond,
    long slackNs,
    long maxSharedStallNs,
    long silenceTimeoutNs,
    long maxRetainedBytes,
    boolean datagrams,
    boolean alignedFrames) {
  public static final IngressSettings DEFAULTS = createDefaults(HostSize.MIN_LARGE_HOST_CORE_COUNT);

  private static final int SMALL_HOST_FACTOR = 4;

  /** Validates the values. */
  public IngressSettings {
    checkRange("slot", slotNs, MICROSECONDS.toNanos(50), MILLISECONDS.toNanos(50), "ns");
    checkRange(
        "frame_interval",
        frameIntervalNs,
        MICROSECONDS.toNanos(100),
        MILLISECONDS.toNanos(20),
        "ns");
    checkRange("max_frames_per_second", maxFramesPerSecond, 1000, 10_000_000, "");
    checkRange("slack", slackNs, 0, MILLISECONDS.toNanos(1000), "ns");
    checkRange("max_shared_stall", maxSharedStallNs, 0, MILLISECONDS.toNanos(5000), "ns");
    checkRange(
        "silence_timeout",
        silenceTimeoutNs,
        MILLISECONDS.toNanos(100),
        MILLISECONDS.toNanos(60_000),
        "ns");
    checkRange("max_retained_bytes", maxRetainedBytes, 1 << 20, 1L << 36, "");
  }

  /** Returns the defaults, or the small-host profile if {@code coreCount} is below 8. */
  public static IngressSettings createDefaults(int coreCount) {
    int factor = HostSize.isSmall(coreCount) ? SMALL_HOST_FACTOR : 1;
    return new IngressSettings(
        factor * MICROSECONDS.toNanos(500),
        factor * MILLISECONDS.toNanos(1),
        factor == 1 ? 60_000 : 2500 * coreCount,
        factor * MILLISECONDS.toNanos(1),
        MILLISECONDS.toNanos(factor == 1 ? 120 : 150),
        factor * MILLISECONDS.toNanos(150),
        384L << 20,
        true,
        factor == 1);
  }
}
