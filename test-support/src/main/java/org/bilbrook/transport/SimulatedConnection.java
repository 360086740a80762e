package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. */
final class SimulatedConnection extends FramedConnection implements DatagramSender {
  private static final int SPLIT_PROBABILITY_INVERSE = 8;

  /** Bytes in flight; no bytes means the end of the stream. */
  private record Segment(long arrivalTimeNs, UnsafeBuffer bytes) {}

  private enum HandshakeState {
    NOT_STARTED,
    RUNNING,
    FINISHED
  }

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Security security;
  private final long startTimeNs;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private @Nullable SimulatedConnection peer;
  private @Nullable Acceptor pendingAcceptor;
  private HandshakeState handshakeState = HandshakeState.NOT_STARTED;
  private boolean isMutual;
  private long connectTimeNs = -1;
  private int unreadBytes;
  private boolean isStreamClosed;
  private boolean isOutputBlocked;

  SimulatedConnection(
      Simulation simulation,
      SimulatedNetwork network,
      InetSocketAddress remoteAddress,
      Security security) {
    super(network.getScheduler(), remoteAddress);
    this.simulation = simulation;
    this.network = network;
    this.security = security;
    this.startTimeNs = simulation.getTimeNs();
  }

  boolean isStreamClosed() {
    return isStreamClosed;
  }

  /** Only a client has a connect time, from its first poll on. */
  boolean isAccepted() {
    return peer != null && connectTimeNs < 0;
  }

  void blockOutput() {
    isOutputBlocked = true;
  }

  int poll() {
    if (isStreamClosed) {
      return 0;
    }
    if (peer == null) {
      return pollConnect();
    }
    int workCount = 0;
    if (pendingAcceptor != null) {
      Acceptor acceptor = pendingAcceptor;
      pendingAcceptor = null;
      establishConnection(peer.network.getCertificateName(), isMutual, acceptor);
      workCount++;
    }
    int readLength = 0;
    while (hasReadableSegment(peer)) {
      UnsafeBuffer bytes = segments.element().bytes();
      if (bytes.capacity() == 0) {
        receiveEndOfStream();
      } else {
        segments.remove();
        unreadBytes -= bytes.capacity();
        readLength += bytes.capacity();
        receive(bytes, 0, bytes.capacity(), network.getClock().nanoTime());
      }
      workCount++;
    }
    if (readLength > 0) {
      network.getCpuAccount().chargeRead(peer.getWeight(), readLength);
    }
    if (getQueuedBytes() > 0) {
      scheduleFlush();
    }
    return workCount;
  }

  void resetIfPeerMatches(String hostPattern) {
    if (peer != null && Simulation.matchesHost(hostPattern, peer.network.getHost())) {
      peer.close("Connection reset");
      close("Connection reset");
    }
  }

  void resetLocallyIfPeerMatches(String hostPattern) {
    if (peer != null && Simulation.matchesHost(hostPattern, peer.network.getHost())) {
      // Without a peer, the closure sends no end of stream.
      peer = null;
      close("Connection reset");
    }
  }

  @Override
  public boolean isHandshaking() {
    return peer == null && handshakeState != HandshakeState.NOT_STARTED;
  }

  @Override
  public void sendDatagram(DirectBuffer buffer, int length) {
    if (peer != null && isConnected()) {
      byte[] bytes = new byte[length];
      buffer.getBytes(0, bytes);
      network.getCpuAccount().chargeSentDatagram(length);
      peer.network
          .getDatagrams()
          .addDatagram(network.getHost(), getWeight(), getRemoteAddress().getPort(), bytes);
    }
  }

  @Override
  void writeOutbound() {
    if (peer == null) {
      return;
    }
    int length =
        Math.min(outbound.getSize(), simulation.getSocketBufferLength() - peer.unreadBytes);
    if (length > 0) {
      network.getCpuAccount().chargeWrite(peer.getWeight(), length);
    }
    if (length > 1 && simulation.getRandom().nextInt(SPLIT_PROBABILITY_INVERSE) == 0) {
      int firstLength = 1 + simulation.getRandom().nextInt(length - 1);
      sendSegment(peer, firstLength);
      length -= firstLength;
    }
    if (length > 0) {
      sendSegment(peer, length);
    }
    if (isDraining() && outbound.isEmpty()) {
      close("drained");
    }
  }

