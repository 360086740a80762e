package org.bilbrook.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Sites;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.replica.session.SourceLink;
import org.bilbrook.server.replica.state.ControlWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a replica's {@link LiveTopology} with its log, on the sequencer's thread. */
final class TopologyLog {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyLog.class);

  private record PendingChange(long version, CompletableFuture<Boolean> result) {}

  private final @Nullable LiveTopology live;
  private final Topology fileTopology;
  private final List<PendingChange> pendingChanges = new ArrayList<>();
  private Topology appliedTopology;
  private long appliedEpoch;

  /** The last topology in the log. {@link #appliedTopology} relocates one of an earlier epoch. */
  private Topology loggedTopology = Topology.EMPTY;

  private boolean isOfEarlierEpoch;

  /** The leader's topology with all of its changes, committed or not. */
  private Topology proposedTopology;

  private long writtenVersion;

  /** {@code live} is null for a sequencer outside a cluster, whose sources choose their ids. */
  TopologyLog(@Nullable LiveTopology live) {
    this.live = live;
    fileTopology = live == null ? Topology.EMPTY : Topology.fromCluster(live.getFile());
    appliedTopology = fileTopology;
    proposedTopology = fileTopology;
  }

  /**
   * Returns the permanent id of an ingress's worker, or {@link SourceLink#UNKNOWN_SOURCE_ID} if the
   * ingress is no member. The worker derives {@code announcedId} from its own cluster file.
   */
  int resolveSourceId(@Nullable String ingressName, int announcedId) {
    if (live == null) {
      return announcedId;
    }
    Member member = ingressName == null ? null : appliedTopology.findMember(ingressName);
    return member == null || member.role() != NodeRole.INGRESS
        ? SourceLink.UNKNOWN_SOURCE_ID
        : member.getSourceId(Math.floorMod(announcedId, ClusterConfig.MAX_THREAD_COUNT));
  }

  /**
   * Publishes the topology of the applied log, and returns whether it has changed.
   *
   * @param isEarlierEpoch whether the applied log ends before a restore or a forced recovery
   */
  @SuppressWarnings("ReferenceEquality") // The state replaces the instance at each change.
  boolean publishTopology(long epoch, Topology logged, boolean isEarlierEpoch) {
    if (live == null
        || (logged == loggedTopology
            && epoch == appliedEpoch
            && isEarlierEpoch == isOfEarlierEpoch)) {
      return false;
    }
    loggedTopology = logged;
    isOfEarlierEpoch = isEarlierEpoch;
    Topology topology =
        logged.version() == 0
            ? fileTopology
            : isEarlierEpoch ? Sites.relocateMembers(logged, fileTopology) : logged;
    logChanges(topology);
    appliedTopology = topology;
    appliedEpoch = epoch;
    live.adoptTopology(epoch, topology);
    pendingChanges.removeIf(it -> it.version <= topology.version() && completeChange(it, true));
    return true;
  }

  /**
   * Returns the site of a leadership that continues the published log, whose last leadership has
   * {@code loggedSiteId}.
   */
  long selectSiteId(long loggedSiteId) {
    Topology logged = loggedTopology.version() == 0 ? fileTopology : loggedTopology;
    long siteId =
        loggedSiteId == Lineage.UNKNOWN_SITE_ID ? Sites.deriveInitialSiteId(logged) : loggedSiteId;
    return isOfEarlierEpoch && live != null
        ? Sites.selectRestoredSiteId(siteId, logged, fileTopology)
        : siteId;
  }

  /** Returns whether another replica has had the chance to send its topology. */
  boolean hasAskedPeers() {
    return live == null || !live.isIdentityUnchecked();
  }

  /** Thread-safe. */
  boolean isRemoved(@Nullable String name) {
    return live != null && live.get().isRemoved(name);
  }

  boolean isDrained(String name) {
    return appliedTopology.isDrained(name);
  }

  void onLeadershipGained() {
    writtenVersion = appliedTopology.version();
    // The epoch's first entry logs the relocation, so that no later state has the old addresses.
    proposedTopology =
        isOfEarlierEpoch && writtenVersion > 0
            ? appliedTopology.withVersion(writtenVersion + 1)
            : appliedTopology;
  }

  void onLeadershipLost() {
    pendingChanges.removeIf(it -> completeChange(it, false));
  }

  /** Applies the next submitted change to the proposed topology, or refuses it on a follower. */
  void pollChange(boolean isLeader) {
    LiveTopology.Change change = live == null ? null : live.pollChange();
    if (change == null) {
      return;
    }
    if (!isLeader) {
      change.result().complete(false);
      return;
    }
    try {
      Topology updated = change.update().apply(proposedTopology);
      if (proposedTopology.version() == 0) {
        // The log is new, or its upgrade needed a full stop, so no node runs an earlier release.
        updated = updated.withFormatLevel(FormatLevels.SUPPORTED.newest());
      }
      if (proposedTopology.version() == 0 || !updated.equals(proposedTopology)) {
        proposedTopology = updated.withVersion(proposedTopology.version() + 1);
      }
      pendingChanges.add(new PendingChange(proposedTopology.version(), change.result()));
      pendingChanges.removeIf(
          it -> it.version <= appliedTopology.version() && completeChange(it, true));
    } catch (IllegalArgumentException e) {
      change.result().completeExceptionally(e);
    }
  }

  /** Writes the proposed topology if it is new, and the entry has space for it. */
  void writeChanges(ControlWriter control) {
    if (proposedTopology.version() > writtenVersion
        && control.tryWriteTopology(TopologyCodec.encodeTopology(proposedTopology))) {
      writtenVersion = proposedTopology.version();
    }
  }

  private static boolean completeChange(PendingChange change, boolean isCommitted) {
    change.result.complete(isCommitted);
    return true;
  }

  private void logChanges(Topology topology) {
    String changes =
        topology.members().stream()
            .filter(it -> !it.equals(appliedTopology.findMember(it.name())))
            .map(Member::describeState)
            .collect(Collectors.joining("; "));
    if (!changes.isEmpty() || topology.members().size() != appliedTopology.members().size()) {
      LOG.info(
          "Topology version {} has {} nodes; added or changed: {}",
          topology.version(),
          topology.members().size(),
          changes);
    }
  }
}
