package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.gateway.OutcomesDecoder;
import org.junit.jupiter.api.Test;

/**
 * The test vectors in docs/reference/gateway-protocol.md decode to the values that the page states.
 */
class ProtocolVectorTest {
  @Test
  void decodesLogon() throws IOException {
    UnsafeBuffer message = readVector("Logon");

    assertEquals(
        new Logon(
            7,
            258,
            1,
            false,
            false,
            false,
            0,
            LeaseRenewal.computeRenewalDigest("t0", 258),
            "acme",
            "t0",
            "r1"),
        Logon.decode(message, 0, message.capacity()));
  }

  @Test
  void decodesStandby() throws IOException {
    UnsafeBuffer message = readVector("Standby");

    assertEquals(
        new StandbyRequest(7, false, true, false, "acme", "t0"),
        StandbyRequest.decode(message, 0, message.capacity()));
  }

  @Test
  void decodesStandbyOfStandbyPublisher() throws IOException {
    UnsafeBuffer message = readVector("ConditionalStandby");

    assertTrue(StandbyRequest.decode(message, 0, message.capacity()).isStandbyPublisher());
  }

  @Test
  void verifiesLeaseRenewal() throws IOException {
    UnsafeBuffer message = readVector("LeaseRenewal");
    LeaseRenewal renewal = LeaseRenewal.decode(message, 0, message.capacity());

    assertEquals(new LeaseRenewal(7, 258, 1), renewal);
    assertTrue(renewal.verifyTag(message, 0, LeaseRenewal.hashToken("t0")));
    assertEquals(message, new UnsafeBuffer(renewal.encodeWithSecret("t0")));
    assertEquals(
        LeaseRenewal.computeRenewalDigest("t0", 258), LeaseRenewal.readSecretDigest(message, 0));
  }

  /** The vector of release 0.4.0, whose block has 6 bytes. */
  @Test
  void decodesStandbyWithoutPublisherField() {
    UnsafeBuffer message =
        parseVector("18000000 0600 0300 0200 0300 0700 00 01 0300 0400 61636d65 0200 7430");

    assertEquals(
        new StandbyRequest(7, false, true, false, "acme", "t0"),
        StandbyRequest.decode(message, 0, message.capacity()));
  }

  /** The vector of release 0.4.0, whose block has 50 bytes. */
  @Test
  void verifiesLeaseRenewalWithoutSecret() {
    UnsafeBuffer message =
        parseVector(
            """
            3a000000 3200 0500 0200 0300 0700 0201000000000000 0100000000000000
            c1495b56fc3277e42b19a88e1f116a96b050bffd2b9a3745d55b3edd2bd71d01
            """);
    LeaseRenewal renewal = LeaseRenewal.decode(message, 0, message.capacity());

    assertEquals(new LeaseRenewal(7, 258, 1), renewal);
    assertTrue(renewal.verifyTag(message, 0, LeaseRenewal.hashToken("t0")));
    assertEquals(0, LeaseRenewal.readSecretDigest(message, 0));
  }

  @Test
  void decodesFrame() throws IOException {
    UnsafeBuffer message = readVector("Frame");
    var frame = new Frame();
    frame.decode(message, 0, message.capacity(), false);

    Probe probe = frame.probe;
    assertEquals(
        List.of(1L, 1005L, 1100L, 50L, 900L, 20L, Probe.NO_BOUND),
        List.of(
            frame.firstGatewaySequence,
            frame.baseStampNs + frame.minTimeOffsetNs,
            probe.getReadingNs(),
            probe.getMonotonicNs(),
            probe.getEchoNs(),
            probe.getHeldNs(),
            probe.getReportedBoundNs()));
    assertTrue(frame.isWatermark);
  }

  @Test
  void decodesOutcomes() throws IOException {
    UnsafeBuffer message = readVector("Outcomes");
    assertEquals(
        OutcomesDecoder.TEMPLATE_ID,
        GatewayMessages.readTemplateId(message, 0, message.capacity()));

    OutcomeBlock block = new OutcomeBlock().wrap(message, GatewayMessages.HEADER_LENGTH);
    assertEquals(List.of(100L, 103L), List.of(block.getSequence(0), block.getSequence(1)));
    assertEquals(40_000, block.getDeclaredBoundNs());
    block.wrap(message, GatewayMessages.HEADER_LENGTH + block.getLength());
    assertEquals(3, block.getFirstGatewaySequence());
    assertEquals(RefusalReason.WINDOW_CLOSED, block.getRefusalReason());
  }

  @Test
  void ignoresFieldsOfLongerBlocks() throws IOException {
    UnsafeBuffer logon = extendBlock(readVector("Logon"));
    UnsafeBuffer standby = extendBlock(readVector("Standby"));
    UnsafeBuffer message = extendBlock(readVector("Frame"));
    var frame = new Frame();

    frame.decode(message, 0, message.capacity(), false);

    assertEquals(1005, frame.baseStampNs + frame.minTimeOffsetNs);
    assertEquals("t0", Logon.decode(logon, 0, logon.capacity()).token());
    assertEquals("t0", StandbyRequest.decode(standby, 0, standby.capacity()).token());
  }

  /** Returns {@code message} with a further field at the end of its fixed block. */
  private static UnsafeBuffer extendBlock(UnsafeBuffer message) {
    int bodyOffset = GatewayMessages.getBodyOffset(message, 0);
    var extended = new UnsafeBuffer(new byte[message.capacity() + Long.BYTES]);
    extended.putBytes(0, message, 0, bodyOffset);
    extended.putShort(0, (short) (message.getShort(0) + Long.BYTES));
    extended.putLong(bodyOffset, -1);
    extended.putBytes(
        bodyOffset + Long.BYTES, message, bodyOffset, message.capacity() - bodyOffset);
    return extended;
  }

  private static UnsafeBuffer readVector(String name) throws IOException {
    String page = Files.readString(Path.of("../docs/reference/gateway-protocol.md"));
    Matcher matcher = Pattern.compile("```hex " + name + "\n([^`]*)").matcher(page);
    assertTrue(matcher.find());
    return parseVector(matcher.group(1));
  }

  /** Returns the message after checking its length prefix. */
  private static UnsafeBuffer parseVector(String hexText) {
    var bytes = new UnsafeBuffer(HexFormat.of().parseHex(hexText.replaceAll("\\s", "")));
    assertEquals(bytes.capacity() - Integer.BYTES, bytes.getInt(0));
    return new UnsafeBuffer(bytes, Integer.BYTES, bytes.getInt(0));
  }
}
