package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("StringConcatToTextBlock") // The escapes show the exact separators.
class FirmCsvReaderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,zone,roles,gateways,rate\nacme,west,\"gateway,participant\",2,500\npress,,results,,",
        "\uFEFFName;Zone;Roles;Gateways;Rate\r\nacme;west;;2;500\r\n;;;;\r\npress;;Results\r\n",
        "Firms, 2027\n\n"
            + "zone\tname\trate\tgateways\troles\n"
            + "west\tacme\t500\t2\n"
            + "\tpress\t\t\tresults\n",
        "name, Notes, zone, gateways, rate, roles,\n"
            + "acme ,\"a\n"
            + "b\",west,2,500,,\n"
            + "press,,,0,none,results"
      })
  void readsSpreadsheetVariants(String text) throws IOException {
    var expected =
        List.of(
            new FirmSpec(
                "acme",
                Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT),
                2,
                "west",
                FirmLimits.NONE.withMaxOrdersPerSecond(500)),
            new FirmSpec("press", Set.of(FirmRole.RESULTS), 0, Firm.NO_RATE_LIMIT));

    assertEquals(expected, FirmCsvReader.readFirms(text, List.of("notes")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"a, b\";name\nx;acme",
        "a, b;name\nx;acme",
        "zone,\tname\nx,\tacme",
        "a, b\tname\nx\tacme"
      })
  void takesSeparatorBesideName(String text) throws IOException {
    assertEquals("acme", FirmCsvReader.readFirms(text, List.of("a, b")).getFirst().name());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1250000.0", "1 250 000", "1'250'000", "1\u00A0250\u00A0000,00"})
  void readsUnambiguousIntegers(String rate) throws IOException {
    FirmSpec firm =
        FirmCsvReader.readFirms("name;gateways;rate\na;2.0;" + rate, List.of()).getFirst();

    assertEquals(2, firm.gatewayCount());
    assertEquals(1_250_000, firm.limits().maxOrdersPerSecond());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          firm,zone/a,west       | expected a header
          name,zones/a,west      | line 1: column "zones" is not one of
          name,zone,zone/a,b,c   | line 1: column "zone" occurs twice
          A title/name/a//A      | line 5: firm A is also on line 3
          name,rate/a,1,000      | line 2: "000" is in column 3
          name,rate/a,1.000      | line 2: the rate must be
          name,rate/a,1 00       | line 2: the rate must be
          name,zone/a,b/,west    | line 3: a firm name
          name,roles/a,trader    | line 2: a role is
          name,zone/a,"west      | line 2: Missing closing quote
          name,zone/a/name,zone  | line 3: the header is repeated
          name,gateways/a/Total,1 | line 3: "Total" marks a summary row
          name,zone/a,x/b,X.     | line 3: zone "X." is spelled "x"
          name,zone              | no firm follows
          a,west/name,zone/p,x   | line 1: this may be a firm
          A title/"a"/name/p     | line 2: this may be a firm
          "x,y",a/roles,name/,p  | line 1: this may be a firm
          A b,west/name,zone/p,x | line 1: this may be a firm
          """)
  void namesLineOfInvalidRow(String lines, String expectedPrefix) {
    var error =
        assertThrows(
            IllegalArgumentException.class,
            () -> FirmCsvReader.readFirms(lines.replace('/', '\n'), List.of()));

    assertTrue(error.getMessage().startsWith(expectedPrefix), error.getMessage());
  }

  @Test
  void refusesOtherSpellingOfExistingFirmOrZone() throws IOException {
    var existing =
        List.of(
            new Firm(0, "acme", FirmRegistry.hashToken("t"), Set.of(FirmRole.RESULTS), List.of())
                .withZone("west"));
    FirmCsvReader.checkSpellings(
        FirmCsvReader.readFirms("name,zone\nb,west\nc,", List.of()), existing);

    for (String row : List.of("ACME,east", "b,West")) {
      List<FirmSpec> specs = FirmCsvReader.readFirms("name,zone\n" + row, List.of());
      assertThrows(
          IllegalArgumentException.class, () -> FirmCsvReader.checkSpellings(specs, existing));
    }
  }
}
