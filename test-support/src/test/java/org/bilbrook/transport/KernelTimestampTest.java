package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * A TLS connection on loopback. The kernel enables timestamps asynchronously, so a test repeats its
 * exchange until one has a timestamp, and checks causality in each.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class KernelTimestampTest {
  private static final TestCertificates CA = new TestCertificates();

  @AutoClose private final NioNetwork network = new NioNetwork();
  private final List<Long> arrivalTimesNs = new ArrayList<>();
  private final RecordingHandler server =
      new RecordingHandler() {
        @Override
        public void onMessage(
            Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
          super.onMessage(source, buffer, offset, length, receiveTimeNs);
          arrivalTimesNs.add(network.getArrivalTimeNs(receiveTimeNs));
        }
      };
  private Connection connection;

  @BeforeEach
  void connectPair() {
    network.enableArrivalTimes();
    Listener listener =
        network.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Security.forServer(CA.createMaterial("server")),
            accepted -> server);
    assertTrue(listener.receiveDatagrams((buffer, length, receiveTimeNs) -> {}));
    connection =
        network.connect(
            listener.getLocalAddress(),
            Security.forClient(CA.createAnonymousMaterial(), "server"),
            new RecordingHandler());
    waitUntil(() -> connection.isConnected() && !server.connections.isEmpty());
  }

  @Test
  void arrivalTimeExcludesSocketBufferAndNeverPrecedesWrite() {
    waitUntil(
        () -> {
          arrivalTimesNs.clear();
          long firstWriteTimeNs = writeMessage(3);
          long secondWriteTimeNs = writeMessage(3);
          long pollTimeNs = System.nanoTime();
          waitUntil(() -> arrivalTimesNs.size() == 2);

          assertTrue(arrivalTimesNs.get(0) >= firstWriteTimeNs);
          assertTrue(arrivalTimesNs.get(1) >= secondWriteTimeNs);
          // The timestamp of one read applies only to its last record.
          return arrivalTimesNs.get(0) > pollTimeNs && arrivalTimesNs.get(1) < pollTimeNs;
        });
  }

  @Test
  void measuresSendDelayOfStream() {
    waitUntil(() -> isSendDelayKnown(() -> writeMessage(3)));
  }

  @Test
  void measuresSendDelayOfDatagram() {
    var datagram = new UnsafeBuffer(new byte[1]);
    waitUntil(
        () -> isSendDelayKnown(() -> ((DatagramSender) connection).sendDatagram(datagram, 1)));
  }

  @Test
  void timestampsOfUntimedWritesDoNotKeepSocketReady() {
    waitUntil(() -> isSendDelayKnown(() -> writeMessage(3)));
    writeMessage(60_000);
    writeMessage(1);

    waitUntil(() -> server.messages.stream().anyMatch(message -> message.length == 1));
    waitUntil(() -> network.poll() == 0);

    assertTrue(connection.isConnected());
  }

  @Test
  void reportsEndOfStream() {
    connection.close("test");

    waitUntil(() -> !server.closeReasons.isEmpty());

    assertEquals(SendTimer.UNKNOWN_DELAY, ((SendTimer) connection).stopSendTimer());
  }

  private boolean isSendDelayKnown(Runnable sender) {
    SendTimer timer = (SendTimer) connection;
    long startNs = System.nanoTime();
    timer.startSendTimer();
    sender.run();
    long delayNs = timer.stopSendTimer();
    assertTrue(delayNs <= System.nanoTime() - startNs, "delayNs " + delayNs);
    return delayNs > 0;
  }

  private long writeMessage(int length) {
    long timeNs = System.nanoTime();
    assertTrue(connection.send(new UnsafeBuffer(new byte[length]), 0, length));
    connection.flush();
    return timeNs;
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.interrupted(), "the test timed out");
      network.awaitAndPoll(1_000_000);
    }
  }
}
