package org.bilbrook.log.storage;

/**
 * The suspended replicas according to one record, as two 8-bit sets in an int. Bit n stands for the
 * n-th replica by name.
 *
 * <p>A change takes two records. The first holds the new set and the previous one. Once that is
 * committed, the second holds the new set twice. So the last record of a log decides alone, with no
 * knowledge of the commit position. See journal/suspension.md.
 *
 * <p>The highest bit of each set is a flag that changes in the same way. It makes the suspensions
 * <em>provisional</em>: a suspended replica may substitute for one that is declared lost, and in
 * exchange the recovery gate skips its report only if a voter reports.
 */
public final class Suspensions {
  public static final int NONE = 0;

  /** Stands for the provisional flag in {@link #startChange}. */
  public static final int PROVISIONAL_BIT = 0x80;

  private Suspensions() {}

  /** Returns the replicas whose votes and confirmations do not count. */
  public static int getExcludedSet(int suspensions) {
    return (getCurrentSet(suspensions) | getPreviousSet(suspensions)) & ~PROVISIONAL_BIT;
  }

  /** Returns the replicas whose suspension is committed, and whose resumption has not begun. */
  public static int getCommittedSet(int suspensions) {
    return getCurrentSet(suspensions) & getPreviousSet(suspensions) & ~PROVISIONAL_BIT;
  }

  /** Returns whether setting the provisional flag is committed, and clearing it has not begun. */
  public static boolean isProvisional(int suspensions) {
    return (getCurrentSet(suspensions) & getPreviousSet(suspensions) & PROVISIONAL_BIT) != 0;
  }

  /** Returns whether the provisional flag is set or changing. */
  public static boolean mayBeProvisional(int suspensions) {
    return ((getCurrentSet(suspensions) | getPreviousSet(suspensions)) & PROVISIONAL_BIT) != 0;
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
