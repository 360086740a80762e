package org.bilbrook.tools.acceptance;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A participant's network whose plain connections pass through a loopback proxy. About twice a
 * second, the proxy corrupts, drops or repeats a ciphertext, or delays it until another session has
 * received its key and then forges a batch under that key.
 */
final class TamperingProxy extends ForwardingNetwork {
  private static final Logger LOGGER = LoggerFactory.getLogger(TamperingProxy.class);
  private static final Duration KEY_TIMEOUT = Duration.ofMillis(100);
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final long MAX_FAULT_INTERVAL_NS = 1_000_000_000;

  private final RecordingContext context;
  private final SplittableRandom random;
  private final KeyCollector keys;

  TamperingProxy(RecordingContext context, Network network, KeyCollector keys) {
    super(network);
    this.context = context;
    random = new SplittableRandom();
    this.keys = keys;
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    return super.connect(
        Security.PLAIN.equals(security) ? startProxy(address) : address, security, handler);
  }

  /** Returns the address of a proxy for one connection to {@code relayAddress}. */
  private InetSocketAddress startProxy(InetSocketAddress relayAddress) {
    try {
      var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
      server.setSoTimeout(10 * CONNECT_TIMEOUT_MS);
      RandomGenerator connectionRandom = random.split();
      var address = new InetSocketAddress(server.getInetAddress(), server.getLocalPort());
      Thread.startVirtualThread(() -> serveConnection(server, relayAddress, connectionRandom));
      return address;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serveConnection(
      ServerSocket server, InetSocketAddress relayAddress, RandomGenerator connectionRandom) {
    try (server;
        Socket client = server.accept();
        var relay = new Socket()) {
      client.setTcpNoDelay(true);
      relay.setTcpNoDelay(true);
      relay.connect(relayAddress, CONNECT_TIMEOUT_MS);
      SocketCopier.startCopying(client, relay.getOutputStream());
      forwardMessages(
          new BufferedInputStream(relay.getInputStream()),
          client.getOutputStream(),
          connectionRandom);
    } catch (IOException e) {
      LOGGER.debug("the connection to {} ended", relayAddress, e);
    } catch (GeneralSecurityException | InterruptedException e) {
      context.reportFailure("the proxy could not forge a batch: " + e);
    }
  }

  /** Ends by an {@link IOException} when either side closes. */
  private void forwardMessages(
      InputStream input, OutputStream output, RandomGenerator connectionRandom)
      throws IOException, GeneralSecurityException, InterruptedException {
    long nextFaultNs = System.nanoTime() + connectionRandom.nextLong(MAX_FAULT_INTERVAL_NS);
    while (true) {
      ByteBuffer message = FeedMessages.readMessage(input);
      if (FeedMessages.getTemplateId(message) == FeedMessages.CIPHERTEXT
          && System.nanoTime() >= nextFaultNs
          && !context.isLoadOver()) {
        tamperWithCiphertext(message, output, connectionRandom);
        nextFaultNs = System.nanoTime() + connectionRandom.nextLong(MAX_FAULT_INTERVAL_NS);
      } else {
        FeedMessages.writeMessage(message, output);
      }
    }
  }

  private void tamperWithCiphertext(
      ByteBuffer message, OutputStream output, RandomGenerator connectionRandom)
      throws IOException, GeneralSecurityException, InterruptedException {
    long ciphertextId = message.getLong(FeedMessages.BODY_OFFSET);
    switch (connectionRandom.nextInt(6)) {
      case 0 -> context.reportFault("drop_ciphertext " + ciphertextId);
      case 1 -> {
        context.reportFault("repeat_ciphertext " + ciphertextId);
        FeedMessages.writeMessage(message, output);
        FeedMessages.writeMessage(message, output);
      }
      case 2 -> {
        int offset = connectionRandom.nextInt(FeedMessages.BODY_OFFSET, message.capacity());
        context.reportFault("corrupt_ciphertext " + ciphertextId + " at offset " + offset);
        message.put(offset, (byte) (message.get(offset) ^ connectionRandom.nextInt(1, 256)));
        FeedMessages.writeMessage(message, output);
      }
      default -> {
        Optional<byte[]> key = keys.waitForKey(ciphertextId, KEY_TIMEOUT);
        if (key.isPresent()) {
          FeedMessages.forgeCiphertext(message, key.get());
          context.reportFault("forge_ciphertext " + ciphertextId);
        }
        FeedMessages.writeMessage(message, output);
      }
    }
  }
}
