package org.bilbrook.transport;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One thread sends a message on each of many loopback connections every period, and an event loop
 * receives them. Prints the cost of a message at each end and its one-way latency; see
 * journal/transport.md.
 */
public final class TransportBenchmark {
  private static final String USAGE =
      "usage: TransportBenchmark tls|plain CONNECTIONS MESSAGE_BYTES PERIOD_US"
          + " LOW_LATENCY|BLOCKING";
  private static final String NODE_NAME = "benchmark";
  private static final long PHASE_DURATION_NS = TimeUnit.SECONDS.toNanos(2);
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Usage(long cpuNs, long allocatedBytes) {
    static Usage readCurrentThread() {
      return new Usage(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
    }
  }

  private final Histogram latenciesNs = new Histogram(TimeUnit.MINUTES.toNanos(1), 3);
  private final ConnectionHandler handler = this::recordLatency;
  private final List<Connection> connections = new ArrayList<>();
  private final UnsafeBuffer message;
  private final long periodNs;
  private long sendTimeNs;

  private TransportBenchmark(int messageLength, long periodNs) {
    this.message = new UnsafeBuffer(ByteBuffer.allocateDirect(messageLength));
    this.periodNs = periodNs;
  }

  public static void main(String[] args) {
    if (args.length != 5) {
      throw new IllegalArgumentException(USAGE);
    }
    TlsMaterial material = new TestCertificates().createMaterial(NODE_NAME);
    boolean isTls = args[0].equals("tls");
    long periodNs = TimeUnit.MICROSECONDS.toNanos(Long.parseLong(args[3]));
    String result =
        new TransportBenchmark(Integer.parseInt(args[2]), periodNs)
            .measureThroughput(
                isTls ? Security.forServer(material) : Security.PLAIN,
                isTls ? Security.forClient(material, NODE_NAME) : Security.PLAIN,
                Integer.parseInt(args[1]),
                IdlePolicy.valueOf(args[4]));
    System.out.println(String.join(" ", args) + ": " + result);
  }

  private String measureThroughput(
      Security server, Security client, int connectionCount, IdlePolicy policy) {
    Network receiver = new NioNetwork();
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    InetSocketAddress address =
        receiver.listen(anyPort, server, accepted -> handler).getLocalAddress();
    try (Network sender = new NioNetwork();
        var loop =
            EventLoop.start("receiver", receiver, policy, Throwable::printStackTrace, List.of())) {
      while (connections.size() < connectionCount) {
        connections.add(sender.connect(address, client, handler));
      }
      while (!connections.stream().allMatch(Connection::isConnected)) {
        sender.poll();
      }
      sendMessages(sender);
      loop.execute(latenciesNs::reset);
      sendTimeNs = 0;
      Usage receiverStart = CompletableFuture.supplyAsync(Usage::readCurrentThread, loop).join();
      Usage senderStart = Usage.readCurrentThread();
      long messageCount = sendMessages(sender);
      Usage senderEnd = Usage.readCurrentThread();
      Usage receiverEnd = CompletableFuture.supplyAsync(Usage::readCurrentThread, loop).join();
      Histogram latencies = CompletableFuture.supplyAsync(latenciesNs::copy, loop).join();
      return ("%d messages/s; send %.2f us, %d B; receiver %.2f us of CPU, %d B;"
              + " latency p50 %d, p99 %d, p99.9 %d us")
          .formatted(
              messageCount / TimeUnit.NANOSECONDS.toSeconds(PHASE_DURATION_NS),
              sendTimeNs / 1e3 / messageCount,
              (senderEnd.allocatedBytes - senderStart.allocatedBytes) / messageCount,
              (receiverEnd.cpuNs - receiverStart.cpuNs) / 1e3 / messageCount,
              (receiverEnd.allocatedBytes - receiverStart.allocatedBytes) / messageCount,
              latencies.getValueAtPercentile(50) / 1000,
              latencies.getValueAtPercentile(99) / 1000,
              latencies.getValueAtPercentile(99.9) / 1000);
    }
  }

  private long sendMessages(Network sender) {
    long messageCount = 0;
    long startNs = System.nanoTime();
    for (long dueNs = startNs; System.nanoTime() - startNs < PHASE_DURATION_NS; dueNs += periodNs) {
      do {
        sender.poll();
      } while (System.nanoTime() < dueNs);
      for (Connection connection : connections) {
        long nowNs = System.nanoTime();
        message.putLong(0, nowNs);
        messageCount += connection.send(message, 0, message.capacity()) ? 1 : 0;
        connection.flush();
        sendTimeNs += System.nanoTime() - nowNs;
      }
    }
    return messageCount;
  }

  private void recordLatency(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    latenciesNs.recordValue(System.nanoTime() - buffer.getLong(offset));
  }
}
