package org.bilbrook.server.node.admin;

import java.util.List;

/** Registries that only this package can construct. */
public final class TestRegistries {
  public static final FirmRegistry STALE_AND_EMPTY = new FirmRegistry(0, List.of(), true, true, 0);

  private TestRegistries() {}

  /** Returns {@code registry} as a node holds it whose replicas are in {@code epoch}. */
  public static FirmRegistry withEpoch(FirmRegistry registry, long epoch) {
    return new FirmRegistry(registry.getVersion(), registry.getFirms(), true, false, epoch);
  }
}
