package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.transport.Connection;

/**
 * The messages between a load process and the coordinator: a version byte, a type byte and a body.
 * None of them is a command.
 */
final class CoordinationCodec {
  static final int HEADER_LENGTH = 2;
  private static final byte VERSION = 6;

  /** A {@link Probe}, in either direction. */
  static final byte PROBE = 1;

  /** {@link Logons} as JSON, from a load process. */
  static final byte LOGONS = 2;

  /** The {@code RunPlan} as JSON, from the coordinator. */
  static final byte PLAN = 3;

  /** The name of the recording whose contents follow, as a JSON string. */
  static final byte FILE_NAME = 4;

  /** The next bytes of the current recording. */
  static final byte FILE_DATA = 5;

  /** {@link Summary} as JSON; the last message of a load process. */
  static final byte SUMMARY = 6;

  /** Why a load process aborts, as a JSON string; its last message. */
  static final byte FAILURE = 7;

  /** A load process's assignment as JSON, or in reply the {@link Firms} of its clients. */
  static final byte FIRMS = 8;

  /** One {@link HostDelay} as JSON. Those of a whole run can exceed any message's limit. */
  static final byte HOST_DELAY = 9;

  /** The credentials of a thousand firms that each list a thousand endpoints. */
  static final int MAX_MESSAGE_LENGTH = 64 << 20;

  /** The text of a credentials file for each gateway identifier and participant index. */
  record Firms(Map<Integer, String> gateways, Map<Integer, String> participants) {}

  /**
   * A time probe or its reply. It also tells how far the sender, or in a reply all load processes,
   * have drained.
   *
   * @param sendHostNs the load process's monotonic clock, echoed in the reply
   * @param trueTimeNs the coordinator's clock; 0 in a request
   * @param steeringNs {@code trueTimeNs} minus the coordinator's monotonic clock
   * @param progressCount grows with every outcome and delivery
   */
  record Probe(
      long sendHostNs,
      long trueTimeNs,
      long steeringNs,
      long lastSequence,
      long progressCount,
      boolean isResolved,
      boolean isDrained) {
    static final Probe INITIAL = new Probe(0, 0, 0, 0, 0, false, false);
  }

  /**
   * The clients of one load process, each with the node at which it has logged on.
   *
   * @param scenarioHash must be equal in all processes
   */
  record Logons(
      int scenarioHash,
      Map<Integer, String> ingressNames,
      Map<Integer, String> relayNames,
      List<String> hostedNodeNames) {}

  /** What a load process adds to the report. */
  record Summary(long timeUncertaintyNs, List<String> failures, HostReport host) {}

  private CoordinationCodec() {}

  static byte readType(DirectBuffer buffer, int offset, int length) {
    if (length < HEADER_LENGTH || buffer.getByte(offset) != VERSION) {
      throw new IllegalArgumentException("the peer does not use protocol version " + VERSION);
    }
    return buffer.getByte(offset + 1);
  }

  /** Returns false if the connection is closed or its queue is full. */
  static boolean sendBytes(Connection connection, byte type, DirectBuffer body, int length) {
    var header = new UnsafeBuffer(new byte[] {VERSION, type});
    return connection.send(header, 0, HEADER_LENGTH, body, 0, length);
  }

  static void sendProbe(Connection connection, Probe probe) {
    var body = new UnsafeBuffer(new byte[5 * Long.BYTES + 2]);
    body.putLong(0, probe.sendHostNs());
    body.putLong(8, probe.trueTimeNs());
    body.putLong(16, probe.steeringNs());
    body.putLong(24, probe.lastSequence());
    body.putLong(32, probe.progressCount());
    body.putByte(40, (byte) (probe.isResolved() ? 1 : 0));
    body.putByte(41, (byte) (probe.isDrained() ? 1 : 0));
    sendBytes(connection, PROBE, body, body.capacity());
    connection.flush();
  }

  static Probe readProbe(DirectBuffer buffer, int offset, int length) {
    var body = new UnsafeBuffer(buffer, offset + HEADER_LENGTH, length - HEADER_LENGTH);
    return new Probe(
        body.getLong(0),
        body.getLong(8),
        body.getLong(16),
        body.getLong(24),
        body.getLong(32),
        body.getByte(40) != 0,
        body.getByte(41) != 0);
  }

  static void sendJson(Connection connection, byte type, Object value) {
    try {
      var body = new UnsafeBuffer(AdminJson.MAPPER.writeValueAsBytes(value));
      if (!sendBytes(connection, type, body, body.capacity())) {
        connection.close("cannot queue a message of type " + type);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] readBytes(DirectBuffer buffer, int offset, int length) {
    byte[] body = new byte[length - HEADER_LENGTH];
    buffer.getBytes(offset + HEADER_LENGTH, body);
    return body;
  }

  static <T> T readJson(DirectBuffer buffer, int offset, int length, Class<T> type) {
    try {
      return AdminJson.MAPPER.readValue(readBytes(buffer, offset, length), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
