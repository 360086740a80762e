package org.bilbrook.tools.release;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * Measures only what is sent at the release time, from busy-polling senders that all start at the
 * same instant. {@link Variant#TCP_KEY} is therefore the limit for the relay's design, and the
 * other variants are the alternatives to it. Latency counts from the release time.
 */
public final class LastHopBenchmark {
  /** What leaves at the release time. */
  public enum Variant {
    /** A key over TLS. */
    TCP_KEY,
    /** The whole batch over TLS, in place of early ciphertext and a key. */
    TCP_PLAINTEXT,
    /** A key in a sealed datagram; a receiver that lacks one requests it over TLS. */
    UDP_KEY,
    /** Like {@link #UDP_KEY}, with one datagram in a thousand dropped. */
    UDP_KEY_WITH_LOSS
  }

  private static final String SERVER_NAME = "relay-1";
  private static final int KEY_MESSAGE_LENGTH = FeedCodec.HEADER_LENGTH + KeyEncoder.BLOCK_LENGTH;
  private static final int DATAGRAMS_PER_LOSS = 1000;

  /** A receiver requests a key that is this overdue: the default spread target. */
  private static final long FALLBACK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ReleaseLoad load;
  private final Variant variant;
  private final boolean usesDatagrams;
  private final int batchCount;
  private final DeliveryTimes times = new DeliveryTimes();
  private final AtomicInteger connectedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private volatile long startTimeNs = System.nanoTime() + TimeUnit.DAYS.toNanos(1);

  private LastHopBenchmark(ReleaseLoad load, Variant variant) {
    this.load = load;
    this.variant = variant;
    usesDatagrams = variant == Variant.UDP_KEY || variant == Variant.UDP_KEY_WITH_LOSS;
    batchCount = (int) ((load.warmupNs() + load.durationNs()) / load.intervalNs());
  }

  /** Runs one variant, and returns a line of results. */
  public static String runBenchmark(ReleaseLoad load, Variant variant)
      throws IOException, InterruptedException {
    var benchmark = new LastHopBenchmark(load, variant);
    try (var threads = new BenchmarkThreads(LocalTopology.createDefault())) {
      return benchmark.measureSpread(threads);
    } finally {
      CloseHelper.closeAll(benchmark.resources);
    }
  }

  private String measureSpread(BenchmarkThreads threads) throws IOException, InterruptedException {
    TlsMaterial material = threads.loadMaterial(SERVER_NAME);
    for (int i = 0; i < load.workerCount(); i++) {
      var sender = new Sender(material);
      int count = Math.ceilDiv(load.participantCount() - i, load.workerCount());
      var group = new ReceiverGroup(sender.address, material, count);
      threads.startThread("sender", sender.network, IdlePolicy.LOW_LATENCY, sender::doWork);
      threads.startThread("receivers", group.network, IdlePolicy.LOW_LATENCY, group::doWork);
    }
    threads.waitUntil(() -> connectedCount.get() == load.participantCount());
    startTimeNs = System.nanoTime();
    threads.waitUntil(() -> finishedCount.get() == load.participantCount());
    threads.stopThreads();
    int firstBatch = (int) (load.warmupNs() / load.intervalNs()) + 1;
    return times.summarizeBatches(
        firstBatch, batchCount + 1, load.participantCount(), this::getReleaseTimeNs);
  }

  private long getReleaseTimeNs(int batch) {
    return startTimeNs + batch * load.intervalNs();
  }

  private DatagramChannel openChannel() throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    resources.add(channel);
    channel.configureBlocking(false);
    return channel.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  /** A receiver's first message holds its datagram port and key; any later one requests a key. */
  private final class Sender implements ConnectionHandler {
    private record Peer(Connection connection, InetSocketAddress address, DatagramSeal seal) {}

    final NioNetwork network = new NioNetwork();
    final InetSocketAddress address;
    private final DatagramChannel channel = openChannel();
    private final List<Peer> peers = new ArrayList<>();
    private final int length =
        variant == Variant.TCP_PLAINTEXT ? load.batchLength() : KEY_MESSAGE_LENGTH;
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[length]);
    private int nextBatch = 1;

    Sender(TlsMaterial material) throws IOException {
      var bindAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      address =
          network.listen(bindAddress, Security.forServer(material), _ -> this).getLocalAddress();
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int size, long receiveTimeNs) {
      if (size == Integer.BYTES) {
        message.putInt(0, buffer.getInt(offset));
        connection.send(message, 0, length);
        return;
      }
      byte[] key = new byte[size - Integer.BYTES];
      buffer.getBytes(offset + Integer.BYTES, key);
      var target = new InetSocketAddress(InetAddress.getLoopbackAddress(), buffer.getInt(offset));
      peers.add(new Peer(connection, target, new DatagramSeal(key, KEY_MESSAGE_LENGTH)));
      connectedCount.incrementAndGet();
    }

    int doWork() {
      if (nextBatch <= batchCount && System.nanoTime() - getReleaseTimeNs(nextBatch) >= 0) {
        message.putInt(0, nextBatch);
        peers.forEach(this::sendTo);
        nextBatch++;
      }
      return 1;
    }

    private void sendTo(Peer peer) {
      if (!usesDatagrams) {
        peer.connection().send(message, 0, length);
        peer.connection().flush();
      } else if (variant == Variant.UDP_KEY
          || ThreadLocalRandom.current().nextInt(DATAGRAMS_PER_LOSS) > 0) {
        try {
          channel.send(peer.seal().sealMessage(nextBatch, message.byteArray()), peer.address());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  /** The receivers of one thread. */
  private final class ReceiverGroup {
    final NioNetwork network = new NioNetwork();
    private final Selector selector = Selector.open();
    private final DeliveryTimes.Recorder recorder = times.addRecorder();
    private final List<Receiver> receivers = new ArrayList<>();
    private final ByteBuffer datagram = ByteBuffer.allocate(2 * KEY_MESSAGE_LENGTH);
    private int nextCheckedBatch = 1;

    ReceiverGroup(InetSocketAddress sender, TlsMaterial material, int count) throws IOException {
      resources.add(selector);
      for (int i = 0; i < count; i++) {
        receivers.add(new Receiver(sender, Security.forClient(material, SERVER_NAME)));
      }
    }

    int doWork() {
      if (usesDatagrams) {
        try {
          selector.selectNow(key -> ((Receiver) key.attachment()).readDatagram());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        if (nextCheckedBatch <= batchCount
            && System.nanoTime() - getReleaseTimeNs(nextCheckedBatch) > FALLBACK_TIMEOUT_NS) {
          receivers.forEach(receiver -> receiver.requestIfMissing(nextCheckedBatch));
          nextCheckedBatch++;
        }
      }
      return 1;
    }

    private final class Receiver implements ConnectionHandler {
      private final DatagramChannel channel = openChannel();
      private final boolean[] hasKey = new boolean[batchCount + 2];
      private final DatagramSeal seal;
      private final Connection connection;
      private int nextBatch = 1;

      Receiver(InetSocketAddress sender, Security security) throws IOException {
        channel.register(selector, SelectionKey.OP_READ, this);
        byte[] key = new byte[16];
        new SecureRandom().nextBytes(key);
        seal = new DatagramSeal(key, KEY_MESSAGE_LENGTH);
        var logon = new UnsafeBuffer(new byte[Integer.BYTES + key.length]);
        logon.putInt(0, channel.socket().getLocalPort());
        logon.putBytes(Integer.BYTES, key);
        connection = network.connect(sender, security, this);
        connection.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
        connection.send(logon, 0, logon.capacity());
      }

      @Override
      public void onMessage(
          Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
        onKey(buffer.getInt(offset));
      }

      void readDatagram() {
        try {
          if (channel.receive(datagram.clear()) != null) {
            onKey(seal.openMessage(datagram.flip()));
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      void requestIfMissing(int batch) {
        if (!hasKey[batch]) {
          var request = new UnsafeBuffer(new byte[Integer.BYTES]);
          request.putInt(0, batch);
          connection.send(request, 0, Integer.BYTES);
        }
      }

      private void onKey(int batch) {
        hasKey[batch] = true;
        for (; hasKey[nextBatch]; nextBatch++) {
          long nowNs = System.nanoTime();
          boolean isLate = nowNs - getReleaseTimeNs(nextBatch) > FALLBACK_TIMEOUT_NS;
          recorder.recordDelivery(nextBatch, nowNs, isLate);
          if (nextBatch == batchCount) {
            finishedCount.incrementAndGet();
          }
        }
      }
    }
  }
}
