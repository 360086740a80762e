package org.bilbrook.tools.network;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.DatagramHandler;
import org.bilbrook.transport.Listener;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/**
 * One client's or node's view of a real network, with its own monotonic clock, path delays and
 * faults. Many instances can share one real network and one {@link TimerQueue}; their thread then
 * polls those two directly.
 */
public class ImpairedNetwork implements Network {
  private final Network realNetwork;
  private final TimerQueue timerQueue;
  private final ClientTimeline timeline;
  private final ReadThrottle readThrottle;
  private final Set<ImpairedConnection> connections = new LinkedHashSet<>();
  private final List<Listener> listeners = new ArrayList<>();
  private final Peers peers;
  private final SendThrottle sendThrottle;
  private List<ActiveFault> faults = List.of();
  private boolean isIsolated;
  private double inboundLossShare;
  private long deliveredReceiveTimeNs;
  private long deliveredQueueDelayNs;
  private Runnable eventListener = () -> {};

  /** The clock of {@code realNetwork} must be the true clock of the other two arguments. */
  public ImpairedNetwork(Network realNetwork, TimerQueue timerQueue, ClientTimeline timeline) {
    this(realNetwork, timerQueue, timeline, Peers.UNKNOWN, new SendThrottle());
  }

  ImpairedNetwork(
      Network realNetwork,
      TimerQueue timerQueue,
      ClientTimeline timeline,
      Peers peers,
      SendThrottle sendThrottle) {
    this.peers = peers;
    this.sendThrottle = sendThrottle;
    this.realNetwork = realNetwork;
    this.timerQueue = timerQueue;
    this.timeline = timeline;
    readThrottle = new ReadThrottle(getTrueClockNs());
  }

  /** Sets an action that runs whenever a handler of this network is about to be called. */
  public final void setEventListener(Runnable listener) {
    eventListener = listener;
  }

  /** Replaces the active faults. Handlers see the effects when the timer queue next runs. */
  public final void setFaults(List<ActiveFault> newFaults) {
    if (newFaults.equals(faults)) {
      return;
    }
    faults = newFaults;
    isIsolated = getImpairment(Peers.UNKNOWN_NAME).isPartitioned();
    inboundLossShare = getImpairment(Fault.Target.GATEWAY.name()).getInboundLossShare();
    boolean isReadSlow = false;
    for (ActiveFault fault : faults) {
      isReadSlow |= fault.kind() == Fault.Kind.SLOW_READ;
    }
    readThrottle.setThrottling(isReadSlow, getTrueClockNs());
    for (ImpairedConnection connection : List.copyOf(connections)) {
      connection.updateImpairment();
    }
  }

