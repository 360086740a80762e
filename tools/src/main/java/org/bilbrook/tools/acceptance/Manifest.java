package org.bilbrook.tools.acceptance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The index of a record directory, and the names of its other files. All recorded times are
 * readings of the recorder's monotonic clock, which is the true time of the run.
 *
 * @param spreadTargetNs the cluster's {@code spread_target}
 * @param referenceGatewayIds the gateways whose declared bounds hold around market time
 * @param gatewayIds the gateways, including the publisher
 * @param restarts the first logons of gateways' later clients, in the order in which they happened
 * @param faults the injected faults, each starting with its kind
 * @param errors failures of clients and nodes that no fault explains
 */
record Manifest(
    int version,
    long seed,
    long spreadTargetNs,
    List<Integer> referenceGatewayIds,
    List<Integer> gatewayIds,
    int publisherId,
    int participantCount,
    List<Restart> restarts,
    List<Degradation> degradations,
    List<String> faults,
    List<String> errors) {
  /** A new client of a gateway, and the next gateway sequence number that its logon named. */
  record Restart(int gatewayId, long firstGatewaySequence) {}

  /** The period of true time in which a gateway's jitter is far above the service's limit. */
  record Degradation(int gatewayId, long startNs, long endNs) {}

  static final int FORMAT_VERSION = 2;

  /** Columns: true time. The rows are one client's orders, from its first gateway sequence on. */
  static final int ORDER_COLUMN_COUNT = 1;

  /** Columns: gateway sequence, sequence number or negated refusal code, declared bound, time. */
  static final int OUTCOME_COLUMN_COUNT = 4;

  private static final String FILE_NAME = "manifest.json";
  static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    JsonNode tree = MAPPER.readTree(Files.readString(file));
    checkVersion(file, tree.path("version").asInt());
    return MAPPER.treeToValue(tree, Manifest.class);
  }

  static void checkVersion(Path file, long version) throws IOException {
    checkVersion(file, version, FORMAT_VERSION);
  }

  static void checkVersion(Path file, long version, int expected) throws IOException {
    if (version != expected) {
      throw new IOException(file + " has format version " + version + ", expected " + expected);
    }
  }

  static Path getOrderFile(Path directory, int gatewayId, int instanceIndex) {
    return directory.resolve("gateway-" + gatewayId + "-" + instanceIndex + ".orders");
  }

  static Path getOutcomeFile(Path directory, int gatewayId, int instanceIndex) {
    return directory.resolve("gateway-" + gatewayId + "-" + instanceIndex + ".outcomes");
  }

  static Path getDeliveryFile(Path directory, int participantIndex) {
    return directory.resolve("participant-" + participantIndex + ".deliveries");
  }

  /** The file holds the format version (i32), then each batch after its length (i32). */
  static Path getReplayFile(Path directory) {
    return directory.resolve("replay.batches");
  }

  /** Returns the first gateway sequence number of each of the gateway's clients. */
  long[] listFirstSequences(int gatewayId) {
    return LongStream.concat(
            LongStream.of(1),
            restarts.stream()
                .filter(restart -> restart.gatewayId() == gatewayId)
                .mapToLong(Restart::firstGatewaySequence))
        .toArray();
  }

  void writeManifest(Path directory) throws IOException {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}
