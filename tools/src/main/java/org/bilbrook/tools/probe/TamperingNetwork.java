package org.bilbrook.tools.probe;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/**
 * A participant's network that alters what arrives on plain connections. About twice a second it
 * corrupts, drops or repeats a ciphertext, or delays it until another session has received its key
 * and then forges a batch under that key.
 */
public final class TamperingNetwork extends ForwardingNetwork {
  private static final Duration KEY_TIMEOUT = Duration.ofMillis(100);
  private static final long MAX_FAULT_INTERVAL_NS = 1_000_000_000;
  private static final int CIPHERTEXT_OFFSET =
      FeedCodec.HEADER_LENGTH + CiphertextDecoder.BLOCK_LENGTH;

  private final EarlyRequestProbe keys;
  private final BooleanSupplier isStopped;
  private final Consumer<String> faultLog;
  private final FeedCodec codec = new FeedCodec();
  private final SplittableRandom random = new SplittableRandom();
  private long nextFaultNs = System.nanoTime();

  /** {@code faultLog} receives each fault's kind and batch number. */
  public TamperingNetwork(
      Network network,
      EarlyRequestProbe keys,
      BooleanSupplier isStopped,
      Consumer<String> faultLog) {
    super(network);
    this.keys = keys;
    this.isStopped = isStopped;
    this.faultLog = faultLog;
  }

  /**
   * Changes the last byte of the batch from {@code offset} on, and encrypts it again, so that it
   * still passes AES-GCM's authentication under {@code key}. Returns false if the key is another's.
   */
  static boolean forgeCiphertext(byte[] message, int offset, byte[] key) {
    var cipher = new BatchCipher();
    byte[] ciphertext = Arrays.copyOfRange(message, offset, message.length);
    byte[] batch = new byte[ciphertext.length - BatchCipher.TAG_LENGTH];
    if (!cipher.decryptBatch(key, ciphertext, ciphertext.length, batch)) {
      return false;
    }
    batch[batch.length - 1] ^= 1;
    cipher.encryptBatch(key, batch, batch.length, message, offset);
    return true;
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    return super.connect(
        address,
        security,
        Security.PLAIN.equals(security) ? new TamperingHandler(handler) : handler);
  }

  /** Returns the messages to deliver in place of {@code message}. */
  private List<byte[]> tamperWithCiphertext(long batchNumber, byte[] message) {
    switch (random.nextInt(6)) {
      case 0 -> {
        faultLog.accept("drop_ciphertext " + batchNumber);
        return List.of();
      }
      case 1 -> {
        faultLog.accept("repeat_ciphertext " + batchNumber);
        return List.of(message, message);
      }
      case 2 -> {
        int offset = random.nextInt(FeedCodec.HEADER_LENGTH, message.length);
        faultLog.accept("corrupt_ciphertext " + batchNumber + " at offset " + offset);
        message[offset] ^= (byte) random.nextInt(1, 256);
      }
      default -> forgeOnceKeyIsKnown(batchNumber, message);
    }
    return List.of(message);
  }

  private void forgeOnceKeyIsKnown(long batchNumber, byte[] message) {
    try {
      Optional<byte[]> key = keys.waitForKey(batchNumber, KEY_TIMEOUT);
      if (key.isPresent() && forgeCiphertext(message, CIPHERTEXT_OFFSET, key.get())) {
        faultLog.accept("forge_ciphertext " + batchNumber);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private final class TamperingHandler implements ConnectionHandler {
    private final ConnectionHandler client;

    TamperingHandler(ConnectionHandler client) {
      this.client = client;
    }

    @Override
    public void onConnected(Connection connection) {
      client.onConnected(connection);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (System.nanoTime() < nextFaultNs
          || isStopped.getAsBoolean()
          || codec.readHeader(buffer, offset, length) != CiphertextDecoder.TEMPLATE_ID) {
        client.onMessage(connection, buffer, offset, length, receiveTimeNs);
        return;
      }
      byte[] message = new byte[length];
      buffer.getBytes(offset, message);
      List<byte[]> replacements =
          tamperWithCiphertext(codec.wrapDecoder(new CiphertextDecoder()).batchNumber(), message);
      nextFaultNs = System.nanoTime() + random.nextLong(MAX_FAULT_INTERVAL_NS);
      for (byte[] replacement : replacements) {
        client.onMessage(connection, new UnsafeBuffer(replacement), 0, length, receiveTimeNs);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      client.onClosed(connection, reason);
    }
  }
}
