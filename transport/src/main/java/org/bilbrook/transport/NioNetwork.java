package org.bilbrook.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} on real sockets: one NIO selector, and {@code SSLEngine} for TLS. */
public final class NioNetwork implements Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(NioNetwork.class);
  private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAINTENANCE_PASSES_PER_TRIM = 20;
  private static final long NANOS_PER_MILLI = TimeUnit.MILLISECONDS.toNanos(1);

  /** More than the socket buffer holds, so that a pass reads all that arrived before it. */
  private static final int MAX_DATAGRAM_READS_PER_PASS = 8192 / DatagramReader.MAX_DATAGRAM_COUNT;

  private final NanoClock clock;
  private final @Nullable NanoClock unslewedClock = RawMonotonicClock.findUnslewedClock();
  private final ReceiveClock receiveClock;
  private final NetworkExecutors executors;
  private final Selector selector;
  private final IoBuffers buffers = new IoBuffers();
  private final ConnectionScheduler scheduler = new ConnectionScheduler(this::logHandlerError);
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final List<SelectionKey> readyKeys = new ArrayList<>();
  private final Queue<SelectionKey> deferredKeys = new ArrayDeque<>();
  private final Consumer<SelectionKey> readyKeyCollector = readyKeys::add;
  private DatagramReader.Factory datagramReaderFactory = DatagramReader.PORTABLE;
  private ReadAhead.@Nullable Reader reader;
  private long maxPollDurationNs = Long.MAX_VALUE;
  private int datagramReadCount;
  private long nextMaintenanceTimeNs;
  private long maintenancePassCount;
  private boolean isHandlerErrorLogged;
  private boolean isRefusalLogged;
  private volatile boolean isWakeupRequested;
  private volatile boolean isSelecting;
  private volatile @Nullable Thread parkedThread;

  /** Uses the system's monotonic clock and a process-wide pool of daemon threads. */
  public NioNetwork() {
    this(SystemNanoClock.INSTANCE);
  }

  /** Uses a process-wide pool of daemon threads. */
  public NioNetwork(NanoClock clock) {
    this(clock, NetworkExecutors.SHARED);
  }

  /** {@code executor} runs TLS handshakes and name resolution, which would stall this thread. */
  public NioNetwork(NanoClock clock, Executor executor) {
    this(clock, new NetworkExecutors(executor));
  }

  NioNetwork(NanoClock clock, NetworkExecutors executors) {
    this.clock = clock;
    receiveClock = new ReceiveClock(clock, new SystemEpochNanoClock());
    this.executors = executors;
    this.nextMaintenanceTimeNs = clock.nanoTime();
    try {
      this.selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a selector: " + e.getMessage(), e);
    }
  }

  /** Sets how the listeners that are created later read datagrams. */
  public void setDatagramReaderFactory(DatagramReader.Factory factory) {
    datagramReaderFactory = factory;
  }

  @Override
  public Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    security.requireMode(false);
    ServerSocketChannel channel = null;
    try {
      InetSocketAddress resolved = resolveAddress(address);
      if (resolved.isUnresolved()) {
        throw new IOException("unknown host");
      }
      channel = ServerSocketChannel.open();
      return new NioListener(this, channel, resolved, security, acceptor);
    } catch (IOException e) {
      CloseHelper.quietClose(channel);
      throw new UncheckedIOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    security.requireMode(true);
    SocketChannel channel = null;
    try {
      channel = SocketChannel.open();
      var connection = new NioConnection(this, channel, address, security, null);
      connection.setHandler(handler);
      if (address.isUnresolved()) {
        var unused =
            executors
                .resolver()
                .resolveAddress(address)
                .thenAccept(resolved -> submitToPoll(() -> connection.startConnect(resolved)));
      } else {
        connection.startConnect(address);
      }
      return connection;
    } catch (IOException e) {
      CloseHelper.quietClose(channel);
      var connection = new FailedConnection(scheduler, address);
      connection.setHandler(handler);
      connection.close("cannot open a socket: " + e.getMessage());
      return connection;
    }
  }

  @Override
  public int poll() {
    selectKeys(0);
    return processEvents();
  }

  @Override
  public int awaitAndPoll(long timeoutNs) {
    flush();
    if (scheduler.hasEvents() || hasDeferredInput()) {
      selectKeys(0);
    } else if (timeoutNs >= NANOS_PER_MILLI) {
      isSelecting = true;
      selectKeys(isWakeupRequested ? 0 : timeoutNs / NANOS_PER_MILLI);
      isSelecting = false;
    } else {
      // A selector cannot wait for less than a millisecond.
      parkedThread = Thread.currentThread();
      if (!isWakeupRequested) {
        LockSupport.parkNanos(timeoutNs);
      }
      parkedThread = null;
      selectKeys(0);
    }
    isWakeupRequested = false;
    return processEvents();
  }

  @Override
  public void limitPooledBytes(long maxBytes) {
    scheduler.getQueuePool().limitPooledBytes(maxBytes);
  }

  @Override
  public void limitPollDuration(long maxDurationNs) {
    maxPollDurationNs = maxDurationNs;
  }

  @Override
  public void enableReadAhead(Executor executor) {
    reader = new ReadAhead.Reader(executor, new IoBuffers(), clock);
  }

  @Override
  public boolean hasDeferredInput() {
    return !deferredKeys.isEmpty();
  }

  @Override
  public void flush() {
    scheduler.flushAll();
  }

  /** Makes a system call only if the network's thread is blocked. */
  @Override
  public void wakeup() {
    isWakeupRequested = true;
    if (isSelecting) {
      selector.wakeup();
    }
    Thread thread = parkedThread;
    if (thread != null) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public NanoClock getClock() {
    return clock;
  }

  @Override
  public @Nullable NanoClock getUnslewedClock() {
    return unslewedClock;
  }

  @Override
  public void enableArrivalTimes() {
    receiveClock.enableTimestamps();
  }

  @Override
  public long getArrivalTimeNs(long receiveTimeNs) {
    return receiveClock.getArrivalTimeNs(receiveTimeNs);
  }

  @Override
  public void close() {
    if (!selector.isOpen()) {
      return;
    }
    for (SelectionKey key : selector.keys()) {
      if (key.attachment() instanceof NioConnection connection) {
        connection.close("network closed");
      }
      CloseHelper.quietClose(key.channel());
    }
    CloseHelper.quietClose(selector);
  }

  ConnectionScheduler getScheduler() {
    return scheduler;
  }

  ReceiveClock getReceiveClock() {
    return receiveClock;
  }

  ReadAhead.@Nullable Reader getReader() {
    return reader;
  }

  IoBuffers getBuffers() {
    return buffers;
  }

  SelectionKey register(SelectableChannel channel) throws IOException {
    return channel.configureBlocking(false).register(selector, 0);
  }

  /**
   * Opens an IPv4 socket for an IPv4 address. The JDK's default is an IPv6 socket, for which Linux
   * looks up the route of each IPv4 datagram. See journal/frame-cost.md.
   */
  static DatagramChannel openDatagramChannel(InetSocketAddress address) throws IOException {
    return address.getAddress() instanceof Inet4Address
        ? DatagramChannel.open(StandardProtocolFamily.INET)
        : DatagramChannel.open();
  }

  void registerDatagramChannel(DatagramChannel channel, DatagramHandler handler)
      throws IOException {
    register(channel)
        .interestOps(SelectionKey.OP_READ)
        .attach(datagramReaderFactory.createReader(channel, handler, receiveClock));
  }

  /** Runs {@code completion} in a later poll. Thread-safe. */
  void submitToPoll(Runnable completion) {
    completions.add(completion);
    wakeup();
  }

  /**
   * Runs {@code step} on the executor for {@code security}, and then {@code completion} in a poll.
   */
  void submitHandshakeStep(
      Security security, String remoteHost, Runnable step, Runnable completion) {
    HandshakeQueue queue =
        security.isMutual() ? executors.nodeHandshakes() : executors.firmHandshakes();
    queue.submitStep(
        remoteHost,
        () -> {
          step.run();
          submitToPoll(completion);
        });
  }

  /** Logs at most one refusal in ten seconds, because the refused node retries continuously. */
  void logRefusal(InetSocketAddress address, String reason) {
    if (!isRefusalLogged) {
      isRefusalLogged = true;
      LOGGER.warn("refused the node at {}: {}", address, reason);
    }
  }

  private void selectKeys(long timeoutMs) {
    readyKeys.clear();
    if (!selector.isOpen()) {
      return;
    }
    try {
      if (timeoutMs == 0) {
        selector.selectNow(readyKeyCollector);
      } else {
        selector.select(readyKeyCollector, timeoutMs);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("select failed: " + e.getMessage(), e);
    }
  }

  private int processEvents() {
    int workCount = readyKeys.size() + deferredKeys.size();
    if (workCount > 0) {
      processKeys();
    }
    for (Runnable task = completions.poll(); task != null; task = completions.poll()) {
      task.run();
      workCount++;
    }
    if (!selector.isOpen()) {
      return workCount;
    }
    long nowNs = clock.nanoTime();
    if (nowNs - nextMaintenanceTimeNs >= 0) {
      runMaintenance(nowNs);
    }
    workCount += scheduler.deliverEvents();
    flush();
    return workCount;
  }

  /** Selected keys stay ready, so those that a continued pass skips are in the next pass. */
  private void processKeys() {
    boolean isPassContinued = hasDeferredInput();
    long startNs = clock.nanoTime();
    for (int i = 0; i < readyKeys.size(); i++) {
      SelectionKey key = readyKeys.get(i);
      if (key.attachment() instanceof NioConnection connection
          && (maxPollDurationNs == Long.MAX_VALUE || !connection.isAccepted())) {
        connection.processReadiness();
      } else if (key.attachment() instanceof NioListener listener) {
        // With one turn in each pass, a long backlog holds only connections that have timed out.
        listener.acceptConnections();
      } else if (!isPassContinued) {
        deferredKeys.add(key);
      }
    }
    while (hasDeferredInput()) {
      if (tryFinishKey(deferredKeys.element())) {
        deferredKeys.remove();
        datagramReadCount = 0;
      }
      if (hasDeferredInput() && clock.nanoTime() - startNs >= maxPollDurationNs) {
        return;
      }
    }
  }

  /** Returns false if the key's socket has more datagrams for this pass. */
  private boolean tryFinishKey(SelectionKey key) {
    if (!key.isValid()) {
      return true;
    }
    if (key.attachment() instanceof NioConnection connection) {
      connection.processReadiness();
    } else if (key.attachment() instanceof DatagramReader reader) {
      return !reader.readDatagrams() || ++datagramReadCount == MAX_DATAGRAM_READS_PER_PASS;
    }
    return true;
  }

  private void runMaintenance(long nowNs) {
    nextMaintenanceTimeNs = nowNs + MAINTENANCE_INTERVAL_NS;
    isHandlerErrorLogged = false;
    if (++maintenancePassCount % MAINTENANCE_PASSES_PER_TRIM == 0) {
      scheduler.getQueuePool().trim();
      isRefusalLogged = false;
    }
    for (SelectionKey key : selector.keys()) {
      if (key.attachment() instanceof NioConnection connection) {
        connection.checkDeadline(nowNs);
      } else if (key.attachment() instanceof NioListener listener) {
        listener.runMaintenance();
      }
    }
  }

  /** Logs one error per maintenance interval, so that a reconnect loop cannot flood the log. */
  private void logHandlerError(Throwable error) {
    if (!isHandlerErrorLogged) {
      isHandlerErrorLogged = true;
      LOGGER.warn("a connection was closed because its handler failed", error);
    }
  }

  private static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }
}
