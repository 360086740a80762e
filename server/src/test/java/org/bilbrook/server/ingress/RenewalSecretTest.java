package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.TOKEN;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.bilbrook.protocol.LeaseRenewal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log has a firm's token hash and its client's instance, but cannot renew the lease. */
class RenewalSecretTest {
  private static final long INSTANCE_ID = 77;
  private static final int RENEWAL_DIGEST_OFFSET = 38;
  private static final short BLOCK_LENGTH_WITHOUT_SECRET = 50;

  enum Secret {
    AUTHENTIC,
    WRONG,
    ABSENT
  }

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  /** The last case is a client of 0.4.0. The leader changes, so the log must have the digest. */
  @ParameterizedTest
  @CsvSource({"true, AUTHENTIC, 0", "true, WRONG, 1", "true, ABSENT, 1", "false, ABSENT, 0"})
  void renewsLeaseOnlyWithSecretOfLogon(boolean hasDigest, Secret secret, int expectedEndCount) {
    fixture.enableCancelOnDisconnect(0);
    var gateway = new RawGateway(fixture);
    long digest = hasDigest ? LeaseRenewal.computeRenewalDigest(TOKEN, INSTANCE_ID) : 0;
    gateway.sendMessage(
        RawGateway.createLogon(0, INSTANCE_ID).putLong(RENEWAL_DIGEST_OFFSET, digest));
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    gateway.network.close();
    fixture.leader.crash();
    fixture.startNextLeader();
    for (int number = 1; number <= 8; number++) {
      new RawGateway(fixture).sendMessage(encodeRenewal(number, secret));
      fixture.runMilliseconds(250);
    }

    assertEquals(expectedEndCount, fixture.leader.readFeed().size());
  }

  private static ByteBuffer encodeRenewal(long number, Secret secret) {
    var renewal = new LeaseRenewal(0, INSTANCE_ID, number);
    ByteBuffer forged =
        ByteBuffer.wrap(renewal.encode(LeaseRenewal.hashToken(TOKEN)))
            .order(ByteOrder.LITTLE_ENDIAN);
    return switch (secret) {
      case AUTHENTIC -> ByteBuffer.wrap(renewal.encodeWithSecret(TOKEN));
      case WRONG -> forged;
      case ABSENT ->
          forged.putShort(0, BLOCK_LENGTH_WITHOUT_SECRET).limit(8 + BLOCK_LENGTH_WITHOUT_SECRET);
    };
  }
}
