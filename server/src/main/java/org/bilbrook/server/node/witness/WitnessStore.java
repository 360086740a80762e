package org.bilbrook.server.node.witness;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lineages that an ingress or a relay has seen committed. Only a lineage that covers another
 * replaces it, so a rolled-back leader cannot erase the evidence against it. Thread-safe.
 */
public final class WitnessStore {
  /** A copy of the replicas' disks can precede a restore or a forced recovery. */
  private static final int MAX_EPOCH_COUNT = 16;

  private static final int MAX_UNDECIDED_RECEIPT_COUNT = 4096;

  /** A receipt is normally ahead of this node by less than one of the leader's updates. */
  private static final int MAX_UNDECIDED_COMMIT_COUNT = 3;

  /** A receipt that arrived after {@code commitCount} commits were recorded. */
  private record UndecidedReceipt(Lineage lineage, long utcTimeMs, long commitCount) {}

  /** What the last leader's lineage says about a receipt. */
  public enum ReceiptVerdict {
    /** It has the receipt's commit, or the receipt is of an unrelated epoch. */
    CONSISTENT,
    /** The receipt is ahead of it, or no leader has sent one. */
    UNDECIDED,
    CONTRADICTING
  }

  /**
   * The longest receipt of each leadership that {@link #latest} neither covers nor contradicts. A
   * sender cannot displace another's receipt, because only the log creates leaderships.
   */
  private final SequencedMap<Long, UndecidedReceipt> undecidedReceiptsByLeadershipId =
      new LinkedHashMap<>();

  private final Map<Long, Set<String>> addressesBySiteId = new HashMap<>();

  private final RetainedCommits retainedCommits = new RetainedCommits();

  private final LeadershipPeriods periods = new LeadershipPeriods();

  private volatile GatewayOwners gatewayOwners = GatewayOwners.EMPTY;
  private volatile boolean hasEarlierOwners;
  private @Nullable Lineage latest;
  private volatile List<Lineage> lineages = List.of();
  private volatile Consumer<Receipt> commitListener = _ -> {};
  private int additionCount;
  private long commitCount;

  /** Returns the lineages in the order in which their epochs began. */
  public List<Lineage> getLineages() {
    return lineages;
  }

  /** Returns the lineages, and the covered commits that the replicas may not have checked. */
  synchronized List<Lineage> listEvidence() {
    return retainedCommits.mergeLineages(lineages);
  }

  /** Returns how many lineages were added that did not merely continue a stored one. */
  public synchronized int getAdditionCount() {
    return additionCount;
  }

  GatewayOwners getGatewayOwners() {
    return gatewayOwners;
  }

  /**
   * Like {@link #getGatewayOwners}.
   *
   * @throws IllegalStateException until the owners that earlier processes have stored are loaded
   */
  public GatewayOwners getLoadedGatewayOwners() {
    if (!hasEarlierOwners) {
      throw new IllegalStateException("the gateway ids in data_directory are not loaded");
    }
    return gatewayOwners;
  }

  /** Records the gateway ids of a registry, and keeps those that it lacks. */
  public void recordGatewayOwners(Map<Integer, String> firmsByGatewayId) {
    addGatewayOwners(new GatewayOwners(firmsByGatewayId, 0, Set.of()));
  }

  public synchronized void addGatewayOwners(GatewayOwners owners) {
    gatewayOwners = gatewayOwners.mergeLater(owners);
  }

  /** Adds the owners that an earlier process has stored for ids that this one has not seen. */
  synchronized void addEarlierGatewayOwners(GatewayOwners earlierOwners) {
    gatewayOwners = earlierOwners.mergeLater(gatewayOwners);
    hasEarlierOwners = true;
  }

  public boolean hasEpoch(long epoch) {
    return lineages.stream().anyMatch(it -> it.getEpoch() == epoch);
  }

  /**
   * Returns the lineages for the replica at {@code address}. It belongs to every site that has run
   * there, whichever site its own log has: that log may precede a restore at new addresses.
   */
  public synchronized List<Lineage> createReport(String address) {
    retainedCommits.recordReport(lineages);
    return listEvidence().stream()
        .map(
            it ->
                getReplicaAddresses(it).contains(address)
                    ? it.withSiteId(Lineage.RECEIVER_SITE_ID)
                    : it)
        .toList();
  }

