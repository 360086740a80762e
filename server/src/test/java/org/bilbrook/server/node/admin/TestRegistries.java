package org.bilbrook.server.node.admin;

import java.util.List;

/** Registries that only this package can construct. */
public final class TestRegistries {
  public static final FirmRegistry STALE_AND_EMPTY = new FirmRegistry(0, List.of(), true, true, 0);

  private TestRegistries() {}

  public static FirmRegistry withLostCommit(FirmRegistry registry) {
    return new FirmRegistry(registry.getVersion(), registry.getFirms(), true, false, 0, true);
  }

  /** Returns {@code registry} with its firms replaced by {@code firms}. */
  public static FirmRegistry withFirms(FirmRegistry registry, List<Firm> firms) {
    return new FirmRegistry(
        registry.getVersion(),
        firms,
        registry.isConfirmed(),
        registry.isStale(),
        0,
        registry.hasLostCommit());
  }

  /** Returns {@code registry} as a node holds it whose replicas are in {@code epoch}. */
  public static FirmRegistry withEpoch(FirmRegistry registry, long epoch) {
    return new FirmRegistry(registry.getVersion(), registry.getFirms(), true, false, epoch);
  }
}
