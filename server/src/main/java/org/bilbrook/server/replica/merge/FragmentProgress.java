package org.bilbrook.server.replica.merge;

/** Tracks which of the fragments of one incarnation of a source the leader no longer needs. */
public final class FragmentProgress {
  private long lastReceivedNumber;
  private long resolvedNumber;

  public void onFragmentReceived(long fragmentNumber) {
    lastReceivedNumber = Math.max(lastReceivedNumber, fragmentNumber);
  }

  /** Counts every received fragment as resolved, until {@link #retainFragment} says otherwise. */
  public void resolveAll() {
    resolvedNumber = lastReceivedNumber;
  }

  public void retainFragment(long fragmentNumber) {
    resolvedNumber = Math.min(resolvedNumber, fragmentNumber - 1);
  }

  /** Returns the last fragment whose orders all have an outcome in a written entry. */
  public long getResolvedNumber() {
    return resolvedNumber;
  }
}