  /** Records where the replicas of a site run, unless the site is unknown. */
  public synchronized void setReplicaAddresses(long siteId, Set<String> addresses) {
    if (siteId != Lineage.UNKNOWN_SITE_ID) {
      addressesBySiteId.put(siteId, addresses);
    }
  }

  /**
   * Returns the site under which to record a leader's {@code lineage}. A leader compares addresses
   * with its backup, which can precede a move. So a new epoch also continues a stored site if it
   * has a replica at one of that site's last addresses.
   *
   * @param currentAddresses of the connected replicas that are in the epoch of {@code lineage}
   */
  public synchronized long selectSiteId(Lineage lineage, Set<String> currentAddresses) {
    for (Lineage stored : lineages) {
      if (stored.getEpoch() == lineage.getEpoch() && stored.hasKnownSite()) {
        return stored.siteId();
      }
    }
    for (Lineage stored : lineages.reversed()) {
      if (!stored.listEpochs().contains(lineage.getEpoch())
          && !Collections.disjoint(getReplicaAddresses(stored), currentAddresses)) {
        return stored.siteId();
      }
    }
    return lineage.siteId();
  }

  /** Sets the receiver of each newer lineage that {@link #recordCommit} gets. */
  public void setCommitListener(Consumer<Receipt> listener) {
    commitListener = listener;
  }

  /** Records a leader's lineage at an unknown time. */
  public void recordCommit(Lineage lineage) {
    recordCommit(lineage, 0);
  }

  /**
   * Records a leader's lineage. An epoch that is not stored yet ends the stored ones of its site.
   *
   * @param utcTimeMs the present time, or 0 if that is unknown
   */
  public void recordCommit(Lineage lineage, long utcTimeMs) {
    synchronized (this) {
      if (latest != null && latest.coversInEpoch(lineage)) {
        return;
      }
      latest = lineage;
      addLineage(lineage, lineage.getEpoch());
      commitCount++;
      periods.recordCommit(lineage, utcTimeMs);
      retainedCommits.recordCommit(lineage);
      undecidedReceiptsByLeadershipId.values().removeIf(it -> tryDecideReceipt(it, lineage));
    }
    commitListener.accept(new Receipt(lineage, utcTimeMs));
  }

  /** Records an authentic receipt, whoever has sent it. */
  public synchronized ReceiptVerdict recordReceipt(Receipt content) {
    Lineage receipt = content.lineage();
    if (latest != null && tryAddContradiction(receipt, content.utcTimeMs(), latest)) {
      return ReceiptVerdict.CONTRADICTING;
    }
    retainIfCovered(receipt);
    undecidedReceiptsByLeadershipId.merge(
        receipt.lastSpan().leadershipId(),
        new UndecidedReceipt(receipt, content.utcTimeMs(), commitCount),
        (stored, added) -> receipt.getLastIndex() > stored.lineage.getLastIndex() ? added : stored);
    if (undecidedReceiptsByLeadershipId.size() > MAX_UNDECIDED_RECEIPT_COUNT) {
      undecidedReceiptsByLeadershipId.pollFirstEntry();
    }
    return latest == null
            || (receipt.getEpoch() == latest.getEpoch() && !latest.coversLineage(receipt))
        ? ReceiptVerdict.UNDECIDED
        : ReceiptVerdict.CONSISTENT;
  }

  /** Returns where the replicas of each stored site ran at its last recorded commit. */
  synchronized Map<Long, Set<String>> copyAddressesBySiteId() {
    Map<Long, Set<String>> copy = new TreeMap<>(addressesBySiteId);
    copy.keySet().retainAll(lineages.stream().map(Lineage::siteId).toList());
    return copy;
  }

  /** Adds the addresses that an earlier process has stored for sites that this one has not seen. */
  synchronized void addEarlierAddresses(Map<Long, Set<String>> earlierAddressesBySiteId) {
    earlierAddressesBySiteId.forEach(addressesBySiteId::putIfAbsent);
  }

  synchronized byte[] encodePeriods() {
    return periods.encodePeriods();
  }

