package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReadAheadTest {
  private static final TestCertificates CA = new TestCertificates();
  private static final Security SERVER = Security.forServer(CA.createMaterial("server"));
  private static final Security CLIENT = Security.forClient(CA.createAnonymousMaterial(), "server");

  private final NioNetwork serverNetwork = new NioNetwork();
  private final NioNetwork clientNetwork = new NioNetwork();
  private final RecordingHandler client = new RecordingHandler();
  private final Queue<Runnable> readerTasks = new ArrayDeque<>();
  private final List<byte[]> expectedMessages = new ArrayList<>();
  private final Random random = new Random(1);
  private RecordingHandler server = new RecordingHandler();

  @AfterEach
  void closeNetworks() {
    serverNetwork.close();
    clientNetwork.close();
  }

  /** The reader has emptied the socket, so no readiness event announces the messages. */
  @Test
  void deliversChunksAfterPause() {
    connectPair(readerTasks::add);
    sendMessages(3, 10_000);
    readAheadDuringPause();
    assertEquals(0, server.messages.size());

    server.getConnection().setReadEnabled(true);

    awaitAllMessages();
  }

  @Test
  void deliversEverythingIfReaderNeverRuns() {
    connectPair(readerTasks::add);

    sendMessages(200, 100_000);

    awaitAllMessages();
    assertEquals(1, readerTasks.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversChunksBeforeEndOfStream(boolean hasCloseNotification) {
    connectPair(readerTasks::add);
    sendMessages(3, 10_000);
    if (hasCloseNotification) {
      client.getConnection().closeAfterFlush("done");
      clientNetwork.flush();
    } else {
      client.getConnection().close("done");
    }
    readAheadDuringPause();

    server.getConnection().setReadEnabled(true);

    waitUntil(() -> !server.closeReasons.isEmpty());
    assertArrayEquals(expectedMessages.toArray(), server.messages.toArray());
  }

  @Test
  void discardsChunksOfDrainingConnection() {
    connectPair(readerTasks::add);
    sendMessages(3, 10_000);
    readAheadDuringPause();

    server.getConnection().send(new UnsafeBuffer(new byte[1]), 0, 1);
    server.getConnection().closeAfterFlush("done");

    waitUntil(() -> !server.closeReasons.isEmpty());
    assertEquals(0, server.messages.size());
    assertEquals(1, client.messages.size());
  }

  @Test
  void keepsBackpressureDuringPause() {
    connectPair(readerTasks::add);
    Connection connection = client.getConnection();
    connection.setMaxQueuedBytes(1 << 20);
    var message = new UnsafeBuffer(new byte[100_000]);
    long sentLength = 0;

    for (int cycle = 0; cycle < 1000; cycle++) {
      sentLength += connection.send(message, 0, message.capacity()) ? message.capacity() : 0;
      clientNetwork.poll();
      server.getConnection().setReadEnabled(true);
      readAheadDuringPause();
    }

    // The send queue, the kernel's socket buffers and the chunks.
    assertTrue(sentLength < 48 << 20, "sentLength is " + sentLength);
  }

  @Test
  void keepsOrderInBothDirectionsWithConcurrentReader() {
    server =
        new RecordingHandler() {
          @Override
          public void onMessage(
              Connection connection, DirectBuffer buffer, int offset, int length, long timeNs) {
            super.onMessage(connection, buffer, offset, length, timeNs);
            assertTrue(connection.send(buffer, offset, Math.min(length, 100)));
            connection.setReadEnabled(random.nextInt(4) > 0);
          }
        };
    ExecutorService reader = Executors.newSingleThreadExecutor();
    try {
      connectPair(reader);
      for (int round = 0; round < 20; round++) {
        sendMessages(100, 50_000);
        waitUntil(
            () -> {
              server.getConnection().setReadEnabled(true);
              return client.messages.size() == expectedMessages.size();
            });
        server.getConnection().setReadEnabled(false);
      }
    } finally {
      reader.shutdown();
    }

    assertArrayEquals(expectedMessages.toArray(), server.messages.toArray());
  }

  private void connectPair(Executor reader) {
    serverNetwork.enableReadAhead(reader);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Listener listener = serverNetwork.listen(anyPort, SERVER, connection -> server);
    clientNetwork.connect(listener.getLocalAddress(), CLIENT, client).setMaxQueuedBytes(64 << 20);
    waitUntil(() -> !client.connections.isEmpty() && !server.connections.isEmpty());
    clientNetwork.poll();
  }

  private void sendMessages(int count, int maxLength) {
    for (int index = 0; index < count; index++) {
      byte[] message = new byte[random.nextInt(maxLength)];
      random.nextBytes(message);
      expectedMessages.add(message);
      assertTrue(client.getConnection().send(new UnsafeBuffer(message), 0, message.length));
    }
    clientNetwork.flush();
  }

  private void readAheadDuringPause() {
    server.getConnection().setReadEnabled(false);
    for (Runnable task = readerTasks.poll(); task != null; task = readerTasks.poll()) {
      task.run();
    }
    serverNetwork.poll();
  }

  private void awaitAllMessages() {
    waitUntil(() -> server.messages.size() == expectedMessages.size());
    assertArrayEquals(expectedMessages.toArray(), server.messages.toArray());
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.interrupted(), "the test timed out");
      clientNetwork.poll();
      serverNetwork.awaitAndPoll(TimeUnit.MICROSECONDS.toNanos(100));
    }
  }
}