  @Override
  void closeStream() {
    isStreamClosed = true;
    if (peer != null) {
      sendSegment(peer, 0);
    }
  }

  @Override
  void onReadStateChanged() {}

  private int getWeight() {
    return network.getCpuAccount().getWeight();
  }

  private boolean hasReadableSegment(SimulatedConnection source) {
    return !segments.isEmpty()
        && !isStreamClosed
        && isReadingAllowed()
        && !source.isOutputBlocked
        && !simulation.isPortDropped(source.network.getHost(), getRemoteAddress().getPort())
        && !simulation.isPortDropped(network.getHost(), source.getRemoteAddress().getPort())
        && segments.element().arrivalTimeNs() <= simulation.getTimeNs()
        && !simulation.isBlocked(source.network.getHost(), network.getHost());
  }

  private void sendSegment(SimulatedConnection target, int length) {
    var bytes = new UnsafeBuffer(new byte[length]);
    bytes.putBytes(0, outbound.getBuffer(), outbound.getHead(), length);
    outbound.remove(length);
    // Only a client has a connect time.
    if (length > 0 && target.connectTimeNs >= 0) {
      simulation.getReplyMutator().accept(bytes.byteArray(), target.getRemoteAddress().getPort());
    }
    long delayNs =
        simulation.drawDelayNs(
            network.getHost(), target.network.getHost(), getRemoteAddress().getPort(), length);
    target.segments.add(new Segment(simulation.getTimeNs() + delayNs, bytes));
    target.unreadBytes += length;
  }

  private int pollConnect() {
    long nowNs = simulation.getTimeNs();
    if (nowNs < connectTimeNs) {
      return 0;
    }
    SimulatedListener listener = simulation.findListener(getRemoteAddress());
    String host = network.getHost();
    String peerHost =
        listener == null ? getRemoteAddress().getHostString() : listener.network().getHost();
    if (connectTimeNs < 0) {
      connectTimeNs =
          startTimeNs
              + simulation.drawDelayNs(host, peerHost, 0)
              + simulation.drawDelayNs(peerHost, host, 0);
      return 0;
    }
    if (handshakeState == HandshakeState.RUNNING
        || (security.isTls() && simulation.areHandshakesStalled())
        || simulation.isBlocked(host, peerHost)
        || simulation.isBlocked(peerHost, host)
        || simulation.isPortDropped(peerHost, getRemoteAddress().getPort())) {
      if (nowNs - startTimeNs >= NioConnection.CONNECT_TIMEOUT_NS) {
        close("connect timed out");
      }
      return 0;
    }
    if (listener == null) {
      close(REFUSED_REASON);
      return 1;
    }
    if (handshakeState == HandshakeState.NOT_STARTED) {
      if (!listener.acceptor().admitConnection(InetSocketAddress.createUnresolved(host, 0))) {
        close("Connection reset");
        return 1;
      }
      handshakeState = HandshakeState.RUNNING;
      network
          .getCpuAccount()
          .startHandshake(
              security,
              listener.network().getCpuAccount(),
              this::isStreamClosed,
              () -> handshakeState = HandshakeState.FINISHED);
      if (handshakeState == HandshakeState.RUNNING) {
        return 1;
      }
    }
    var localAddress = InetSocketAddress.createUnresolved(host, simulation.allocatePort());
    var accepted = new SimulatedConnection(simulation, listener.network(), localAddress, security);
    isMutual =
        network.getCertificateName() != null && listener.network().getCertificateName() != null;
    accepted.isMutual = isMutual;
    accepted.peer = this;
    accepted.pendingAcceptor = listener.acceptor();
    peer = listener.network().addConnection(accepted);
    establishConnection(listener.network().getCertificateName(), isMutual, null);
    return 1;
  }
}
