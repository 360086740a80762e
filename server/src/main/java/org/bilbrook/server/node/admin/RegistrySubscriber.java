package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.admin.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.admin.LineageUpdateDecoder;
import org.bilbrook.protocol.sbe.admin.RegistryUpdateDecoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.ReplicaLinks;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.LineageCodec;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the registry and the {@link WitnessStore} of an ingress or a relay current, through a link
 * to every replica.
 */
public final class RegistrySubscriber implements Agent, ConnectionHandler {
  /** The status section that holds {@link #getUnreachableReplicas}. */
  public static final String STATUS_SECTION = "unreachable_replicas";

  private static final Logger LOG = LoggerFactory.getLogger(RegistrySubscriber.class);

  // Names the cause, such as a wrong CA or key, after a few seconds and then once a minute.
  private static final int FIRST_WARNING_COUNT = 30;
  private static final int FAILURES_PER_WARNING = 600;

  private static final long IDLE_TIMEOUT_NS = 4 * RegistryPublisher.HEARTBEAT_INTERVAL_NS;

  private final RegistryHolder holder;
  private final WitnessStore witness;
  private final LongSupplier utcClockMs;
  private final AdminCodec codec = new AdminCodec();
  private final LiveTopology topology;
  private final ReplicaLinks<Map.Entry<String, ReconnectingLink>> links;
  private final Map<Connection, Long> epochsByConnection = new LinkedHashMap<>();
  private final Map<String, String> unreachableReplicas = new ConcurrentSkipListMap<>();

  /** The epoch of each replica whose last heartbeat reported a lost commit. */
  private final Map<Connection, Long> lossEpochsByConnection = new HashMap<>();

  private final Map<Connection, Lineage> lineagesByConnection = new LinkedHashMap<>();
  private int reportedAdditionCount;
  private boolean hasTime;

  /** Of the last update that arrived before its epoch was preferred. */
  private long ignoredEpoch = ConfigurationStore.History.UNKNOWN.epoch();

  /** Loads no registry while {@code utcClockMs} returns 0, since its tokens may have expired. */
  public RegistrySubscriber(
      Network network,
      LiveTopology topology,
      Function<NodeConfig, Security> securityFactory,
      RegistryHolder holder,
      WitnessStore witness,
      LongSupplier utcClockMs) {
    this.witness = witness;
    this.utcClockMs = utcClockMs;
    this.holder = holder;
    this.topology = topology;
    links =
        new ReplicaLinks<>(
            topology,
            "",
            replica -> {
              var link =
                  new ReconnectingLink(
                      network,
                      replica.getAddress(replica.ports().getAdminPort()),
                      securityFactory.apply(replica),
                      this);
              link.setIdleTimeoutNs(IDLE_TIMEOUT_NS);
              return Map.entry(replica.name(), link);
            },
            entry -> {
              entry.getValue().close();
              unreachableReplicas.remove(entry.getKey());
            });
  }

  /** Returns the reason for each replica to which this node has no connection. Thread-safe. */
  public Map<String, String> getUnreachableReplicas() {
    return unreachableReplicas;
  }

  @Override
  public int doWork() {
    long utcTimeMs = utcClockMs.getAsLong();
    holder.expireTokens(utcTimeMs);
    if (!hasTime && utcTimeMs != 0) {
      hasTime = true;
      List.copyOf(epochsByConnection.keySet()).forEach(codec::sendSubscription);
    }
    if (isEpochPreferred(ignoredEpoch) && hasTime) {
      ignoredEpoch = ConfigurationStore.History.UNKNOWN.epoch();
      List.copyOf(epochsByConnection.keySet()).forEach(codec::sendSubscription);
    }
    int additionCount = witness.getAdditionCount();
    if (additionCount != reportedAdditionCount) {
      reportedAdditionCount = additionCount;
      links.getLinks().stream().map(Map.Entry::getValue).forEach(this::sendReport);
    }
    int workCount = 0;
    links.updateLinks();
    for (Map.Entry<String, ReconnectingLink> entry : links.getLinks()) {
      ReconnectingLink link = entry.getValue();
      if (link.isConnected()) {
        unreachableReplicas.remove(entry.getKey());
      } else {
        unreachableReplicas.put(entry.getKey(), link.getLastCloseReason());
      }
      int linkWorkCount = link.doWork();
      workCount += linkWorkCount;
      if (linkWorkCount > 0
          && link.getFailureCount() % FAILURES_PER_WARNING == FIRST_WARNING_COUNT) {
        LOG.warn(
            "cannot connect to the replica at {}: {}",
            link.getAddress(),
            link.getLastCloseReason());
      }
    }
    List<String> coreNames = topology.getState().coreNames();
    holder.setStale(
        2 * coreNames.stream().filter(unreachableReplicas::containsKey).count()
            >= coreNames.size());
    return workCount;
  }

  @Override
  public void onConnected(Connection connection) {
    connection.setMaxMessageLength(AdminCodec.MAX_MESSAGE_LENGTH);
    links.getLinks().stream()
        .map(Map.Entry::getValue)
        .filter(it -> connection.equals(it.getConnection()))
        .forEach(this::sendReport);
    codec.sendSubscription(connection);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    switch (codec.readHeader(buffer, offset, length)) {
      case HeartbeatDecoder.TEMPLATE_ID ->
          onHeartbeat(connection, codec.readBody(new HeartbeatDecoder()));
      case LineageUpdateDecoder.TEMPLATE_ID ->
          onLineageUpdate(connection, codec.readBody(new LineageUpdateDecoder()));
      default -> onRegistryUpdate(connection, codec.readBody(new RegistryUpdateDecoder()));
    }
    lineagesByConnection.forEach(this::recordLineage);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    epochsByConnection.remove(connection);
    lineagesByConnection.remove(connection);
    lossEpochsByConnection.remove(connection);
  }

