package org.bilbrook.tools.acceptance;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of a recording that justify or explain refusals. Times are the recorder's monotonic
 * clock. A record of release 0.1.0 has no such file.
 *
 * @param singleFaults the faults in order of time, or none if faults could overlap
 * @param fullDisks null if the recorder does not control the replicas' disks
 * @param rateLimits one for each gateway of a firm with a limit
 */
record Timeline(
    int version,
    List<SingleFault> singleFaults,
    @Nullable List<FullDisk> fullDisks,
    List<RateLimit> rateLimits,
    @Nullable Revocation revocation) {
  /** A fault whose effects are taken to last until the next one starts. */
  record SingleFault(String kind, long startNs) {}

  /** A period in which every replica had less free space than {@code reserved_space_bytes}. */
  record FullDisk(long startNs, long endNs) {}

  /**
   * One gateway's share of its firm's limit.
   *
   * @param moveTimesNs when the gateway logged on at an ingress other than its previous one
   * @param firstUseTimesNs those of the moves that may have gone to a process not used before
   */
  record RateLimit(
      int gatewayId,
      int ordersPerSecond,
      int ingressCount,
      List<Long> moveTimesNs,
      List<Long> firstUseTimesNs) {}

  /**
   * What the revoked firm's clients observed.
   *
   * @param confirmedNs when {@code firm revoke} reported that every ingress and relay applied it
   * @param lastLogonNs the start of the last gateway client that logged on
   * @param lastBatchNumber the highest batch that any of its participants received
   */
  record Revocation(
      int gatewayId,
      long confirmedNs,
      long lastLogonNs,
      long lastBatchNumber,
      int rejectedGatewayCount,
      int rejectedParticipantCount) {}

  static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "timeline.json";

  static Timeline readTimeline(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return new Timeline(FORMAT_VERSION, List.of(), null, List.of(), null);
    }
    JsonNode tree = Manifest.MAPPER.readTree(Files.readString(file));
    Manifest.checkVersion(file, tree.path("version").asInt(), FORMAT_VERSION);
    return Manifest.MAPPER.treeToValue(tree, Timeline.class);
  }

  void writeTimeline(Path directory) throws IOException {
    Manifest.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}
