package org.bilbrook.tools.peer;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.protocol.DataHeaderFlyweight;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/** The peer's settings, shared by its nodes and its client; see journal/peer.md. */
final class AeronTuning {
  static final int MEMBER_COUNT = 3;
  static final String HOST = "127.0.0.1";
  static final List<String> HOSTS = Collections.nCopies(MEMBER_COUNT, HOST);
  static final int FEED_STREAM_ID = 1000;
  static final int FEED_MTU = 60 * 1024;

  /** The leader batches the feed this long, because a relay's cost is per datagram and receiver. */
  static final long FEED_INTERVAL_NS = 250_000;

  /** The messages that a thread's sessions offer in one pass share a datagram. */
  static final long SEND_INTERVAL_NS = 50_000;

  static final long RESOURCE_LINGER_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IMAGE_LIVENESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  /**
   * A session first opens streams to all members. Unmapping the unused ones stalls a driver for
   * tens of milliseconds, so the measurement starts only after they have timed out.
   */
  static final long MIN_WARM_UP_NS = 3 * IMAGE_LIVENESS_TIMEOUT_NS;

  static final int TERM_LENGTH = 16 * 1024 * 1024;
  private static final int MTU = 32 * 1024;
  static final String CHANNEL = "aeron:udp?mtu=" + MTU + "|term-length=" + TERM_LENGTH;
  private static final int MESSAGE_OVERHEAD_LENGTH =
      DataHeaderFlyweight.HEADER_LENGTH + AeronCluster.SESSION_HEADER_LENGTH;
  static final int MAX_ORDER_MESSAGE_LENGTH = MTU - MESSAGE_OVERHEAD_LENGTH;
  static final int FRAGMENT_LIMIT = 200;
  static final int MAX_FILE_IO_LENGTH = 4 * 1024 * 1024;

  /** Five threads of each node and four of the client spin. */
  private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 24;

  private static final int SOCKET_BUFFER_LENGTH = 4 * 1024 * 1024;

  private static final long MIN_LINGER_NS = 50_000;

  /** Limits the leader's cost per message; see journal/peer.md. */
  private static final double MAX_MESSAGES_PER_SECOND = 1_300_000;

  private AeronTuning() {}

  /**
   * Returns the shortest time to batch orders for which the gateways stay within the message rate.
   */
  static long selectLingerNs(Workload workload) {
    long lingerNs = MIN_LINGER_NS;
    while (computeMessageRate(workload, lingerNs) > MAX_MESSAGES_PER_SECOND) {
      lingerNs += lingerNs / 10;
    }
    return lingerNs;
  }

  /** Returns the length of a member's log at the end of a run. */
  static long estimateLogBytes(Workload workload) {
    Scenario scenario = workload.getScenario();
    double bytesPerSecond =
        scenario.load().getFeedBytesPerSecond()
            + MESSAGE_OVERHEAD_LENGTH * computeMessageRate(workload, selectLingerNs(workload));
    return (long) (bytesPerSecond * (scenario.warmupNs() + scenario.durationNs()) / 1e9);
  }

  private static double computeMessageRate(Workload workload, long lingerNs) {
    Scenario.Load load = workload.getScenario().load();
    return IntStream.range(0, load.gatewayCount())
        .mapToDouble(
            id ->
                1
                    / (lingerNs / 1e9
                        + load.basketOrders().getMean() / workload.getOrdersPerSecond(id)))
        .sum();
  }

  static IdleStrategy createIdleStrategy() {
    return HAS_SPARE_CORES ? new BusySpinIdleStrategy() : new BackoffIdleStrategy();
  }

  static MediaDriver.Context configureDriver(MediaDriver.Context context) {
    return context
        .threadingMode(HAS_SPARE_CORES ? ThreadingMode.DEDICATED : ThreadingMode.SHARED)
        .senderIdleStrategy(createIdleStrategy())
        .receiverIdleStrategy(createIdleStrategy())
        .socketRcvbufLength(SOCKET_BUFFER_LENGTH)
        .socketSndbufLength(SOCKET_BUFFER_LENGTH)
        .initialWindowLength(SOCKET_BUFFER_LENGTH / 2)
        .publicationLingerTimeoutNs(RESOURCE_LINGER_NS)
        .imageLivenessTimeoutNs(IMAGE_LIVENESS_TIMEOUT_NS)
        .termBufferSparseFile(false)
        .dirDeleteOnStart(true)
        .dirDeleteOnShutdown(true);
  }
}
