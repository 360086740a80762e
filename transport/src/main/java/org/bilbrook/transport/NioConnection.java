package org.bilbrook.transport;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} on a non-blocking socket, with or without TLS. */
final class NioConnection extends FramedConnection implements DatagramSender, SendTimer {
  static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** From this length on, copying a plain message costs more than the system call it could save. */
  private static final int MIN_WRITE_THROUGH_LENGTH = 16 * 1024;

  /** Bounds the time that one fast sender can take from the other connections in a poll. */
  private static final int MAX_READS_PER_POLL = 4;

  private static final byte TLS_HANDSHAKE_RECORD_TYPE = 22;

  private static final int KEEPALIVE_IDLE_S = 10;
  private static final int KEEPALIVE_INTERVAL_S = 5;

  private final NioNetwork network;
  private final IoBuffers buffers;
  private final SocketChannel channel;
  private final SelectionKey key;
  private final String remoteHost;
  private final Security security;
  private final @Nullable Acceptor acceptor;
  private final SocketWriter writer;
  private final long creationTimeNs;

  private @Nullable Acceptor plaintextAcceptor;
  private @Nullable TlsHandshake handshake;
  private @Nullable TlsRecordCodec codec;
  private @Nullable DatagramChannel datagramChannel;
  private @Nullable ConnectionTimestamps timestamps;
  private @Nullable ReadAhead readAhead;
  private boolean isDeliveryScheduled;
  private boolean isHandshakeStepRunning;
  private boolean isAcknowledgementDelayed;
  private boolean isOutputShutDown;
  private boolean hasDeadline = true;
  private long deadlineNs;
  private long handshakeDurationNs;

