package org.bilbrook.transport;

/**
 * The number of CPUs on which this process was started. {@link Runtime#availableProcessors()}
 * counts those of the calling thread, which are fewer once threads are pinned.
 */
public final class Processors {
  private static final int COUNT = Runtime.getRuntime().availableProcessors();

  private Processors() {}

  /** The first call must precede any change of a thread's affinity. */
  public static int getCount() {
    return COUNT;
  }
}
