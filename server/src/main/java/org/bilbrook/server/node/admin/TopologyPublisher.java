package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.Configuration;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.protocol.sbe.admin.IdentityProbeEncoder;
import org.bilbrook.protocol.sbe.admin.NodeAnnouncementDecoder;
import org.bilbrook.protocol.sbe.admin.RemovalNoticeEncoder;
import org.bilbrook.protocol.sbe.admin.TopologyUpdateEncoder;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Announcement;
import org.bilbrook.server.node.topology.IdentityTable;
import org.bilbrook.server.node.topology.IdentityTable.Conflict;
import org.bilbrook.server.node.topology.IdentityTable.Verdict;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Location;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.MemberConnections;
import org.bilbrook.server.node.topology.PeerAddresses;
import org.bilbrook.server.node.topology.PeerAddresses.Address;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;
import org.bilbrook.server.node.topology.TopologyReconciler;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's end of every other node's {@link TopologySubscriber}. It admits one process for each
 * identity and sends it the committed topology. On the leader it logs where those processes run.
 */
public final class TopologyPublisher implements Agent, ConnectionHandler {
  /** The status section that holds {@link #getConflicts}. */
  public static final String CONFLICTS_SECTION = "identity_conflicts";

  static final long PROBE_INTERVAL_NS = RegistryPublisher.HEARTBEAT_INTERVAL_NS;

  /** A process that leaves this many periodic probes unanswered loses its identity. */
  static final int MAX_UNANSWERED_PROBE_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(TopologyPublisher.class);

  private static final class Subscriber {
    int unansweredProbeCount;
    LiveTopology.@Nullable State sentState;
    boolean isRefusalLogged;
    long historyId;

    /** Of the topology that the node follows: 0 before its first, and null for a node of 0.4.0. */
    @Nullable Long epoch;

    /** Such a node may belong to a restored copy of the cluster, so it claims no identity. */
    boolean isOfOtherEpoch;
  }

  private final LiveTopology topology;
  private final ConfigurationStore store;
  private final NanoClock clock;
  private final String ownName;
  private final Announcement ownAnnouncement;
  private final AdminCodec codec = new AdminCodec();
  private final IdentityTable identities = new IdentityTable();
  private final MemberConnections nodeConnections = new MemberConnections();
  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private CompletableFuture<Boolean> reconciliation = CompletableFuture.completedFuture(true);
  private Topology publishedTopology = Topology.EMPTY;
  private @Nullable Configuration reconciledConfiguration;
  private boolean isReconciliationDue;
  private long probeTimeNs;
  private String replicaAddresses = "";
  private volatile List<Conflict> conflicts = List.of();
  private volatile Map<String, FormatLevels> formatLevels = Map.of();

  public TopologyPublisher(
      LiveTopology topology,
      ConfigurationStore store,
      NanoClock clock,
      String ownName,
      Announcement ownAnnouncement) {
    this.topology = topology;
    this.store = store;
    this.clock = clock;
    this.ownName = ownName;
    this.ownAnnouncement = ownAnnouncement;
    probeTimeNs = clock.nanoTime();
    publishAddresses();
    publishFormatLevels();
  }

  /** Returns the duplicate processes that this replica has recently refused. Thread-safe. */
  public List<Conflict> getConflicts() {
    return conflicts;
  }

  /** Returns the levels of this replica and of each connected node, by name. Thread-safe. */
  public Map<String, FormatLevels> getFormatLevels() {
    return formatLevels;
  }

