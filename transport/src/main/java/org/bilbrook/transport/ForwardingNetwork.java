package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The base of a decorator: it forwards every call to another network, which it owns. */
public abstract class ForwardingNetwork implements Network {
  private final Network network;

  protected ForwardingNetwork(Network network) {
    this.network = network;
  }

  @Override
  public Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    return network.listen(address, security, acceptor);
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    return network.connect(address, security, handler);
  }

  @Override
  public int poll() {
    return network.poll();
  }

  @Override
  public int awaitAndPoll(long timeoutNs) {
    return network.awaitAndPoll(timeoutNs);
  }

  @Override
  public void limitPooledBytes(long maxBytes) {
    network.limitPooledBytes(maxBytes);
  }

  @Override
  public void limitPollDuration(long maxDurationNs) {
    network.limitPollDuration(maxDurationNs);
  }

  @Override
  public boolean hasDeferredInput() {
    return network.hasDeferredInput();
  }

  @Override
  public void flush() {
    network.flush();
  }

  @Override
  public void enableReadAhead(Executor executor) {
    network.enableReadAhead(executor);
  }

  @Override
  public void wakeup() {
    network.wakeup();
  }

  @Override
  public NanoClock getClock() {
    return network.getClock();
  }

  @Override
  public @Nullable NanoClock getUnslewedClock() {
    return network.getUnslewedClock();
  }

  @Override
  public void enableArrivalTimes() {
    network.enableArrivalTimes();
  }

  @Override
  public long getArrivalTimeNs(long receiveTimeNs) {
    return network.getArrivalTimeNs(receiveTimeNs);
  }

  @Override
  public void close() {
    network.close();
  }
}