  synchronized void addEarlierPeriods(ByteBuffer encodedPeriods) {
    periods.addEarlierPeriods(encodedPeriods);
  }

  /** Adds the lineages of earlier processes, whose epochs precede those of this one. */
  synchronized void addEarlierLineages(List<Lineage> earlierLineages) {
    List<Lineage> laterLineages = lineages;
    List<Lineage> merged = new ArrayList<>();
    earlierLineages.forEach(it -> insertLineage(merged, it, it.getEpoch()));
    laterLineages.forEach(it -> insertLineage(merged, it, it.getEpoch()));
    lineages = List.copyOf(merged);
    earlierLineages.forEach(this::retainIfCovered);
    earlierLineages.forEach(retainedCommits::recordLastCommit);
  }

  /** Only the replicas can tell whether a covered commit is of a fork of its leadership. */
  private void retainIfCovered(Lineage lineage) {
    if (lineages.stream().anyMatch(it -> it.coversInEpoch(lineage))
        && retainedCommits.tryRetainUnknown(lineage)) {
      additionCount++;
    }
  }

  /**
   * A leader that has resumed from a snapshot of its memory keeps its leadership, and would outgrow
   * the receipt. So one that stays ahead goes to the replicas, whose logs must reach it.
   */
  private boolean tryDecideReceipt(UndecidedReceipt undecided, Lineage current) {
    Lineage receipt = undecided.lineage;
    retainIfCovered(receipt);
    if (current.coversInEpoch(receipt)
        || tryAddContradiction(receipt, undecided.utcTimeMs, current)) {
      return true;
    }
    if (receipt.getEpoch() != current.getEpoch()
        || commitCount - undecided.commitCount < MAX_UNDECIDED_COMMIT_COUNT) {
      return false;
    }
    addLineage(receipt.withSiteId(current.siteId()), receipt.getEpoch());
    additionCount++;
    return true;
  }

  /**
   * A receipt contradicts {@code current} if the two have diverged within one epoch, or if its
   * epoch succeeded that of {@code current} at the same site. A receipt of any other epoch proves
   * nothing, nor does one that was issued at other addresses while this epoch had a leader.
   */
  private boolean tryAddContradiction(Lineage receipt, long utcTimeMs, Lineage current) {
    boolean isContradiction =
        receipt.getEpoch() == current.getEpoch()
            ? !current.coversLineage(receipt) && !receipt.coversLineage(current)
            : receipt.listEpochs().contains(current.getEpoch())
                && (!receipt.hasKnownSite()
                    || (receipt.siteId() == current.siteId()
                        && !periods.wasLedAt(current, utcTimeMs)));
    if (isContradiction) {
      addLineage(receipt, hasEpoch(receipt.getEpoch()) ? receipt.getEpoch() : current.getEpoch());
    }
    return isContradiction;
  }

  private Set<String> getReplicaAddresses(Lineage lineage) {
    return addressesBySiteId.getOrDefault(lineage.siteId(), Set.of());
  }

  private void addLineage(Lineage lineage, long precedingEpoch) {
    List<Lineage> changed = new ArrayList<>(lineages);
    insertLineage(changed, lineage, precedingEpoch);
    lineages = List.copyOf(changed);
  }

  /** Inserts {@code lineage} after those of {@code precedingEpoch}, or else at the end. */
  private void insertLineage(List<Lineage> target, Lineage lineage, long precedingEpoch) {
    if (target.stream().anyMatch(it -> it.coversInEpoch(lineage))) {
      return;
    }
    int lastIndex = target.stream().map(Lineage::getEpoch).toList().lastIndexOf(precedingEpoch);
    target.add(lastIndex < 0 ? target.size() : lastIndex + 1, lineage);
    if (!target.removeIf(it -> !it.equals(lineage) && lineage.coversInEpoch(it))) {
      additionCount++;
    }
    if (target.stream().mapToLong(Lineage::getEpoch).distinct().count() > MAX_EPOCH_COUNT) {
      long oldestEpoch = target.getFirst().getEpoch();
      target.removeIf(it -> it.getEpoch() == oldestEpoch);
    }
  }
}
