package org.bilbrook.tools.peer;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.BitUtil;

/**
 * What the processes of one run of the peer agree on.
 *
 * @param relayCount 0 for the bare job: one session, no participants, timed to the acknowledgement
 */
record PeerPlan(
    String scenarioFile,
    TrialLoad load,
    int gatewayThreadCount,
    int relayCount,
    int feedTermLength,
    long expectedLogBytes,
    int basePort,
    String dataDirectory,
    String driverDirectory) {
  private static final int FIRST_FEED_PORT_OFFSET = 2 * ClusterConfig.PORTS_PER_NODE + 10;
  private static final int MIN_FEED_TERM_LENGTH = 512 * 1024;

  static PeerPlan readPlan(String file) throws IOException {
    return new ObjectMapper().readValue(new File(file), PeerPlan.class);
  }

  static int countPorts(int relayCount, int gatewayThreadCount) {
    return FIRST_FEED_PORT_OFFSET + AeronTuning.MEMBER_COUNT + relayCount + gatewayThreadCount;
  }

  /** Returns a term that holds about 100 ms of a stream. */
  static int selectTermLength(double bytesPerSecond) {
    return BitUtil.findNextPositivePowerOfTwo(
        Math.clamp((long) (bytesPerSecond / 10), MIN_FEED_TERM_LENGTH, AeronTuning.TERM_LENGTH));
  }

  String resolveDriverDirectory(String name) {
    return Path.of(driverDirectory, name).toString();
  }

  File resolveResultFile() {
    return new File(dataDirectory, "result.json");
  }

  /**
   * The members are the first publishers, and the relays follow. The slowest receiver sets the
   * rate, so none has a gap.
   */
  String formatPublicationChannel(int publisherIndex) {
    return formatFeedChannel(publisherIndex)
        + "|fc=min|mtu="
        + AeronTuning.FEED_MTU
        + "|term-length="
        + feedTermLength;
  }

  /** Each subscription to this channel has its own socket. */
  String formatSubscriptionChannel(int publisherIndex) {
    return formatFeedChannel(publisherIndex) + "|endpoint=" + AeronTuning.HOST + ":0";
  }

  String formatEgressChannel(int threadIndex) {
    return AeronTuning.CHANNEL
        + "|rejoin=false|endpoint="
        + AeronTuning.HOST
        + ":"
        + (basePort + countPorts(relayCount, threadIndex));
  }

  private String formatFeedChannel(int publisherIndex) {
    return "aeron:udp?control-mode=dynamic|control="
        + AeronTuning.HOST
        + ":"
        + (basePort + FIRST_FEED_PORT_OFFSET + publisherIndex);
  }
}
