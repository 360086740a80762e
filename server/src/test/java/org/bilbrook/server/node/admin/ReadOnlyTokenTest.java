package org.bilbrook.server.node.admin;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadOnlyTokenTest {
  private static final Firm FIRM =
      new Firm(
              0,
              "acme",
              FirmRegistry.hashToken("main"),
              Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT),
              List.of(0))
          .withZone("west");

  private final FirmRegistry registry =
      createRegistry(RegistryEditor.setReadOnlyToken(FIRM, FirmRegistry.hashToken("read")));

  @Test
  void permitsOnlyFeedAlsoAfterRevalidation() {
    Firm reader = requireNonNull(registry.authenticateFirm("acme", "read"));

    assertEquals(Set.of(FirmRole.PARTICIPANT), reader.roles());
    assertEquals(reader, registry.revalidateFirm(reader));
    assertEquals(FIRM.roles(), requireNonNull(registry.authenticateFirm("acme", "main")).roles());
    assertEquals("west", reader.zone());
  }

  @Test
  void endsWithItsReplacement() {
    Firm reader = requireNonNull(registry.authenticateFirm("acme", "read"));

    assertNull(
        createRegistry(RegistryEditor.setReadOnlyToken(FIRM, FirmRegistry.hashToken("other")))
            .revalidateFirm(reader));
    assertNull(createRegistry(FIRM).revalidateFirm(reader));
  }

  @Test
  void survivesRotationButNotRevocation() {
    FirmRegistry revoked = createRegistry(registry.getFirms().getFirst().withRevoked(true));

    assertNotNull(rotateToken(registry).authenticateFirm("acme", "read"));
    assertNull(revoked.authenticateFirm("acme", "read"));
    assertNull(rotateToken(revoked).authenticateFirm("acme", "read"));
  }

  @Test
  void needsFeedRole() {
    var firm = new Firm(0, "acme", "", Set.of(FirmRole.GATEWAY), List.of(0));

    assertThrows(IllegalArgumentException.class, () -> RegistryEditor.setReadOnlyToken(firm, "a"));
  }

  private static FirmRegistry rotateToken(FirmRegistry current) {
    var rotation = new TokenRotation(Duration.ZERO, true, null);
    return createRegistry(
        RegistryEditor.rotateTokens(current, List.of("acme"), List.of("new"), rotation, 0, Map.of())
            .getFirst());
  }

  private static FirmRegistry createRegistry(Firm firm) {
    return RegistryCodec.decodeRegistry(
        new ConfigurationStore.Document(1, RegistryCodec.encodeFirms(List.of(firm))));
  }
}
