package org.bilbrook.server.node.admin;

import java.util.List;

/** Registries that only this package can construct. */
public final class TestRegistries {
  public static final FirmRegistry STALE_AND_EMPTY = new FirmRegistry(0, List.of(), true, true);

  private TestRegistries() {}
}
