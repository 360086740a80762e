package org.bilbrook.server.node;

import static org.bilbrook.transport.DatagramSender.MAX_DATAGRAM_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.bilbrook.transport.DatagramReader;
import org.bilbrook.transport.ReceiveClock;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The portable reader and the one on {@code recvmmsg} behave alike on loopback sockets. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DatagramReaderTest {
  private final List<ByteBuffer> received = new ArrayList<>();
  private final ReceiveClock clock = new ReceiveClock(System::nanoTime, new SystemEpochNanoClock());
  private final List<Long> arrivalTimesNs = new ArrayList<>();
  private final Random random = new Random(1);
  @AutoClose private final DatagramChannel sender = openChannel();
  @AutoClose private final DatagramChannel receiver = openChannel();

  DatagramReaderTest() throws IOException {}

  static List<DatagramReader.Factory> listFactories() {
    return List.of(DatagramReader.PORTABLE, BatchDatagramReader::createReader);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void usesRecvmmsgOnLinux() {
    assertInstanceOf(
        BatchDatagramReader.class, createReader(BatchDatagramReader::createReader, receiver));
  }

  /** The kernel enables timestamps asynchronously, so the exchange is repeated. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void givesEachDatagramOfBatchItsOwnArrivalTime() throws IOException {
    clock.enableTimestamps();
    DatagramReader reader = createReader(BatchDatagramReader::createReader, receiver);
    long secondSendTimeNs;
    do {
      received.clear();
      arrivalTimesNs.clear();
      long firstSendTimeNs = System.nanoTime();
      sendDatagram(receiver, 1);
      secondSendTimeNs = System.nanoTime();
      sendDatagram(receiver, 2);

      readUntilCount(reader, 2);

      assertTrue(arrivalTimesNs.getFirst() >= firstSendTimeNs);
      assertTrue(arrivalTimesNs.getLast() >= secondSendTimeNs);
    } while (arrivalTimesNs.getFirst() >= secondSendTimeNs);
  }

  @ParameterizedTest
  @MethodSource("listFactories")
  void readsSeveralBatchesAndTruncatesOversizedDatagram(DatagramReader.Factory factory)
      throws IOException {
    DatagramReader reader = createReader(factory, receiver);
    reader.readDatagrams();
    List<ByteBuffer> expected = new ArrayList<>();
    expected.add(sendDatagram(receiver, MAX_DATAGRAM_LENGTH));
    expected.add(sendDatagram(receiver, 2 * MAX_DATAGRAM_LENGTH).limit(MAX_DATAGRAM_LENGTH));
    for (int length = 0; length < 2 * BatchDatagramReader.MAX_BATCH_SIZE; length++) {
      expected.add(sendDatagram(receiver, length));
    }

    readUntilCount(reader, expected.size());

    assertEquals(expected, received);
  }

  @ParameterizedTest
  @MethodSource("listFactories")
  void doesNotReadSocketThatReusesDescriptor(DatagramReader.Factory factory) throws IOException {
    DatagramReader closedReader = createReader(factory, receiver);
    receiver.close();
    try (DatagramChannel successor = openChannel()) {
      ByteBuffer expected = sendDatagram(successor, 10);

      closedReader.readDatagrams();
      assertEquals(List.of(), received);

      readUntilCount(createReader(factory, successor), 1);
      assertEquals(List.of(expected), received);
    }
  }

  private DatagramReader createReader(DatagramReader.Factory factory, DatagramChannel channel) {
    return factory.createReader(
        channel,
        (buffer, length, receiveTimeNs) -> {
          arrivalTimesNs.add(clock.getArrivalTimeNs(receiveTimeNs));
          byte[] bytes = new byte[length];
          buffer.getBytes(0, bytes);
          received.add(ByteBuffer.wrap(bytes));
        },
        clock);
  }

  private void readUntilCount(DatagramReader reader, int datagramCount) {
    while (received.size() < datagramCount && !Thread.currentThread().isInterrupted()) {
      reader.readDatagrams();
    }
  }

  private ByteBuffer sendDatagram(DatagramChannel target, int length) throws IOException {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    sender.send(ByteBuffer.wrap(bytes), target.getLocalAddress());
    return ByteBuffer.wrap(bytes);
  }

  private static DatagramChannel openChannel() throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    channel.configureBlocking(false);
    return channel.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }
}
