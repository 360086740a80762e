package org.bilbrook.core.health;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The recent actions, oldest first. They are in the log, so a new leader inherits the budget and
 * every hold-down.
 */
public record PlacementHistory(List<PlacementAction> actions) {
  public static final PlacementHistory EMPTY = new PlacementHistory(List.of());

  /** The drains or transfers of one group in {@link #MEMORY_NS}. */
  public static final int BUDGET = 6;

  /** The period of the budget, and for which a relapse or a drain that did not help counts. */
  static final long MEMORY_NS = MINUTES.toNanos(1);

  static final long MAX_HOLD_DOWN_NS = MINUTES.toNanos(5);

  /** Copies {@code actions}. */
  public PlacementHistory {
    actions = List.copyOf(actions);
  }

  /** Appends {@code action}, and drops the actions that no longer affect a decision. */
  public PlacementHistory addAction(PlacementAction action) {
    List<PlacementAction> kept = new ArrayList<>();
    for (PlacementAction earlier : actions) {
      long ageNs = earlier.computeAgeNs(action.timeNs());
      boolean isLatest = earlier.equals(findLast(it -> it.name().equals(earlier.name())));
      if (ageNs < MEMORY_NS
          || (isLatest && earlier.kind() == Kind.DRAIN)
          || (isLatest && earlier.kind() == Kind.TRANSFER && ageNs < 2 * MAX_HOLD_DOWN_NS)) {
        kept.add(earlier);
      }
    }
    kept.add(action);
    return new PlacementHistory(kept);
  }

  /** Returns how many more drains or transfers {@code group} may have at {@code nowNs}. */
  public int countRemainingBudget(NodeGroup group, long nowNs) {
    long usedCount =
        actions.stream()
            .filter(it -> it.group() == group && it.computeAgeNs(nowNs) < MEMORY_NS)
            .filter(it -> it.kind() == Kind.DRAIN || it.kind() == Kind.TRANSFER)
            .count();
    return (int) Math.max(0, BUDGET - usedCount);
  }

  @Nullable PlacementAction findLast(Predicate<PlacementAction> condition) {
    for (int index = actions.size() - 1; index >= 0; index--) {
      if (condition.test(actions.get(index))) {
        return actions.get(index);
      }
    }
    return null;
  }

  /** Returns the time since the last action that meets {@code condition}, if there is one. */
  long findAgeNs(Predicate<PlacementAction> condition, long nowNs) {
    PlacementAction action = findLast(condition);
    return action == null ? LagDetector.NEVER_NS : action.computeAgeNs(nowNs);
  }
}
