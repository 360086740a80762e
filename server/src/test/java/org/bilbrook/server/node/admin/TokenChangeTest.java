package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenChangeTest {
  private static final List<FirmSpec> SPECS = List.of(FirmSpec.createGateway("acme"));

  /** The change is submitted for version 5, and its repetition is refused. */
  @ParameterizedTest
  @CsvSource({"6, other, true", "6, staged, false", "5, other, false", "4, other, false"})
  void tokenIsNeverValidOnlyIfLaterRegistryLacksIt(
      long lastVersion, String lastToken, boolean isNeverValid) {
    var empty = new FirmRegistry(5, List.of());
    var change =
        new TokenChange(
            registry -> {
              if (!registry.getFirms().isEmpty()) {
                throw new IllegalArgumentException("the edit is refused");
              }
              return List.of();
            });
    assertEquals(List.of(), change.apply(empty));
    List<Firm> firms =
        RegistryEditor.addFirms(empty, SPECS, List.of(FirmRegistry.hashToken(lastToken)), Map.of());

    assertThrows(
        IllegalArgumentException.class, () -> change.apply(new FirmRegistry(lastVersion, firms)));

    assertEquals(isNeverValid, change.isNeverValid("acme", "staged"));
  }
}
