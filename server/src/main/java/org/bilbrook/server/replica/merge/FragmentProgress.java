package org.bilbrook.server.replica.merge;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tracks which of the fragments of one incarnation of a source the leader no longer needs. */
public final class FragmentProgress {
  /** Counts the unfinished runs of one fragment. */
  static final class Fragment {
    final FragmentProgress progress;
    private final long number;
    private int runCount;

    private Fragment(FragmentProgress progress, long number) {
      this.progress = progress;
      this.number = number;
    }

    void removeRun() {
      runCount--;
    }
  }

  /** The runs that have waited for a predecessor are added after those of later fragments. */
  private final PriorityQueue<Fragment> fragments =
      new PriorityQueue<>(Comparator.comparingLong(fragment -> fragment.number));

  private @Nullable Fragment lastFragment;
  private long lastReceivedNumber;
  private long maxResolvedNumber;

  public void onFragmentReceived(long fragmentNumber) {
    lastReceivedNumber = Math.max(lastReceivedNumber, fragmentNumber);
  }

  /**
   * Counts every received fragment without an unfinished run as resolved, until {@link
   * #retainFragment} says otherwise.
   */
  public void resolveAll() {
    maxResolvedNumber = lastReceivedNumber;
  }

  public void retainFragment(long fragmentNumber) {
    maxResolvedNumber = Math.min(maxResolvedNumber, fragmentNumber - 1);
  }

  /** Returns the last fragment whose orders all have an outcome in a written entry. */
  public long getResolvedNumber() {
    while (!fragments.isEmpty() && fragments.element().runCount == 0) {
      fragments.remove();
    }
    return fragments.isEmpty()
        ? maxResolvedNumber
        : Math.min(maxResolvedNumber, fragments.element().number - 1);
  }

  /** Retains a fragment until a matching call of the result's {@link Fragment#removeRun}. */
  Fragment addRun(long fragmentNumber) {
    Fragment fragment = lastFragment;
    if (fragment == null || fragment.number != fragmentNumber || fragment.runCount == 0) {
      fragment = new Fragment(this, fragmentNumber);
      fragments.add(fragment);
      lastFragment = fragment;
    }
    fragment.runCount++;
    return fragment;
  }
}
