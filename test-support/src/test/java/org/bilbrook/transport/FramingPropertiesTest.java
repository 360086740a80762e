package org.bilbrook.transport;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Fuzzes the frame decoder against a parser that sees the whole stream at once. */
class FramingPropertiesTest {
  private static final int MAX_MESSAGE_LENGTH = 700;

  @Property(tries = 2000, seed = "1")
  void decodesCorruptStreamLikeReferenceForAnySegmentationAndPauses(@ForAll long seed) {
    var random = new Random(seed);
    byte[] stream = createStream(random);
    List<byte[]> expectedMessages = new ArrayList<>();
    String expectedReason = parseStream(stream, expectedMessages);
    var errors = new ArrayList<Throwable>();
    var scheduler = new ConnectionScheduler(errors::add);
    var connection = new FailedConnection(scheduler, InetSocketAddress.createUnresolved("peer", 1));
    var handler =
        new RecordingHandler() {
          @Override
          public void onMessage(Connection source, DirectBuffer b, int offset, int length, long t) {
            assertTrue(connection.isReadingAllowed());
            super.onMessage(source, b, offset, length, t);
            source.setReadEnabled(random.nextInt(5) > 0);
          }
        };
    connection.setMaxMessageLength(MAX_MESSAGE_LENGTH);
    connection.establishConnection(null, false, accepted -> handler);

    int offset = 0;
    while (!connection.isClosed()) {
      connection.setReadEnabled(true);
      if (random.nextBoolean()) {
        scheduler.deliverEvents();
      } else if (offset == stream.length) {
        connection.receiveEndOfStream();
      } else {
        int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(12)));
        connection.receive(new UnsafeBuffer(stream), offset, length, 0);
        offset += length;
      }
    }
    scheduler.deliverEvents();

    assertArrayEquals(expectedMessages.toArray(), handler.messages.toArray());
    assertEquals(List.of(expectedReason), handler.closeReasons);
    assertEquals(List.of(), errors);
  }

  private static byte[] createStream(Random random) {
    ByteBuffer buffer = ByteBuffer.allocate(64 * 1024).order(LITTLE_ENDIAN);
    for (int i = random.nextInt(40); i >= 0; i--) {
      var message = new byte[random.nextInt(random.nextBoolean() ? 4 : MAX_MESSAGE_LENGTH + 2)];
      random.nextBytes(message);
      buffer.putInt(message.length).put(message);
    }
    var stream = new byte[buffer.position() - (random.nextBoolean() ? 0 : random.nextInt(4))];
    buffer.get(0, stream);
    for (int i = random.nextInt(3) * random.nextInt(30); i > 0; i--) {
      stream[random.nextInt(stream.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return stream;
  }

  /** Adds the complete frames to {@code messages}, and returns the expected close reason. */
  private static String parseStream(byte[] stream, List<byte[]> messages) {
    ByteBuffer buffer = ByteBuffer.wrap(stream).order(LITTLE_ENDIAN);
    while (buffer.remaining() >= Integer.BYTES) {
      long length = Integer.toUnsignedLong(buffer.getInt());
      if (length > MAX_MESSAGE_LENGTH) {
        return "frame length " + length + " exceeds the maximum message length 700";
      } else if (length > buffer.remaining()) {
        return "closed by peer in the middle of a frame";
      }
      var message = new byte[(int) length];
      buffer.get(message);
      messages.add(message);
    }
    return buffer.hasRemaining() ? "closed by peer in the middle of a frame" : "closed by peer";
  }
}
