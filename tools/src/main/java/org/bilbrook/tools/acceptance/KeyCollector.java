package org.bilbrook.tools.acceptance;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A feed session that keeps the recent batch keys, as any participant's own client could. */
final class KeyCollector implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyCollector.class);
  private static final int MAX_KEY_COUNT = 4096;
  private static final int KEY_LENGTH = 16;
  private static final int TICKET_LENGTH = 16;
  private static final int PROGRESS_LENGTH = 61;
  private static final int READ_TIMEOUT_MS = 1000;
  private static final long PROGRESS_INTERVAL_NS = 100_000_000;
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);

  private final Credentials credentials;
  private final TreeMap<Long, byte[]> keysByCiphertextId = new TreeMap<>();

  KeyCollector(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Tries the relays in turn until it is interrupted; must run on a virtual thread. */
  @Override
  public void run() {
    try {
      for (int attempt = 0; ; attempt++) {
        Endpoint relay = credentials.relays().get(attempt % credentials.relays().size());
        try {
          runSession(relay);
        } catch (IOException e) {
          LOGGER.debug("the session with {} ended", relay, e);
        }
        Thread.sleep(RECONNECT_DELAY);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits until that key or a later one has arrived, or for {@code timeout}. */
  synchronized Optional<byte[]> waitForKey(long ciphertextId, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (keysByCiphertextId.ceilingKey(ciphertextId) == null && System.nanoTime() < deadlineNs) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return Optional.ofNullable(keysByCiphertextId.get(ciphertextId));
  }

  private void runSession(Endpoint relay) throws IOException {
    try (Socket keySocket =
        credentials.createTlsMaterial().getContext().getSocketFactory().createSocket()) {
      keySocket.connect(new InetSocketAddress(relay.host(), relay.port()), READ_TIMEOUT_MS);
      keySocket.setSoTimeout(READ_TIMEOUT_MS);
      FeedMessages.writeMessage(createLogon(), keySocket.getOutputStream());
      InputStream input = new BufferedInputStream(keySocket.getInputStream());
      ByteBuffer reply = FeedMessages.readMessage(input);
      if (FeedMessages.getTemplateId(reply) != FeedMessages.LOGON_REPLY) {
        throw new IOException(relay + " rejected the logon");
      }
      int dataPort = reply.getChar(FeedMessages.BODY_OFFSET + TICKET_LENGTH + Integer.BYTES);
      try (var dataSocket = new Socket(keySocket.getInetAddress(), dataPort)) {
        FeedMessages.writeMessage(
            FeedMessages.createMessage(FeedMessages.ATTACH, TICKET_LENGTH, TICKET_LENGTH)
                .put(reply.slice(FeedMessages.BODY_OFFSET, TICKET_LENGTH)),
            dataSocket.getOutputStream());
        SocketCopier.startCopying(dataSocket, OutputStream.nullOutputStream());
        readKeys(input, keySocket.getOutputStream());
      }
    }
  }

  private void readKeys(InputStream input, OutputStream output) throws IOException {
    long nextProgressNs = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      if (System.nanoTime() >= nextProgressNs) {
        nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;
        FeedMessages.writeMessage(createProgress(), output);
      }
      ByteBuffer message = FeedMessages.readMessage(input);
      if (FeedMessages.getTemplateId(message) == FeedMessages.KEY) {
        int idOffset = FeedMessages.BODY_OFFSET + 3 * Long.BYTES;
        byte[] key = new byte[KEY_LENGTH];
        message.get(idOffset + 2 * Long.BYTES, key);
        addKey(message.getLong(idOffset), key);
      }
    }
  }

  private synchronized void addKey(long ciphertextId, byte[] key) {
    keysByCiphertextId.put(ciphertextId, key);
    if (keysByCiphertextId.size() > MAX_KEY_COUNT) {
      keysByCiphertextId.remove(keysByCiphertextId.firstKey());
    }
    notifyAll();
  }

  private ByteBuffer createLogon() {
    byte[] firm = credentials.firm().getBytes(StandardCharsets.UTF_8);
    byte[] token = credentials.token().getBytes(StandardCharsets.UTF_8);
    return FeedMessages.createMessage(
            FeedMessages.LOGON, 0, 2 * Short.BYTES + firm.length + token.length)
        .putShort((short) firm.length)
        .put(firm)
        .putShort((short) token.length)
        .put(token);
  }

  /** Requests the live stream, with no position, echo or clock bound. */
  private static ByteBuffer createProgress() {
    return FeedMessages.createMessage(FeedMessages.PROGRESS, PROGRESS_LENGTH, PROGRESS_LENGTH)
        .putLong(0)
        .putLong(0)
        .putLong(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()))
        .putLong(System.nanoTime())
        .putLong(Long.MIN_VALUE)
        .putLong(0)
        .putLong(-1)
        .putInt(0)
        .put((byte) 1);
  }
}
