package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.protocol.sbe.admin.LineageReportDecoder;
import org.bilbrook.server.node.limits.TokenBucket;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the evidence of nodes that have a certificate of the cluster but are no members, because a
 * rollback may have erased their addition. Such a node sends one message and gets no service.
 */
final class NonMemberWitnesses implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(NonMemberWitnesses.class);
  private static final int MAX_REPORTS_PER_SECOND = 5;

  private final ConfigurationStore store;
  private final Supplier<Topology> topology;
  private final NanoClock clock;
  private final AdminCodec codec = new AdminCodec();

  // The CA's certificates bound the size of both maps.
  private final Map<String, TokenBucket> limitsByName = new HashMap<>();
  private final Map<String, List<Lineage>> unverifiedReportsByName = new LinkedHashMap<>();

  NonMemberWitnesses(ConfigurationStore store, Supplier<Topology> topology, NanoClock clock) {
    this.store = store;
    this.topology = topology;
    this.clock = clock;
  }

  /** Checks the open reports if this replica has caught up, and returns whether none remains. */
  boolean verifyReports() {
    if (!unverifiedReportsByName.isEmpty() && store.isCaughtUp()) {
      // Read after that check, so that it has every removal.
      Topology current = topology.get();
      unverifiedReportsByName
          .entrySet()
          .removeIf(
              it ->
                  current.hasName(it.getKey())
                      || store.verifyNonMemberLineages(it.getKey(), it.getValue()));
    }
    return unverifiedReportsByName.isEmpty();
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    String name = String.valueOf(connection.getPeerName());
    long nowNs = clock.nanoTime();
    if (!limitsByName.containsKey(name)) {
      limitsByName.put(name, new TokenBucket(MAX_REPORTS_PER_SECOND, 1, nowNs));
      LOG.warn(
          "refused admin connection from {}: certificate {} is not authorized",
          connection.getRemoteAddress(),
          name);
    }
    if (codec.readHeader(buffer, offset, length) == LineageReportDecoder.TEMPLATE_ID
        && Objects.requireNonNull(limitsByName.get(name)).tryTakeToken(nowNs)) {
      unverifiedReportsByName.put(name, codec.readLineageReport());
    }
    connection.close("certificate " + name + " is not authorized");
  }
}
