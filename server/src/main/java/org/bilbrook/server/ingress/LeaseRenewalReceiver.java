package org.bilbrook.server.ingress;

import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;

/** Verifies the lease renewals of clients without a session. See journal/session-lease.md. */
final class LeaseRenewalReceiver {
  private final Supplier<FirmRegistry> registry;
  private final LeaderLink leader;

  LeaseRenewalReceiver(Supplier<FirmRegistry> registry, LeaderLink leader) {
    this.registry = registry;
    this.leader = leader;
  }

  /** Forwards an authentic renewal to the leader, or throws {@link FormatException}. */
  void forwardRenewal(DirectBuffer buffer, int offset, int length) {
    LeaseRenewal renewal = LeaseRenewal.decode(buffer, offset, length);
    boolean isAuthentic =
        registry.get().getFirms().stream()
            .filter(firm -> !firm.isRevoked() && firm.gatewayIds().contains(renewal.gatewayId()))
            .map(Firm::access)
            .flatMap(access -> Stream.of(access.tokenHash(), access.previousTokenHash()))
            .filter(hash -> !hash.isEmpty())
            .anyMatch(hash -> renewal.verifyTag(buffer, offset, HexFormat.of().parseHex(hash)));
    if (!isAuthentic) {
      throw new FormatException(
          "a renewal for gateway " + renewal.gatewayId() + " has a wrong tag");
    }
    leader.sendLeaseRenewal(renewal, LeaseRenewal.readSecretDigest(buffer, offset));
  }
}
