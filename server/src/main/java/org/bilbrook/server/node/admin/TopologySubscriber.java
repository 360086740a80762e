package org.bilbrook.server.node.admin;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.admin.IdentityProbeDecoder;
import org.bilbrook.protocol.sbe.admin.NodeAnnouncementEncoder;
import org.bilbrook.protocol.sbe.admin.RemovalNoticeDecoder;
import org.bilbrook.protocol.sbe.admin.TopologyUpdateDecoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.Announcement;
import org.bilbrook.server.node.topology.IdentityTable.Verdict;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.ReplicaLinks;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.TlsMaterial;

/**
 * Announces this process to every other replica, and keeps its {@link LiveTopology} current. The
 * node's services connect to nobody until a replica has admitted it, or none is reachable.
 */
public final class TopologySubscriber implements Agent {
  private static final long IDLE_TIMEOUT_NS =
      TopologyPublisher.MAX_UNANSWERED_PROBE_COUNT * TopologyPublisher.PROBE_INTERVAL_NS;

  private final LiveTopology topology;
  private final String ownName;
  private final Announcement announcement;
  private final Supplier<FirmRegistry> registry;
  private final Consumer<String> refusalHandler;
  private final AdminCodec codec = new AdminCodec();
  private final ReplicaLinks<Replica> replicas;
  private long registryEpoch;

  /** Whether, at some time, every reachable replica had admitted this process. */
  private boolean wasAdmittedByAll;

  /**
   * Creates the links.
   *
   * @param registry decides which epoch to follow
   * @param refusalHandler gets the reason why this process must end
   */
  public TopologySubscriber(
      Network network,
      TlsMaterial material,
      LiveTopology topology,
      String ownName,
      Announcement announcement,
      Supplier<FirmRegistry> registry,
      Consumer<String> refusalHandler) {
    this.topology = topology;
    this.ownName = ownName;
    this.announcement = announcement;
    this.registry = registry;
    this.refusalHandler = refusalHandler;
    TlsMaterial ungatedMaterial = material.withLocator(topology.getAddresses());
    replicas =
        new ReplicaLinks<>(
            topology,
            ownName,
            true,
            it -> new Replica(network, it, ungatedMaterial),
            it -> it.link.close());
  }

