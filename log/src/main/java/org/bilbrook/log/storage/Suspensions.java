package org.bilbrook.log.storage;

/**
 * The suspended replicas according to one record, as two 8-bit sets in an int. Bit n stands for the
 * n-th replica by name.
 *
 * <p>A change takes two records. The first holds the new set and the previous one. Once that is
 * committed, the second holds the new set twice. So the last record of a log decides alone, with no
 * knowledge of the commit position. See journal/suspension.md.
 */
public final class Suspensions {
  public static final int NONE = 0;

  private Suspensions() {}

  /** Returns the replicas whose votes and confirmations do not count. */
  public static int getExcludedSet(int suspensions) {
    return getCurrentSet(suspensions) | getPreviousSet(suspensions);
  }

  /** Returns the replicas whose suspension is committed, and whose resumption has not begun. */
  public static int getCommittedSet(int suspensions) {
    return getCurrentSet(suspensions) & getPreviousSet(suspensions);
  }

  public static boolean isChanging(int suspensions) {
    return getCurrentSet(suspensions) != getPreviousSet(suspensions);
  }

  /** Starts to suspend the replica with {@code replicaBit}, or to resume it if it is suspended. */
  public static int startChange(int suspensions, int replicaBit) {
    return suspensions ^ replicaBit;
  }

  public static int completeChange(int suspensions) {
    return (getCurrentSet(suspensions) << Byte.SIZE) | getCurrentSet(suspensions);
  }

  private static int getCurrentSet(int suspensions) {
    return suspensions & 0xFF;
  }

  private static int getPreviousSet(int suspensions) {
    return suspensions >>> Byte.SIZE;
  }
}
