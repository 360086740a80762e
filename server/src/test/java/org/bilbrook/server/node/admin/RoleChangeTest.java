package org.bilbrook.server.node.admin;

import static org.bilbrook.server.node.admin.FirmRole.GATEWAY;
import static org.bilbrook.server.node.admin.FirmRole.PARTICIPANT;
import static org.bilbrook.server.node.admin.FirmRole.PUBLISHER;
import static org.bilbrook.server.node.admin.FirmRole.RESULTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoleChangeTest {
  private FirmRegistry registry =
      new FirmRegistry(
          1,
          List.of(
              new Firm(0, "engine", FirmRegistry.hashToken("e"), Set.of(PUBLISHER), List.of(0)),
              RegistryEditor.setReadOnlyToken(
                  new Firm(1, "acme", FirmRegistry.hashToken("a"), Set.of(PARTICIPANT), List.of()),
                  FirmRegistry.hashToken("read-only"))));

  @Test
  void assignsGatewayIdOnceAndKeepsReadOnlyToken() {
    changeRoles("acme", GATEWAY, PARTICIPANT);
    changeRoles("acme", PARTICIPANT);
    changeRoles("acme", GATEWAY, PARTICIPANT);

    assertEquals(List.of(1), registry.findFirm("acme").gatewayIds());
    assertNotNull(registry.authenticateFirm("acme", "read-only"));
  }

  @Test
  void lossOfFullFeedEndsSessionsOfBothTokens() {
    changeRoles("acme", RESULTS);

    assertNull(registry.authenticateFirm("acme", "a"));
    assertNull(registry.authenticateFirm("acme", "read-only"));
    assertEquals(Set.of(RESULTS), registry.authenticateFirm("acme", "new").roles());
  }

  @Test
  void refusesInvalidChanges() {
    assertThrows(IllegalArgumentException.class, () -> changeRoles("engine", GATEWAY));
    assertThrows(IllegalArgumentException.class, () -> changeRoles("acme", PUBLISHER));
    assertThrows(IllegalArgumentException.class, () -> changeRoles("acme", PARTICIPANT, RESULTS));
    assertThrows(
        IllegalArgumentException.class,
        () -> new TokenRotation(Duration.ofHours(1), false, null, Set.of(RESULTS)));
  }

  private void changeRoles(String name, FirmRole... roles) {
    registry =
        new FirmRegistry(
            registry.getVersion() + 1,
            RegistryEditor.rotateTokens(
                registry,
                List.of(name),
                List.of(FirmRegistry.hashToken("new")),
                new TokenRotation(Duration.ZERO, false, null, Set.of(roles)),
                0,
                Map.of()));
  }
}