  @Override
  public String roleName() {
    return "registry-subscriber";
  }

  private void onHeartbeat(Connection connection, HeartbeatDecoder heartbeat) {
    long epoch = heartbeat.epoch();
    recordEpoch(connection, epoch);
    lossEpochsByConnection.remove(connection);
    if (heartbeat.hasLostCommit() != 0) {
      lossEpochsByConnection.put(connection, epoch);
    }
    if (isLossReported()) {
      holder.setLostCommit(true);
    }
    if (hasTime && (isEpochPreferred(epoch) || holder.get().hasLostCommit())) {
      // The leader's last update may have arrived before its followers reported the epoch. And
      // only a leader's update clears a reported loss, which a restarted replica has forgotten.
      codec.sendSubscription(connection);
    }
  }

  private void onRegistryUpdate(Connection connection, RegistryUpdateDecoder update) {
    recordEpoch(connection, update.epoch());
    if (hasTime && (update.epoch() == holder.getEpoch() || isEpochPreferred(update.epoch()))) {
      holder.updateRegistry(
          new ConfigurationStore.Document(
              update.registryVersion(), AdminCodec.readBytes(update::wrapContent)),
          new ConfigurationStore.History(update.epoch(), update.isConfirmed() != 0));
      holder.setLostCommit(isLossReported());
      Map<Integer, String> owners = new HashMap<>();
      holder
          .get()
          .getFirms()
          .forEach(firm -> firm.gatewayIds().forEach(id -> owners.put(id, firm.name())));
      witness.recordGatewayOwners(owners);
    } else {
      ignoredEpoch = update.epoch();
    }
  }

  private void onLineageUpdate(Connection connection, LineageUpdateDecoder update) {
    recordEpoch(connection, update.epoch());
    Lineage lineage = LineageCodec.decodeLineage(AdminCodec.readBytes(update::wrapLineage));
    if (codec.hasField(LineageUpdateDecoder.fingerprintEncodingOffset())) {
      lineage = lineage.withFingerprint(update.fingerprint());
    }
    lineagesByConnection.merge(
        connection,
        codec.hasField(LineageUpdateDecoder.siteIdEncodingOffset())
            ? lineage.withSiteId(update.siteId())
            : lineage,
        (previous, next) ->
            next.hasSameLeadership(previous)
                ? next.withEarlierSpans(previous.earlierSpans())
                : next);
  }

  private void recordEpoch(Connection connection, long epoch) {
    if (!Objects.equals(epochsByConnection.put(connection, epoch), epoch)) {
      lineagesByConnection.remove(connection);
    }
  }

  /** Storing a new epoch ends the stored ones, so it takes a majority of the replicas. */
  private void recordLineage(Connection connection, Lineage lineage) {
    long epoch = holder.getEpoch();
    if (Objects.equals(epochsByConnection.get(connection), epoch)
        && (hasMajority(epoch) || witness.hasEpoch(lineage.getEpoch()))) {
      Set<String> addresses = listAddresses(epoch);
      long siteId = witness.selectSiteId(lineage, addresses);
      if (hasMajority(epoch)) {
        witness.setReplicaAddresses(siteId, addresses);
      }
      witness.recordCommit(lineage.withSiteId(siteId), utcClockMs.getAsLong());
    }
  }

  /** Returns the addresses at which replicas of {@code epoch} answer. */
  private Set<String> listAddresses(long epoch) {
    return links.getLinks().stream()
        .map(Map.Entry::getValue)
        .filter(it -> Objects.equals(epochsByConnection.get(it.getConnection()), epoch))
        .map(RegistrySubscriber::formatAddress)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static String formatAddress(ReconnectingLink link) {
    return link.getAddress().getHostString() + ":" + link.getAddress().getPort();
  }

  private void sendReport(ReconnectingLink link) {
    Connection connection = link.getConnection();
    if (connection == null) {
      return;
    }
    List<Lineage> lineages = witness.createReport(formatAddress(link));
    if (!lineages.isEmpty() && !codec.sendLineageReport(connection, lineages)) {
      connection.close("the replica does not read lineage reports");
    }
  }

  private boolean hasMajority(long epoch) {
    List<String> coreNames = topology.getState().coreNames();
    long replicaCount =
        links.getLinks().stream()
            .filter(it -> coreNames.contains(it.getKey()))
            .filter(
                it -> Objects.equals(epochsByConnection.get(it.getValue().getConnection()), epoch))
            .count();
    return epoch != ConfigurationStore.History.UNKNOWN.epoch()
        && 2 * replicaCount > coreNames.size();
  }

  private boolean isLossReported() {
    return lossEpochsByConnection.containsValue(holder.getEpoch());
  }

  /**
   * Returns whether to change to {@code epoch}, which takes a majority of the replicas unless it is
   * the first and that of the topology. Epochs have no order, and a leader that was paused during a
   * forced recovery still pushes the previous one.
   */
  private boolean isEpochPreferred(long epoch) {
    long unknownEpoch = ConfigurationStore.History.UNKNOWN.epoch();
    return epoch != unknownEpoch
        && epoch != holder.getEpoch()
        && ((holder.getEpoch() == unknownEpoch && topology.getState().epoch() == epoch)
            || hasMajority(epoch));
  }
}
