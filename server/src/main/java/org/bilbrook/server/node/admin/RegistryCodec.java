package org.bilbrook.server.node.admin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.registry.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.registry.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.registry.RegistryDocumentDecoder;
import org.bilbrook.protocol.sbe.registry.RegistryDocumentEncoder;

/** Converts between a {@link FirmRegistry} and its document in the log. */
public final class RegistryCodec {
  /** The role of each bit of the {@code roles} field. */
  private static final List<FirmRole> ROLE_BITS =
      List.of(
          FirmRole.GATEWAY,
          FirmRole.PARTICIPANT,
          FirmRole.PUBLISHER,
          FirmRole.RESULTS,
          FirmRole.REFERENCE);

  private RegistryCodec() {}

  public static byte[] encodeFirms(List<Firm> firms) {
    var buffer = new ExpandableArrayBuffer();
    var encoder =
        new RegistryDocumentEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    var entries = encoder.firmsCount(firms.size());
    for (Firm firm : firms) {
      entries
          .next()
          .maxOrdersPerSecond(firm.limits().maxOrdersPerSecond())
          .pinnedDelayNs(firm.limits().pinnedDelayNs())
          .roles((short) firm.roles().stream().mapToInt(role -> 1 << ROLE_BITS.indexOf(role)).sum())
          .isRevoked((short) (firm.isRevoked() ? 1 : 0))
          .isSuspended((short) (firm.isSuspended() ? 1 : 0))
          .allowsCancels((short) (firm.access().allowsCancels() ? 1 : 0))
          .cancelsOnDisconnect((short) (firm.limits().cancelsOnDisconnect() ? 1 : 0))
          .maxUplinkDelayNs(firm.limits().maxUplinkDelayNs())
          .overlapEndMs(firm.access().overlapEndMs());
      var gateways = entries.gatewaysCount(firm.gatewayIds().size());
      firm.gatewayIds().forEach(gatewayId -> gateways.next().gatewayId(gatewayId));
      entries
          .name(firm.name())
          .tokenHash(firm.access().tokenHash())
          .previousTokenHash(firm.access().previousTokenHash())
          .zone(firm.zone())
          .readOnlyTokenHash(firm.access().readOnlyTokenHash());
    }
    return Arrays.copyOf(buffer.byteArray(), encoder.limit());
  }

  /** Decodes {@code document}, or throws {@link FormatException}. */
  public static FirmRegistry decodeRegistry(ConfigurationStore.Document document) {
    byte[] content = document.content();
    List<Firm> firms = new ArrayList<>();
    try {
      if (content.length > 0) {
        var buffer = new UnsafeBuffer(content);
        int templateId = MessageSchema.REGISTRY.readTemplateId(buffer, 0, content.length);
        if (templateId != RegistryDocumentDecoder.TEMPLATE_ID) {
          throw new FormatException("the firm registry has unknown templateId " + templateId);
        }
        var decoder =
            new RegistryDocumentDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        for (var entry : decoder.firms()) {
          firms.add(decodeFirm(firms.size(), entry, decoder.actingVersion()));
        }
      }
      return new FirmRegistry(document.version(), firms);
    } catch (IndexOutOfBoundsException | NegativeArraySizeException e) {
      throw new FormatException("the firm registry is malformed: " + e.getMessage());
    }
  }

  private static Firm decodeFirm(
      int firmId, RegistryDocumentDecoder.FirmsDecoder entry, int version) {
    Set<FirmRole> roles = EnumSet.noneOf(FirmRole.class);
    for (int bit = 0; bit < ROLE_BITS.size(); bit++) {
      if ((entry.roles() >> bit & 1) != 0) {
        roles.add(ROLE_BITS.get(bit));
      }
    }
    List<Integer> gatewayIds = new ArrayList<>();
    for (var gateway : entry.gateways()) {
      gatewayIds.add(gateway.gatewayId());
    }
    boolean isVersion1 = version == 1;
    var limits =
        new FirmLimits(
            entry.maxOrdersPerSecond(),
            entry.pinnedDelayNs(),
            isVersion1 ? Firm.NO_UPLINK_LIMIT : entry.maxUplinkDelayNs(),
            !isVersion1 && entry.cancelsOnDisconnect() != 0);
    // Text fields are read in schema order. One that the document's version lacks is empty.
    String name = entry.name();
    String tokenHash = entry.tokenHash();
    String previousTokenHash = entry.previousTokenHash();
    String zone = entry.zone();
    var access =
        new FirmAccess(
            tokenHash,
            previousTokenHash,
            isVersion1 ? 0 : entry.overlapEndMs(),
            entry.readOnlyTokenHash(),
            !isVersion1 && entry.isSuspended() != 0,
            entry.allowsCancels() == 1,
            entry.isRevoked() != 0);
    return new Firm(firmId, name, roles, gatewayIds, zone, limits, access);
  }
}
