package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.junit.jupiter.api.Test;

class FirmRegistryTest {
  private static final Firm FIRM =
      new Firm(
          0,
          "acme",
          FirmRegistry.hashToken("old"),
          Set.of(FirmRole.GATEWAY, FirmRole.RESULTS),
          List.of(3));
  private static final TokenRotation OVERLAPPING =
      new TokenRotation(Duration.ofHours(1), false, null);

  private final long nowMs = System.currentTimeMillis();

  @Test
  void encodesEveryField() {
    Firm firm = FIRM.withZone("west").withLimits(new FirmLimits(1, 2, 3, true)).withSuspended(true);
    List<Firm> expected = rotateToken(firm, "new", OVERLAPPING);

    assertEquals(expected, decodeFirms(RegistryCodec.encodeFirms(expected)));
  }

  @Test
  void decodesVersion1() {
    String header = "0000" + "0600" + "0600" + "0100" + "1200" + "0200";
    String first =
        "0500000000000000" + "0700000000000000" + "0101" + "020001000300" + "010061" + "010068";
    String second =
        "0000000000000000" + "ffffffffffffffff" + "0200" + "02000000" + "010062" + "010069";

    var expected =
        List.of(
            new Firm(0, "a", "h", Set.of(FirmRole.GATEWAY), List.of(3))
                .withLimits(new FirmLimits(5, 7, Firm.NO_UPLINK_LIMIT, false))
                .withRevoked(true),
            new Firm(1, "b", "i", Set.of(FirmRole.PARTICIPANT), List.of()));
    assertEquals(expected, decodeFirms(HexFormat.of().parseHex(header + first + second)));
  }

  @Test
  void endsOnlySessionsOfPreviousTokenAfterOverlap() {
    var holder = new RegistryHolder();
    holder.updateRegistry(
        new Document(1, RegistryCodec.encodeFirms(rotateToken(FIRM, "new", OVERLAPPING))),
        ConfigurationStore.History.UNKNOWN);
    Firm oldSession = holder.get().authenticateFirm("acme", "old");
    Firm newSession = holder.get().authenticateFirm("acme", "new");
    long overlapEndMs = nowMs + OVERLAPPING.overlap().toMillis();

    holder.expireTokens(overlapEndMs - 1);
    assertNotNull(holder.get().revalidateFirm(FIRM));
    assertNotNull(holder.get().revalidateFirm(oldSession));

    holder.expireTokens(overlapEndMs);
    assertNull(holder.get().revalidateFirm(FIRM));
    assertNull(holder.get().revalidateFirm(oldSession));
    assertNull(holder.get().authenticateFirm("acme", "old"));
    assertNotNull(holder.get().revalidateFirm(newSession));
  }

  @Test
  void refusesSecondOverlapButRepeatsSameRotation() {
    Firm rotated = rotateToken(FIRM, "new", OVERLAPPING).getFirst();

    assertEquals(List.of(rotated), rotateToken(rotated, "new", OVERLAPPING));
    assertThrows(IllegalArgumentException.class, () -> rotateToken(rotated, "third", OVERLAPPING));
  }

  @Test
  void refusesOverlapWithRevokedToken() {
    var rotation = new TokenRotation(Duration.ofHours(1), true, null);

    assertThrows(
        IllegalArgumentException.class, () -> rotateToken(FIRM.withRevoked(true), "new", rotation));
  }

  private List<Firm> rotateToken(Firm firm, String token, TokenRotation rotation) {
    var registry = new FirmRegistry(1, List.of(firm));
    return RegistryEditor.rotateTokens(
        registry,
        List.of("acme"),
        List.of(FirmRegistry.hashToken(token)),
        rotation,
        nowMs,
        Map.of());
  }

  private static List<Firm> decodeFirms(byte[] content) {
    return RegistryCodec.decodeRegistry(new Document(1, content)).getFirms();
  }
}
