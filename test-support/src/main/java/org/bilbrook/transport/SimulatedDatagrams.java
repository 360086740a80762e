package org.bilbrook.transport;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The datagrams on their way to one {@link SimulatedNetwork}. Jitter reorders them, and a partition
 * or a full receive queue loses them.
 */
public final class SimulatedDatagrams {
  private static final int MAX_QUEUED_COUNT = 256;

  private record Datagram(
      long arrivalTimeNs, DatagramHandler handler, UnsafeBuffer bytes, int weight) {}

  private final PriorityQueue<Datagram> queue =
      new PriorityQueue<>(Comparator.comparingLong(Datagram::arrivalTimeNs));
  private final Map<Integer, DatagramHandler> handlersByPort = new HashMap<>();
  private final Simulation simulation;
  private final String host;
  private final CpuAccount cpuAccount;
  private final NanoClock clock;
  private BiFunction<String, byte[], List<byte[]>> filter = (_, bytes) -> List.of(bytes);
  private ToLongFunction<String> extraDelayNs = _ -> 0;

  SimulatedDatagrams(Simulation simulation, String host, CpuAccount cpuAccount, NanoClock clock) {
    this.simulation = simulation;
    this.host = host;
    this.cpuAccount = cpuAccount;
    this.clock = clock;
  }

  /** Replaces each datagram by those that {@code filter} returns for its source host and bytes. */
  public void setFilter(BiFunction<String, byte[], List<byte[]>> filter) {
    this.filter = filter;
  }

  /**
   * Delays each datagram, unlike the streams, by what {@code extraDelayNs} returns for its source
   * host.
   */
  public void setExtraDelayNs(ToLongFunction<String> extraDelayNs) {
    this.extraDelayNs = extraDelayNs;
  }

  void setHandler(Listener listener, DatagramHandler handler) {
    handlersByPort.put(listener.getLocalAddress().getPort(), handler);
  }

  void addDatagram(String sourceHost, int weight, int port, byte[] sentBytes) {
    DatagramHandler handler = handlersByPort.get(port);
    if (handler == null || simulation.isBlocked(sourceHost, host)) {
      return;
    }
    for (byte[] bytes : filter.apply(sourceHost, sentBytes)) {
      if (!isSocketFull() && !simulation.drawDatagramLoss(sourceHost)) {
        long arrivalTimeNs =
            simulation.getTimeNs()
                + simulation.drawDelayNs(sourceHost, host, bytes.length)
                + extraDelayNs.applyAsLong(sourceHost);
        queue.add(new Datagram(arrivalTimeNs, handler, new UnsafeBuffer(bytes), weight));
      }
    }
  }

  private boolean isSocketFull() {
    return queue.size() >= MAX_QUEUED_COUNT
        && queue.stream().filter(it -> it.arrivalTimeNs() <= simulation.getTimeNs()).count()
            >= MAX_QUEUED_COUNT;
  }

  boolean hasArrivedBy(long timeNs) {
    return !queue.isEmpty() && queue.element().arrivalTimeNs() <= timeNs;
  }

  void deliverDatagram() {
    Datagram datagram = queue.remove();
    cpuAccount.chargeReceivedDatagram(datagram.weight(), datagram.bytes().capacity());
    datagram.handler().onDatagram(datagram.bytes(), datagram.bytes().capacity(), clock.nanoTime());
  }
}
