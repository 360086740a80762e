package org.bilbrook.server.node.config;

/** Decides which hosts need the small-host profile of docs/reference/configuration.md. */
public final class HostSize {
  public static final int MIN_LARGE_HOST_CORE_COUNT = 8;

  private HostSize() {}

  /** Returns whether threads on a host with {@code coreCount} cores wait milliseconds for one. */
  public static boolean isSmall(int coreCount) {
    return coreCount < MIN_LARGE_HOST_CORE_COUNT;
  }
}
