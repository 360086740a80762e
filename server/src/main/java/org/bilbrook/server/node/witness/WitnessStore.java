package org.bilbrook.server.node.witness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lineages that an ingress or a relay has seen committed. Only a lineage that covers another
 * replaces it, so a rolled-back leader cannot erase the evidence against it. Thread-safe.
 */
public final class WitnessStore {
  /** A copy of the replicas' disks can precede a restore or a forced recovery. */
  private static final int MAX_EPOCH_COUNT = 16;

  /** The receipts that {@link #latest} neither covers nor contradicts. */
  private final Map<Integer, Lineage> undecidedReceiptsByGatewayId = new HashMap<>();

  private @Nullable Lineage latest;
  private volatile List<Lineage> lineages = List.of();
  private volatile Consumer<Lineage> commitListener = _ -> {};
  private int additionCount;

  /** Returns the lineages in the order in which their epochs began. */
  public List<Lineage> getLineages() {
    return lineages;
  }

  /** Returns how many lineages were added that did not merely continue a stored one. */
  public synchronized int getAdditionCount() {
    return additionCount;
  }

  public boolean hasEpoch(long epoch) {
    return lineages.stream().anyMatch(it -> it.getEpoch() == epoch);
  }

  /** Sets the receiver of each newer lineage that {@link #recordCommit} gets. */
  public void setCommitListener(Consumer<Lineage> listener) {
    commitListener = listener;
  }

  /** Records a leader's lineage. An epoch that is not stored yet ends all stored ones. */
  public void recordCommit(Lineage lineage) {
    synchronized (this) {
      if (latest != null && coversInEpoch(latest, lineage)) {
        return;
      }
      latest = lineage;
      addLineage(lineage, lineage.getEpoch());
      undecidedReceiptsByGatewayId
          .values()
          .removeIf(it -> coversInEpoch(lineage, it) || tryAddContradiction(it, lineage));
    }
    commitListener.accept(lineage);
  }

  /**
   * Records an authentic receipt, and returns false if it contradicts the last leader's lineage.
   */
  public synchronized boolean recordReceipt(int gatewayId, Lineage receipt) {
    if (latest != null && tryAddContradiction(receipt, latest)) {
      return false;
    }
    undecidedReceiptsByGatewayId.put(gatewayId, receipt);
    return true;
  }

  /** Adds the lineages of earlier processes, whose epochs precede those of this one. */
  synchronized void addEarlierLineages(List<Lineage> earlierLineages) {
    List<Lineage> laterLineages = lineages;
    List<Lineage> merged = new ArrayList<>();
    earlierLineages.forEach(it -> insertLineage(merged, it, it.getEpoch()));
    laterLineages.forEach(it -> insertLineage(merged, it, it.getEpoch()));
    lineages = List.copyOf(merged);
  }

  /**
   * A receipt contradicts {@code current} if the two have diverged within one epoch, or if its
   * epoch succeeded that of {@code current}. A receipt of any other epoch proves nothing.
   */
  private boolean tryAddContradiction(Lineage receipt, Lineage current) {
    boolean isContradiction =
        receipt.getEpoch() == current.getEpoch()
            ? !current.coversLineage(receipt) && !receipt.coversLineage(current)
            : receipt.listEpochs().contains(current.getEpoch());
    if (isContradiction) {
      addLineage(receipt, hasEpoch(receipt.getEpoch()) ? receipt.getEpoch() : current.getEpoch());
    }
    return isContradiction;
  }

  private void addLineage(Lineage lineage, long precedingEpoch) {
    List<Lineage> changed = new ArrayList<>(lineages);
    insertLineage(changed, lineage, precedingEpoch);
    lineages = List.copyOf(changed);
  }

  /** Inserts {@code lineage} after those of {@code precedingEpoch}, or else at the end. */
  private void insertLineage(List<Lineage> target, Lineage lineage, long precedingEpoch) {
    if (target.stream().anyMatch(it -> coversInEpoch(it, lineage))) {
      return;
    }
    int lastIndex = target.stream().map(Lineage::getEpoch).toList().lastIndexOf(precedingEpoch);
    target.add(lastIndex < 0 ? target.size() : lastIndex + 1, lineage);
    if (!target.removeIf(it -> !it.equals(lineage) && coversInEpoch(lineage, it))) {
      additionCount++;
    }
    if (target.stream().mapToLong(Lineage::getEpoch).distinct().count() > MAX_EPOCH_COUNT) {
      long oldestEpoch = target.getFirst().getEpoch();
      target.removeIf(it -> it.getEpoch() == oldestEpoch);
    }
  }

  private static boolean coversInEpoch(Lineage lineage, Lineage other) {
    return lineage.getEpoch() == other.getEpoch() && lineage.coversLineage(other);
  }
}