  /** Returns whether the peer is a member. Its connection is closed once it is none. */
  boolean admitConnection(Connection connection, boolean isAnnouncement) {
    // A node that missed its removal learns only that, since its key may have been lost.
    LiveTopology.State state = topology.getState();
    if (isAnnouncement && state.topology().isRemoved(connection.getPeerName())) {
      codec.sendMessage(
          connection, codec.startMessage(new RemovalNoticeEncoder()).epoch(state.epoch()));
    }
    return nodeConnections.admitConnection(connection, state.topology());
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    boolean isProbeDue = nowNs - probeTimeNs >= PROBE_INTERVAL_NS;
    if (isProbeDue) {
      probeTimeNs = nowNs;
      publishAddresses();
      List.copyOf(subscribers.keySet()).forEach(this::runProbeTimer);
      conflicts = identities.listConflicts(nowNs);
    }
    if (isProbeDue || publishedTopology.version() != topology.get().version()) {
      publishedTopology = topology.get();
      subscribers.forEach(this::sendTopology);
      nodeConnections.closeRemoved(publishedTopology);
    }
    isReconciliationDue |= !Objects.equals(reconciledConfiguration, topology.getConfiguration());
    if (!store.isLeader()) {
      isReconciliationDue = true;
    } else if ((isReconciliationDue || isProbeDue) && reconciliation.isDone()) {
      isReconciliationDue = false;
      reconcileTopology();
    }
    return 0;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    codec.readHeader(buffer, offset, length);
    NodeAnnouncementDecoder message = codec.readBody(new NodeAnnouncementDecoder());
    Announcement announcement = decodeAnnouncement(message);
    boolean isNew = !subscribers.containsKey(connection);
    Subscriber subscriber = subscribers.computeIfAbsent(connection, _ -> new Subscriber());
    subscriber.unansweredProbeCount = 0;
    subscriber.historyId =
        codec.hasField(NodeAnnouncementDecoder.historyIdEncodingOffset())
            ? message.historyId()
            : AddressReport.NO_HISTORY;
    boolean isReplicaOfCopy =
        !AddressReport.isSameHistory(
                AddressReport.getHistoryId(topology.getLogEpoch()), subscriber.historyId)
            && hasOtherAddress(String.valueOf(connection.getPeerName()), announcement.location());
    boolean hasChanged = recordEpoch(subscriber, message, isReplicaOfCopy) || isNew;
    isReconciliationDue |= hasChanged;
    if (!subscriber.isOfOtherEpoch) {
      identities
          .recordAnnouncement(
              connection,
              String.valueOf(connection.getPeerName()),
              describeProcess(connection, announcement.location()),
              announcement,
              message.probeNumber())
          .forEach(this::sendProbe);
    } else if (hasChanged) {
      identities.removeConnection(connection).forEach(this::sendProbe);
      sendProbe(connection);
    }
    if (hasChanged) {
      publishAddresses();
      publishFormatLevels();
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    subscribers.remove(connection);
    identities.removeConnection(connection).forEach(this::sendProbe);
    isReconciliationDue = true;
    publishAddresses();
    publishFormatLevels();
  }

  @Override
  public String roleName() {
    return "topology-publisher";
  }

  /** Returns whether the member {@code name} has a known address other than {@code location}. */
  private boolean hasOtherAddress(String name, Location location) {
    Member member = topology.get().findMember(name);
    return member != null
        && member.location().isKnown()
        && !member.location().formatAddress().equals(location.formatAddress());
  }

  /**
   * Returns whether the node's epoch, or its relation to this replica's, has changed.
   *
   * @param isReplicaOfCopy whether its log has another history, which may have no epoch yet
   */
  private boolean recordEpoch(
      Subscriber subscriber, NodeAnnouncementDecoder message, boolean isReplicaOfCopy) {
    if (!codec.hasField(NodeAnnouncementDecoder.epochEncodingOffset())) {
      return false;
    }
    long epoch = message.epoch();
    long ownEpoch = topology.getState().epoch();
    boolean isOfOtherEpoch = isReplicaOfCopy || (epoch != 0 && ownEpoch != 0 && epoch != ownEpoch);
    boolean hasChanged =
        !Objects.equals(subscriber.epoch, epoch) || isOfOtherEpoch != subscriber.isOfOtherEpoch;
    subscriber.epoch = epoch;
    subscriber.isOfOtherEpoch = isOfOtherEpoch;
    return hasChanged;
  }

  private Map<String, Announcement> collectAnnouncements() {
    Map<String, Announcement> announcements = identities.copyAnnouncements();
    announcements.put(ownName, ownAnnouncement);
    return announcements;
  }

  /** Replicas must find each other before one of them can lead and log their addresses. */
  private void publishAddresses() {
    long ownHistoryId = AddressReport.getHistoryId(topology.getLogEpoch());
    Map<String, Announcement> announcements = identities.copyAnnouncements();
    Map<String, Address> addresses = new HashMap<>();
    addresses.put(ownName, Address.fromLocation(ownAnnouncement.location()));
    subscribers.forEach(
        (connection, subscriber) -> {
          String name = String.valueOf(connection.getPeerName());
          Announcement announcement = announcements.get(name);
          if (announcement != null
              && identities.getVerdict(connection) == Verdict.ADMITTED
              && topology.get().hasMember(name, NodeRole.REPLICA)
              && AddressReport.isSameHistory(ownHistoryId, subscriber.historyId)) {
            addresses.putIfAbsent(name, Address.fromLocation(announcement.location()));
          }
        });
    topology.getAddresses().setAnnouncements(PeerAddresses.OWN_SOURCE, addresses);
    replicaAddresses = AddressReport.formatAddresses(addresses);
  }

  private void publishFormatLevels() {
    Map<String, FormatLevels> levelsByName = new HashMap<>();
    collectAnnouncements().forEach((name, it) -> levelsByName.put(name, it.formatLevels()));
    formatLevels = levelsByName;
  }

  private void reconcileTopology() {
    Map<String, Announcement> announcements = collectAnnouncements();
    LiveTopology.State state = topology.getState();
    Topology current = state.topology();
    // A node that has not chosen its epoch may still choose a copy's, so it moves no member.
    subscribers.forEach(
        (connection, subscriber) -> {
          if (subscriber.epoch != null
              && subscriber.epoch != state.epoch()
              && identities.getVerdict(connection) == Verdict.ADMITTED) {
            announcements.remove(connection.getPeerName());
          }
        });
    Configuration configuration = topology.getConfiguration();
    reconciledConfiguration = configuration;
    UnaryOperator<Topology> update =
        it ->
            TopologyReconciler.reconcileTopology(
                configuration == null
                    ? it
                    : TopologyReconciler.reconcileReplicas(it, topology.getFile(), configuration),
                topology.getFile(),
                announcements);
    try {
      if (configuration != null
          && current.equals(
              TopologyReconciler.reconcileReplicas(current, topology.getFile(), configuration))) {
        topology.markReconciled(state.epoch(), current);
      }
      if (current.version() == 0 || !update.apply(current).equals(current)) {
        reconciliation = topology.submitChange(update);
      }
    } catch (IllegalArgumentException e) {
      LOG.warn("An announcement conflicts with the logged topology: {}", e.getMessage());
    }
  }

  private void runProbeTimer(Connection connection) {
    Subscriber subscriber = subscribers.get(connection);
    if (subscriber != null && subscriber.unansweredProbeCount++ >= MAX_UNANSWERED_PROBE_COUNT) {
      connection.close("the node answers no identity probe");
    } else {
      sendProbe(connection);
    }
  }

  private void sendProbe(Connection connection) {
    Subscriber subscriber = subscribers.get(connection);
    if (subscriber == null) {
      return;
    }
    Verdict verdict =
        subscriber.isOfOtherEpoch ? Verdict.ADMITTED : identities.getVerdict(connection);
    String holderAddress = "";
    if (verdict == Verdict.REFUSED) {
      Conflict conflict = identities.recordRefusal(connection, clock.nanoTime());
      conflicts = identities.listConflicts(clock.nanoTime());
      holderAddress = conflict.holderAddress();
      if (!subscriber.isRefusalLogged) {
        subscriber.isRefusalLogged = true;
        LOG.warn(
            "Refused a second process of {} at {}; the first runs at {}",
            conflict.node(),
            conflict.refusedAddress(),
            holderAddress);
      }
    }
    sendTopology(connection, subscriber);
    boolean isReconciled =
        store.isLeader() && subscriber.sentState != null && subscriber.sentState.isReconciled();
    codec.sendMessage(
        connection,
        codec
            .startMessage(new IdentityProbeEncoder())
            .probeNumber(identities.takeProbeNumber())
            .verdict((short) Verdict.BY_CODE.indexOf(verdict))
            .isLeader((short) (store.isLeader() ? 1 : 0))
            .isReconciled((short) (isReconciled ? 1 : 0))
            .historyId(AddressReport.getHistoryId(topology.getLogEpoch()))
            .holderAddress(holderAddress)
            .replicaAddresses(replicaAddresses));
  }

  private void sendTopology(Connection connection, Subscriber subscriber) {
    LiveTopology.State state = topology.getState();
    if (state.topology().version() > 0 && !state.equals(subscriber.sentState)) {
      byte[] content = TopologyCodec.encodeTopology(state.topology());
      var update = codec.startMessage(new TopologyUpdateEncoder()).epoch(state.epoch());
      update.formatLevel(state.topology().formatLevel());
      if (codec.sendMessage(connection, update.putContent(content, 0, content.length))) {
        subscriber.sentState = state;
      }
    }
  }

  private static Announcement decodeAnnouncement(NodeAnnouncementDecoder message) {
    String host = AdminCodec.readText(message::wrapHost);
    String zone = AdminCodec.readText(message::wrapZone);
    String publicHost = AdminCodec.readText(message::wrapPublicHost);
    List<String> parents = TopologyCodec.splitNames(AdminCodec.readText(message::wrapParents));
    try {
      var location =
          new Location(host, message.basePort(), zone, message.threadCount(), publicHost);
      var levels = new FormatLevels(message.oldestFormatLevel(), message.newestFormatLevel());
      return new Announcement(message.processId(), location, parents, levels);
    } catch (IllegalArgumentException e) {
      throw new FormatException(String.valueOf(e.getMessage()));
    }
  }

  /** Two hosts with copies of one cluster file announce the same address. */
  private static String describeProcess(Connection connection, Location location) {
    String sourceHost = connection.getRemoteAddress().getHostString();
    return location.formatAddress()
        + (sourceHost.equals(location.host()) ? "" : " (connecting from " + sourceHost + ")");
  }
}
