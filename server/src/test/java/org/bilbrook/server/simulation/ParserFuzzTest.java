package org.bilbrook.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.AsymmetryPrior;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Model;
import org.bilbrook.server.admin.ConfigurationStore;
import org.bilbrook.server.admin.Firm;
import org.bilbrook.server.admin.FirmRegistry;
import org.bilbrook.server.admin.FirmRole;
import org.bilbrook.server.admin.RegistryCodec;
import org.bilbrook.server.config.ClusterConfig;
import org.bilbrook.server.config.ConfigException;
import org.bilbrook.server.launch.LocalTopology;
import org.bilbrook.server.launch.SettingsTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each parser of a file or a stored record either accepts mutated input or throws its documented
 * exception with a message. The parsers of the firms' connections are fuzzed with their services.
 */
class ParserFuzzTest {
  private static final int CASE_COUNT = Integer.getInteger("fuzz.caseCount", 2000);

  @TempDir Path directory;

  @Test
  void parsesMutatedCredentials() throws IOException {
    ClusterTemplate template = ClusterTemplate.create(directory, LocalTopology.createDefault());
    ClusterConfig config = template.config();
    var credentials =
        new Credentials(
            "acme",
            "token",
            template.caCertificate(),
            List.of(1, 2),
            config.getIngressEndpoints(1),
            config.getRelayEndpoints(1));

    fuzzParser(
        credentials.toFileText().getBytes(UTF_8),
        bytes -> Credentials.parse(new String(bytes, UTF_8)),
        IllegalArgumentException.class);
  }

  @Test
  void parsesMutatedClusterFile() throws IOException {
    Path file = ClusterTemplate.create(directory, LocalTopology.createDefault()).config().getFile();

    fuzzParser(
        Files.readString(file).replaceAll("(?m)^#.*\n", "").getBytes(UTF_8),
        bytes ->
            SettingsTables.DEFAULTS.forEach(
                ClusterConfig.parse(new String(bytes, UTF_8), file)::getSettings),
        ConfigException.class);
  }

  @Test
  void decodesMutatedRegistry() {
    var firm =
        new Firm(
            0,
            "acme",
            FirmRegistry.hashToken("token"),
            Set.of(FirmRole.GATEWAY),
            List.of(1, 2),
            Firm.NO_RATE_LIMIT,
            Firm.MEASURED_DELAY,
            false);

    fuzzParser(
        RegistryCodec.encodeFirms(List.of(firm)),
        bytes -> RegistryCodec.decodeRegistry(new ConfigurationStore.Document(1, bytes)),
        IllegalArgumentException.class);
  }

  @Test
  void decodesMutatedModel() {
    Model initial = PreparedModel.createInitial().getModel();
    var model =
        new Model(
            initial.getThresholdPpm(),
            initial.getDefaultEntry(),
            Map.of(7, initial.getDefaultEntry()));

    fuzzParser(
        model.encode(),
        bytes -> Model.decode(new UnsafeBuffer(bytes), 0, bytes.length),
        IllegalArgumentException.class);
  }

  @Test
  void decodesMutatedClockSummary() {
    fuzzParser(
        new GatewayClockEstimator(7, ClockSettings.DEFAULTS).createSummary().encode(),
        bytes -> ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length),
        IllegalArgumentException.class);
  }

  @Test
  void decodesMutatedAsymmetryPrior() {
    fuzzParser(
        AsymmetryPrior.INITIAL.encode(),
        bytes -> AsymmetryPrior.decode(new UnsafeBuffer(bytes), 0, bytes.length),
        IllegalArgumentException.class);
  }

  private static void fuzzParser(
      byte[] validInput, Consumer<byte[]> parser, Class<? extends Exception> expectedType) {
    parser.accept(validInput);
    var random = new Random(1);
    int errorCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      byte[] input = mutateInput(validInput, random);
      try {
        parser.accept(input);
      } catch (RuntimeException e) {
        assertInstanceOf(expectedType, e, () -> e + " for " + HexFormat.of().formatHex(input));
        assertNotNull(e.getMessage());
        errorCount++;
      }
    }
    assertTrue(errorCount > CASE_COUNT / 10, "only " + errorCount + " inputs were rejected");
  }

  /** Bytes copied from elsewhere in the input keep a text within its own alphabet. */
  private static byte[] mutateInput(byte[] validInput, Random random) {
    byte[] input = validInput.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(input.length);
      int endIndex = Math.min(input.length, index + 1 + random.nextInt(8));
      switch (random.nextInt(4)) {
        case 0 -> input[index] = (byte) random.nextInt();
        case 1 -> Arrays.fill(input, index, endIndex, (byte) -random.nextInt(2));
        default -> {
          int length = endIndex - index;
          System.arraycopy(
              validInput, random.nextInt(input.length - length + 1), input, index, length);
        }
      }
    }
    return random.nextInt(5) == 0 ? Arrays.copyOf(input, random.nextInt(input.length + 8)) : input;
  }
}
