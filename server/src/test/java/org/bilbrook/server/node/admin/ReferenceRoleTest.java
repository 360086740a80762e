package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReferenceRoleTest {
  private static final Set<FirmRole> ROLES = Set.of(FirmRole.GATEWAY, FirmRole.REFERENCE);

  @Test
  void storedRegistryNamesOnlyActiveReferences() {
    List<Firm> firms =
        List.of(
            createFirm(0, Set.of(FirmRole.GATEWAY)),
            createFirm(1, ROLES),
            createFirm(2, ROLES).withSuspended(true),
            createFirm(3, ROLES).withRevoked(true));

    var document = new ConfigurationStore.Document(1, RegistryCodec.encodeFirms(firms));

    assertEquals(Set.of(1), RegistryCodec.decodeRegistry(document).findReferenceIds());
  }

  @Test
  void referenceRequiresGatewayRole() {
    Set<FirmRole> roles = Set.of(FirmRole.PUBLISHER, FirmRole.REFERENCE);

    assertThrows(IllegalArgumentException.class, () -> new FirmSpec("west", roles, 1, 0));
  }

  private static Firm createFirm(int id, Set<FirmRole> roles) {
    return new Firm(id, "firm-" + id, FirmRegistry.hashToken("token"), roles, List.of(id));
  }
}
