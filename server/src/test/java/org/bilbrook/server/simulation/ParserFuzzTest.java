package org.bilbrook.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Model;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.RetentionLimits;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each parser of a file or a stored record either accepts mutated input or throws its documented
 * exception with a message. The parsers of the firms' connections are fuzzed with their services.
 */
class ParserFuzzTest {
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
            0, "acme", FirmRegistry.hashToken("token"), Set.of(FirmRole.GATEWAY), List.of(1, 2));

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
        new WorkerClocks(0, ClockSettings.DEFAULTS).createEstimator(7, 0).createSummary().encode(),
        bytes -> ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length),
        IllegalArgumentException.class);
  }

  @Test
  void decodesMutatedMarketFit() {
    fuzzParser(
        MarketFit.NONE.encode(),
        bytes -> MarketFit.decode(new UnsafeBuffer(bytes), 0, bytes.length),
        IllegalArgumentException.class);
  }

  @Test
  void parsesMutatedRetention() {
    fuzzParser(
        "1.5h,200GiB".getBytes(UTF_8),
        bytes -> RetentionLimits.parse(new String(bytes, UTF_8)),
        IllegalArgumentException.class);
  }
}