  @Override
  public final Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    Listener listener =
        realNetwork.listen(
            address,
            security,
            new Acceptor() {
              @Override
              public ConnectionHandler accept(Connection accepted) {
                return addConnection(accepted.getRemoteAddress(), peers.findConnectorName(accepted))
                    .adoptConnection(accepted, acceptor);
              }

              @Override
              public boolean admitConnection(InetSocketAddress remoteAddress) {
                return acceptor.admitConnection(remoteAddress);
              }
            });
    listeners.add(listener);
    return new ImpairedListener(listener);
  }

  @Override
  public final Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    ImpairedConnection connection = addConnection(address, peers.findListenerName(address));
    connection.openConnection(
        handler, realHandler -> realNetwork.connect(address, security, realHandler));
    return connection;
  }

  @Override
  public int poll() {
    return realNetwork.poll() + timerQueue.runDueTimers();
  }

  @Override
  public int awaitAndPoll(long timeoutNs) {
    return realNetwork.awaitAndPoll(timeoutNs) + timerQueue.runDueTimers();
  }

  @Override
  public final void limitPooledBytes(long maxBytes) {
    realNetwork.limitPooledBytes(maxBytes);
  }

  @Override
  public final void limitPollDuration(long maxDurationNs) {
    realNetwork.limitPollDuration(maxDurationNs);
  }

  @Override
  public final boolean hasDeferredInput() {
    return realNetwork.hasDeferredInput();
  }

  @Override
  public final void flush() {
    realNetwork.flush();
  }

  @Override
  public final void wakeup() {
    realNetwork.wakeup();
  }

  @Override
  public final NanoClock getClock() {
    return timeline;
  }

  @Override
  public final NanoClock getUnslewedClock() {
    return timeline.getRawClock();
  }

  @Override
  public final void enableReadAhead(Executor executor) {
    realNetwork.enableReadAhead(executor);
  }

  @Override
  public final void enableArrivalTimes() {
    realNetwork.enableArrivalTimes();
  }

  @Override
  public final long getArrivalTimeNs(long receiveTimeNs) {
    return receiveTimeNs - (receiveTimeNs == deliveredReceiveTimeNs ? deliveredQueueDelayNs : 0);
  }

  /** Closes this view's listeners and connections, as a crash would, but not the real network. */
  @Override
  public void close() {
    listeners.forEach(Listener::close);
    List.copyOf(connections).forEach(ImpairedConnection::abortConnection);
  }

  /**
   * Returns how long the real message that was read at {@code readTimeNs} was in its socket buffer.
   */
  final long getQueueDelayNs(long readTimeNs) {
    return readTimeNs - realNetwork.getArrivalTimeNs(readTimeNs);
  }

  /**
   * Sets the arrival time of the next delivery, and returns its receive time on the monotonic
   * clock.
   */
  final long recordDelivery(long trueTimeNs, long queueDelayNs) {
    long arrivalTimeNs = timeline.toMonotonicNs(trueTimeNs - queueDelayNs);
    deliveredReceiveTimeNs = queueDelayNs == 0 ? arrivalTimeNs : timeline.toMonotonicNs(trueTimeNs);
    deliveredQueueDelayNs = deliveredReceiveTimeNs - arrivalTimeNs;
    return deliveredReceiveTimeNs;
  }

  final void notifyEventListener() {
    eventListener.run();
  }

  final TimerQueue getTimerQueue() {
    return timerQueue;
  }

  final ClientTimeline getTimeline() {
    return timeline;
  }

  final ReadThrottle getReadThrottle() {
    return readThrottle;
  }

  final long getTrueClockNs() {
    return realNetwork.getClock().nanoTime();
  }

  final SendThrottle getSendThrottle() {
    return sendThrottle;
  }

  final Impairment getImpairment(String peerName) {
    return Impairment.combineFaults(faults, peerName);
  }

  /** Returns whether a partition affects all links. */
  final boolean isIsolated() {
    return isIsolated;
  }

  final void removeConnection(ImpairedConnection connection) {
    connections.remove(connection);
  }

  private ImpairedConnection addConnection(InetSocketAddress remoteAddress, String peerName) {
    var connection =
        new ImpairedConnection(this, remoteAddress, peerName, peers.getInboundDelayNs(peerName));
    connections.add(connection);
    return connection;
  }

  /**
   * Drops the datagrams, which come from gateways, that a fault keeps this process from reading.
   */
  private final class ImpairedListener implements Listener {
    private final Listener realListener;

    ImpairedListener(Listener realListener) {
      this.realListener = realListener;
    }

    @Override
    public InetSocketAddress getLocalAddress() {
      return realListener.getLocalAddress();
    }

    @Override
    public boolean receiveDatagrams(DatagramHandler handler) {
      return realListener.receiveDatagrams(
          (buffer, length, receiveTimeNs) -> {
            if (!timeline.drawLoss(inboundLossShare)) {
              handler.onDatagram(
                  buffer, length, recordDelivery(receiveTimeNs, getQueueDelayNs(receiveTimeNs)));
            }
          });
    }

    @Override
    public void close() {
      realListener.close();
    }
  }
}