  NioConnection(
      NioNetwork network,
      SocketChannel channel,
      InetSocketAddress remoteAddress,
      Security security,
      @Nullable Acceptor acceptor)
      throws IOException {
    super(network.getScheduler(), remoteAddress);
    remoteHost = remoteAddress.getHostString();
    this.network = network;
    this.buffers = network.getBuffers();
    this.writer =
        new SocketWriter(
            channel,
            buffers,
            outbound,
            network.getScheduler().getQueuePool(),
            this::updateInterest);
    this.channel = channel;
    this.security = security;
    this.acceptor = acceptor;
    this.creationTimeNs = network.getClock().nanoTime();
    this.deadlineNs = creationTimeNs + CONNECT_TIMEOUT_NS;
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    // Keepalive frees the connections of a host that lost power and never sends a reset.
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_IDLE_S);
      channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_S);
    }
    this.key = network.register(channel);
    key.attach(this);
  }

  @Override
  public long getHandshakeDurationNs() {
    return handshakeDurationNs;
  }

  boolean isAccepted() {
    return acceptor != null;
  }

  String getRemoteHost() {
    return remoteHost;
  }

  /** Starts the TCP handshake with a resolved address. */
  void startConnect(InetSocketAddress address) {
    if (isClosed()) {
      return;
    }
    if (address.isUnresolved()) {
      close("cannot resolve host " + address.getHostString());
      return;
    }
    try {
      if (channel.connect(address)) {
        network.submitToPoll(this::startSession);
      } else {
        key.interestOps(SelectionKey.OP_CONNECT);
      }
    } catch (IOException e) {
      closeOnError(e);
    }
  }

  /** Continues once TCP is established. */
  void startSession() {
    if (isClosed()) {
      return;
    }
    if (!security.isTls()) {
      hasDeadline = false;
      updateInterest();
      establishConnection(null, false, acceptor);
      return;
    }
    handshake = new TlsHandshake(security);
    if (acceptor == null) {
      startHandshakeStep(handshake);
    }
    updateInterest();
  }

  void processReadiness() {
    if (!key.isValid()) {
      return;
    }
    int readyOperations = key.readyOps();
    try {
      if ((readyOperations & SelectionKey.OP_CONNECT) != 0) {
        finishConnect();
        return;
      }
      if ((readyOperations & SelectionKey.OP_READ) != 0) {
        readSocket();
      }
      if ((readyOperations & SelectionKey.OP_WRITE) != 0 && key.isValid()) {
        writer.resumeWrites();
        writeQueues();
        writeSharedBody();
        updateInterest();
      }
    } catch (IOException e) {
      closeOnError(e);
    }
  }

  /** Sets the acceptor for the case that the peer's first byte starts no TLS handshake. */
  void setPlaintextAcceptor(@Nullable Acceptor newAcceptor) {
    plaintextAcceptor = newAcceptor;
  }

  @Override
  public boolean isHandshaking() {
    return handshake != null && !isClosed();
  }

  void checkDeadline(long nowNs) {
    if (hasDeadline && nowNs - deadlineNs >= 0) {
      close(
          (handshake == null ? "connect" : "TLS handshake")
              + " timed out after "
              + TimeUnit.NANOSECONDS.toMillis(CONNECT_TIMEOUT_NS)
              + " ms");
    }
  }

  @Override
  public boolean send(
      DirectBuffer header,
      int headerOffset,
      int headerLength,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength) {
    if (!canWriteThrough(headerLength, bodyLength)) {
      return super.send(header, headerOffset, headerLength, body, bodyOffset, bodyLength);
    }
    int writtenLength =
        writeThrough(header, headerOffset, headerLength, body, bodyOffset, bodyLength);
    if (!isClosed() && writtenLength < bodyLength) {
      outbound.append(body, bodyOffset + writtenLength, bodyLength - writtenLength);
      scheduleFlush();
    }
    return !isClosed();
  }

  @Override
  public boolean sendShared(
      DirectBuffer header, int headerOffset, int headerLength, SharedBody body) {
    if (!canWriteThrough(headerLength, body.length())) {
      return super.sendShared(header, headerOffset, headerLength, body);
    }
    int writtenLength =
        writeThrough(
            header, headerOffset, headerLength, body.buffer(), body.offset(), body.length());
    if (!isClosed() && writtenLength < body.length()) {
      appendSharedBody(body.skipBytes(writtenLength));
    }
    return !isClosed();
  }

  @Override
  public void delayNextAcknowledgement() {
    if (!isConnected()
        || !channel.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
      return;
    }
    try {
      channel.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
      channel.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
      isAcknowledgementDelayed = true;
    } catch (IOException e) {
      closeOnError(e);
    }
  }

  @Override
  public int getQueuedBytes() {
    return super.getQueuedBytes() + writer.getUnsentRecordBytes();
  }

  @Override
  public long getQueueCapacity() {
    return super.getQueueCapacity() + writer.getUnsentRecordCapacity();
  }

  @Override
  void writeOutbound() {
    try {
      writeQueues();
    } catch (IOException e) {
      closeOnError(e);
    }
  }

  @Override
  public void sendDatagram(DirectBuffer buffer, int length) {
    if (!isConnected()) {
      return;
    }
    try {
      if (datagramChannel == null) {
        var address = (InetSocketAddress) channel.getRemoteAddress();
        datagramChannel = NioNetwork.openDatagramChannel(address);
        datagramChannel.configureBlocking(false);
        datagramChannel.connect(address);
      }
      if (timestamps != null) {
        timestamps.prepareDatagram(datagramChannel);
      }
      ByteBuffer output = buffers.datagramOutput.clear();
      buffer.getBytes(0, output, length);
      datagramChannel.write(output.flip());
    } catch (IOException e) {
      // Such as an unreachable port. The datagram is lost, and the next one gets a new socket.
      CloseHelper.quietClose(datagramChannel);
      datagramChannel = null;
    }
  }

  @Override
  public void startSendTimer() {
    if (timestamps != null) {
      timestamps.startSendTimer();
    }
  }

  @Override
  public long stopSendTimer() {
    return timestamps == null ? UNKNOWN_DELAY : timestamps.stopSendTimer();
  }

  @Override
  void closeStream() {
    timestamps = null;
    if (readAhead != null) {
      readAhead.stopReading();
    }
    CloseHelper.quietClose(datagramChannel);
    hasDeadline = false;
    writer.discardUnsentRecords();
    if (handshake != null) {
      handshake.cancelHandshake();
    }
    CloseHelper.quietClose(channel);
  }

  @Override
  void onReadStateChanged() {
    if (isDraining()) {
      hasDeadline = true;
      deadlineNs = network.getClock().nanoTime() + DRAIN_TIMEOUT_NS;
    }
    if (isConnected() || isDraining()) {
      updateInterest();
    }
    if (readAhead != null && isDraining()) {
      readAhead.stopReading();
    } else if (readAhead != null && !isReadingAllowed()) {
      readAhead.startReading();
    }
  }

  @Override
  void deliverBufferedInput() {
    isDeliveryScheduled = false;
    if (hasBufferedInput()) {
      try {
        readSocket();
      } catch (IOException e) {
        closeOnError(e);
      }
    }
  }

  private void finishConnect() throws IOException {
    if (!channel.finishConnect()) {
      return;
    }
    // A connect to an unused local port can pick that same port as its source, and succeed.
    if (Objects.equals(channel.getLocalAddress(), channel.getRemoteAddress())) {
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      throw new ConnectException();
    }
    startSession();
  }

  private void readSocket() throws IOException {
    deliverInbound();
    for (int i = 0; i < MAX_READS_PER_POLL && key.isValid() && shouldRead(); i++) {
      if (!(readAhead == null ? readOnce() == IoBuffers.CAPACITY : readWithReader(readAhead))) {
        break;
      }
    }
    scheduleBufferedInput();
  }

  /** Delivers the next chunk or else reads once, and returns whether more may follow. */
  private boolean readWithReader(ReadAhead reader) throws IOException {
    DirectBuffer chunk = reader.peekChunk();
    int length;
    if (chunk != null) {
      length = chunk.capacity();
      if (!isDraining()) {
        receive(chunk, 0, length, network.getReceiveClock().recordRead());
      }
      reader.removeChunk();
    } else if (reader.tryLockForRead()) {
      try {
        length = readOnce();
      } finally {
        reader.unlock();
      }
    } else {
      return false;
    }
    if (length >= ReadAhead.MIN_BACKLOG_LENGTH) {
      reader.startReading();
    }
    return reader.hasInput() || length == IoBuffers.CAPACITY;
  }

  private boolean hasBufferedInput() {
    return readAhead != null && isConnected() && shouldRead() && readAhead.hasInput();
  }

  private void scheduleBufferedInput() {
    if (hasBufferedInput() && !isDeliveryScheduled) {
      isDeliveryScheduled = true;
      network.getScheduler().scheduleEvents(this);
    }
  }

  private void onReaderUnlocked() {
    scheduleBufferedInput();
    scheduleFlush();
  }

  /** Returns the number of bytes that it read, or -1 at the end of the stream. */
  private int readOnce() throws IOException {
    ByteBuffer input = buffers.socketInput.clear();
    int length = timestamps == null ? channel.read(input) : timestamps.readStream();
    long receiveTimeNs = network.getReceiveClock().recordRead();
    if (plaintextAcceptor != null && length > 0) {
      selectProtocol(input.get(0));
    }
    if (length < 0) {
      receiveEndOfStream();
    } else if (handshake != null) {
      handshake.input.append(input.flip());
      startHandshakeStep(handshake);
      updateInterest();
    } else if (codec == null) {
      receive(buffers.socketInputView, 0, length, receiveTimeNs);
    } else if (!isDraining()) {
      receiveRecords(codec, input.flip(), receiveTimeNs);
    }
    if (isAcknowledgementDelayed && hasUndeliveredBytes() && key.isValid()) {
      // The rest of the message may be waiting for the acknowledgement, which would take 40 ms.
      isAcknowledgementDelayed = false;
      channel.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
    }
    return length;
  }

  private void selectProtocol(byte firstByte) {
    if (firstByte != TLS_HANDSHAKE_RECORD_TYPE) {
      handshake = null;
      hasDeadline = false;
      establishConnection(null, false, plaintextAcceptor);
    }
    plaintextAcceptor = null;
  }

  private void receiveRecords(TlsRecordCodec codec, ByteBuffer records, long receiveTimeNs)
      throws IOException {
    long readTimestampNs =
        timestamps == null ? ReceiveClock.NO_TIMESTAMP : timestamps.getReadTimestampNs();
    int length = codec.decryptRecords(records);
    // The timestamp is that of the last segment. An earlier record can have been retransmitted
    // since.
    int offset = 0;
    if (readTimestampNs != ReceiveClock.NO_TIMESTAMP) {
      offset = codec.getLastRecordOffset();
      receive(buffers.plaintextInputView, 0, offset, receiveTimeNs);
    }
    network.getReceiveClock().setTimestampNs(readTimestampNs);
    receive(buffers.plaintextInputView, offset, length - offset, receiveTimeNs);
    network.getReceiveClock().setTimestampNs(ReceiveClock.NO_TIMESTAMP);
    if (codec.isClosedByPeer()) {
      receiveEndOfStream();
    } else if (codec.hasControlOutput()) {
      scheduleFlush();
    }
  }

  private void startHandshakeStep(TlsHandshake current) {
    isHandshakeStepRunning = true;
    network.submitHandshakeStep(
        security, remoteHost, current::runStep, () -> finishHandshakeStep(current));
  }

  private void finishHandshakeStep(TlsHandshake current) {
    isHandshakeStepRunning = false;
    if (isClosed()) {
      return;
    }
    String claimDifference = current.getClaimDifference();
    if (claimDifference != null) {
      network.logRefusal(getRemoteAddress(), claimDifference);
    }
    String failure = current.getFailure();
    SSLEngine engine = current.getFinishedEngine();
    try {
      writer.appendRecords(current.output.getContent());
      current.output.clear();
      writer.writeUnsentRecords();
      if (failure != null) {
        close(failure);
      } else if (engine != null) {
        handshake = null;
        hasDeadline = false;
        ReadAhead.Reader reader = network.getReader();
        // The network's pool belongs to its own thread.
        ByteQueuePool pool =
            reader == null ? network.getScheduler().getQueuePool() : new ByteQueuePool();
        var establishedCodec = new TlsRecordCodec(engine, buffers, pool);
        codec = establishedCodec;
        if (network.getReceiveClock().isTimestamping()) {
          timestamps = ConnectionTimestamps.tryEnable(channel, buffers);
        }
        handshakeDurationNs = network.getClock().nanoTime() - creationTimeNs;
        establishConnection(current.getPeerName(), security.isMutual(), acceptor);
        receiveRecords(establishedCodec, current.input.getContent(), network.getClock().nanoTime());
        if (reader != null && timestamps == null && isConnected()) {
          Runnable listener = () -> network.submitToPoll(this::onReaderUnlocked);
          readAhead = new ReadAhead(reader, channel, establishedCodec, listener);
        }
      }
      updateInterest();
    } catch (IOException e) {
      close(failure != null ? failure : describeError(e));
    }
  }

  private void writeQueues() throws IOException {
    ReadAhead reader = readAhead;
    if (reader == null) {
      writeAllQueues();
    } else if (reader.tryLockForWrite()) {
      try {
        writeAllQueues();
      } finally {
        reader.unlock();
      }
    }
  }

  private void writeAllQueues() throws IOException {
    writer.writeUnsentRecords();
    if (handshake != null) {
      return;
    }
    if (codec == null) {
      writer.writePlaintext();
    } else {
      writer.writeRecords(codec);
    }
    if (isDraining() && !writer.isBlocked() && !isOutputShutDown) {
      shutDownOutput();
    }
  }

  private void shutDownOutput() throws IOException {
    if (codec != null) {
      codec.closeOutbound();
      writer.writeRecords(codec);
    }
    if (!writer.isBlocked()) {
      isOutputShutDown = true;
      channel.shutdownOutput();
    }
  }

  private boolean canWriteThrough(int headerLength, int bodyLength) {
    return bodyLength >= MIN_WRITE_THROUGH_LENGTH
        && headerLength < MIN_WRITE_THROUGH_LENGTH
        && codec == null
        && isConnected()
        && !writer.isBlocked()
        && getQueuedBytes() == 0;
  }

  /** Writes a large message without the queue, and returns how much of the body was written. */
  private int writeThrough(
      DirectBuffer header,
      int headerOffset,
      int headerLength,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength) {
    try {
      return writer.writeMessage(header, headerOffset, headerLength, body, bodyOffset, bodyLength);
    } catch (IOException e) {
      closeOnError(e);
      return 0;
    }
  }

  private boolean shouldRead() {
    return !isHandshakeStepRunning && (handshake != null || isReadingAllowed());
  }

  private void updateInterest() {
    if (key.isValid()) {
      key.interestOps(
          (shouldRead() ? SelectionKey.OP_READ : 0)
              | (writer.isBlocked() ? SelectionKey.OP_WRITE : 0));
    }
  }

  private void closeOnError(IOException error) {
    close(describeError(error));
  }

  private String describeError(IOException error) {
    InetSocketAddress address = getRemoteAddress();
    // The kernel's connect timeout, which has the same type, is far above CONNECT_TIMEOUT_NS.
    String message = error instanceof ConnectException ? REFUSED_REASON : error.getMessage();
    return Objects.requireNonNullElse(message, error.toString())
        + " ("
        + address.getHostString()
        + ":"
        + address.getPort()
        + ")";
  }
}
