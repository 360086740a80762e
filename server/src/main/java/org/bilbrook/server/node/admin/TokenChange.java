package org.bilbrook.server.node.admin;

import java.util.List;
import java.util.function.Function;

/** An edit that issues tokens. It records the registries that it gets, to judge a failure. */
final class TokenChange implements Function<FirmRegistry, List<Firm>> {
  private final Function<FirmRegistry, List<Firm>> edit;
  private FirmRegistry lastRegistry = FirmRegistry.NOT_LOADED;

  /** The highest version whose replacement may have been submitted; -1 if there is none. */
  private long editedVersion = -1;

  TokenChange(Function<FirmRegistry, List<Firm>> edit) {
    this.edit = edit;
  }

  @Override
  public List<Firm> apply(FirmRegistry registry) {
    lastRegistry = registry;
    List<Firm> firms = edit.apply(registry);
    editedVersion = Math.max(editedVersion, registry.getVersion());
    return firms;
  }

  /** Returns whether the last registry refuses {@code token}, and no submission can follow it. */
  boolean isNeverValid(String firmName, String token) {
    return editedVersion < 0
        || (lastRegistry.getVersion() > editedVersion
            && lastRegistry.authenticateFirm(firmName, token) == null);
  }
}
