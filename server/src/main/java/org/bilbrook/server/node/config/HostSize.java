package org.bilbrook.server.node.config;

/** Selects the defaults of the timeouts that must scale together. */
public final class HostSize {
  private static final int MIN_LARGE_HOST_CORE_COUNT = 8;

  private HostSize() {}

  /** Returns whether threads on a host with {@code coreCount} cores wait milliseconds for one. */
  public static boolean isSmall(int coreCount) {
    return coreCount < MIN_LARGE_HOST_CORE_COUNT;
  }
}
