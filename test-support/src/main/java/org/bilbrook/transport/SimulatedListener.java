package org.bilbrook.transport;

import java.net.InetSocketAddress;

/** A bound address of a {@link SimulatedNetwork}. */
record SimulatedListener(SimulatedNetwork network, InetSocketAddress address, Acceptor acceptor)
    implements Listener {
  @Override
  public InetSocketAddress getLocalAddress() {
    return address;
  }

  @Override
  public boolean receiveDatagrams(DatagramHandler handler) {
    network.getDatagrams().setHandler(this, handler);
    return true;
  }

  @Override
  public void close() {
    network.removeListener(this);
  }

  /** A listener is reached by the address that it bound, or by its network's host name. */
  boolean matches(InetSocketAddress target) {
    return target.getPort() == address.getPort()
        && (target.getHostString().equals(address.getHostString())
            || target.getHostString().equals(network.getHost()));
  }
}