  @Override
  public int doWork() {
    // A replica also learns the level from its own log.
    int level = topology.get().formatLevel();
    if (topology.get().version() > 0 && !announcement.formatLevels().hasLevel(level)) {
      reportUnsupportedLevel(level);
    }
    int workCount = 0;
    boolean isAnyReachable = false;
    replicas.updateLinks();
    for (Replica replica : replicas.getLinks()) {
      workCount += replica.link.doWork();
      replica.hasFailed |= replica.link.getFailureCount() > 0;
      isAnyReachable |= !replica.hasFailed;
    }
    if (!isAnyReachable) {
      topology.setIdentityUnchecked(false);
    }
    if (registryEpoch != registry.get().getEpoch()) {
      registryEpoch = registry.get().getEpoch();
      replicas.getLinks().forEach(Replica::offerTopology);
    } else if (registryEpoch == 0 && topology.getState().epoch() == 0) {
      replicas.getLinks().forEach(Replica::offerTopology);
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "topology-subscriber";
  }

  /**
   * A replica that has just started may have admitted the duplicate first, so the replicas vote,
   * and the leader breaks a tie. The leader's own name has no such verdict, so there a tie is lost
   * by the process that the replicas have never all admitted.
   */
  private void countVerdicts() {
    int balance = 0;
    String holderAddress = "";
    boolean isComplete = true;
    boolean isDisputed = false;
    for (Replica replica : replicas.getLinks()) {
      int weight = replica.isLeader ? 3 : 2;
      if (replica.verdict == Verdict.ADMITTED) {
        balance += weight;
      } else if (replica.verdict == Verdict.REFUSED) {
        balance -= weight;
        holderAddress = replica.holderAddress;
        isDisputed = true;
      } else {
        isComplete &= replica.hasFailed;
      }
    }
    wasAdmittedByAll |= isComplete && !isDisputed && balance > 0;
    if (balance < 0 || (balance == 0 && isComplete && isDisputed && !wasAdmittedByAll)) {
      topology.setIdentityUnchecked(true);
      refusalHandler.accept(
          "%s already runs at %s, so this process at %s is refused"
              .formatted(ownName, holderAddress, announcement.location().formatAddress()));
    } else if (balance > 0) {
      topology.setIdentityUnchecked(false);
    }
  }

  /**
   * Returns whether to follow a replica of {@code epoch}. An address in the cluster file may have
   * passed to a copy of the cluster, so a node without an epoch takes the one that more replicas
   * have than all others, counting those that have neither answered nor failed. A replica on a
   * restored log takes only that log's epoch, since the original's replicas have one before its own
   * peers do.
   */
  private boolean isEpochPermitted(long epoch) {
    if (registry.get().getEpoch() != 0) {
      return registry.get().permitsEpoch(epoch);
    }
    int balance = 0;
    for (Replica replica : replicas.getLinks()) {
      if (replica.epoch == epoch) {
        balance++;
      } else if (replica.epoch != 0 || !(replica.hasAnswered || replica.hasFailed)) {
        balance--;
      }
    }
    return (balance > 0 && !topology.getLogEpoch().isRestoring())
        || epoch == topology.getState().epoch()
        || epoch == topology.getLogEpoch().id();
  }

  private long getHistoryId() {
    return AddressReport.getHistoryId(topology.getLogEpoch());
  }

  private void reportRemoval() {
    refusalHandler.accept(ownName + " has been removed from the cluster");
  }

  private void reportUnsupportedLevel(int level) {
    refusalHandler.accept(
        "the cluster has format level %d, but this release supports %s"
            .formatted(level, announcement.formatLevels().formatRange()));
  }

  private final class Replica implements ConnectionHandler {
    final String name;
    final ReconnectingLink link;
    Verdict verdict = Verdict.PENDING;
    String holderAddress = "";
    boolean isLeader;

    /** Whether a connection or an attempt has ended since the last probe. */
    boolean hasFailed;

    boolean hasAnswered;

    private long answeredProbeNumber;
    private long epoch;
    private Topology offeredTopology = Topology.EMPTY;

    Replica(Network network, NodeConfig replica, TlsMaterial material) {
      name = replica.name();
      link =
          new ReconnectingLink(
              network,
              replica.getAddress(replica.ports().getAdminPort()),
              replica.createPeerSecurity(material),
              this);
      link.setIdleTimeoutNs(IDLE_TIMEOUT_NS);
    }

    @Override
    public void onConnected(Connection connection) {
      connection.setMaxMessageLength(AdminCodec.MAX_MESSAGE_LENGTH);
      sendAnnouncement(connection, 0);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      int templateId = codec.readHeader(buffer, offset, length);
      if (templateId == RemovalNoticeDecoder.TEMPLATE_ID) {
        epoch = codec.readBody(new RemovalNoticeDecoder()).epoch();
        if (isEpochPermitted(epoch)) {
          reportRemoval();
        }
        return;
      }
      if (templateId == TopologyUpdateDecoder.TEMPLATE_ID) {
        TopologyUpdateDecoder update = codec.readBody(new TopologyUpdateDecoder());
        if (!announcement.formatLevels().hasLevel(update.formatLevel())) {
          if (registry.get().permitsEpoch(update.epoch())) {
            reportUnsupportedLevel(update.formatLevel());
          }
          return;
        }
        epoch = update.epoch();
        offeredTopology = TopologyCodec.decodeTopology(AdminCodec.readBytes(update::wrapContent));
        offerTopology();
        return;
      }
      IdentityProbeDecoder probe = codec.readBody(new IdentityProbeDecoder());
      if (probe.verdict() >= Verdict.BY_CODE.size()) {
        throw new FormatException("IdentityProbe has unknown verdict " + probe.verdict());
      }
      hasFailed = false;
      hasAnswered = true;
      verdict = Verdict.BY_CODE.get(probe.verdict());
      isLeader = probe.isLeader() != 0;
      holderAddress = AdminCodec.readText(probe::wrapHolderAddress);
      if (codec.hasField(IdentityProbeDecoder.historyIdEncodingOffset())) {
        readReplicas(probe);
      }
      sendAnnouncement(connection, probe.probeNumber());
      countVerdicts();
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      verdict = Verdict.PENDING;
      hasFailed = true;
      epoch = 0;
      offeredTopology = Topology.EMPTY;
      topology.getAddresses().setAnnouncements(name, Map.of());
    }

    private void readReplicas(IdentityProbeDecoder probe) {
      String addresses = AdminCodec.readText(probe::wrapReplicaAddresses);
      boolean isSameHistory =
          isEpochPermitted(epoch) && AddressReport.isSameHistory(getHistoryId(), probe.historyId());
      topology
          .getAddresses()
          .setAnnouncements(
              name, isSameHistory ? AddressReport.parseAddresses(addresses) : Map.of());
      if (probe.isReconciled() != 0) {
        topology.markReconciled(epoch, offeredTopology);
      }
    }

    void offerTopology() {
      if (offeredTopology.version() > 0 && isEpochPermitted(epoch)) {
        long previousEpoch = topology.getState().epoch();
        topology.adoptTopology(epoch, offeredTopology);
        if (previousEpoch != epoch) {
          replicas.getLinks().forEach(Replica::repeatAnnouncement);
        }
        if (offeredTopology.removedNames().contains(ownName)
            && topology.get().findMember(ownName) == null) {
          reportRemoval();
        }
      }
    }

    /** The leader logs this node's location only once it has announced the leader's epoch. */
    private void repeatAnnouncement() {
      Connection connection = link.getConnection();
      if (connection != null) {
        sendAnnouncement(connection, answeredProbeNumber);
      }
    }

    private void sendAnnouncement(Connection connection, long probeNumber) {
      answeredProbeNumber = probeNumber;
      codec.sendMessage(
          connection,
          codec
              .startMessage(new NodeAnnouncementEncoder())
              .processId(announcement.processId())
              .probeNumber(probeNumber)
              .basePort(announcement.location().basePort())
              .threadCount(announcement.location().threadCount())
              .oldestFormatLevel(announcement.formatLevels().oldest())
              .newestFormatLevel(announcement.formatLevels().newest())
              .historyId(getHistoryId())
              .epoch(topology.getState().epoch())
              .host(announcement.location().host())
              .zone(announcement.location().zone())
              .publicHost(announcement.location().publicHost())
              .parents(String.join(" ", announcement.parents())));
    }
  }
}
