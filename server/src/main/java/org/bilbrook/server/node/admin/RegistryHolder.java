package org.bilbrook.server.node.admin;

import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's latest firm registry: one thread updates it, and any thread reads it. */
public final class RegistryHolder implements Supplier<FirmRegistry> {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryHolder.class);
  private static final int MAX_LOGGED_FIRM_COUNT = 10;

  private volatile FirmRegistry registry = FirmRegistry.NOT_LOADED;

  @Override
  public FirmRegistry get() {
    return registry;
  }

  /** Adopts {@code document} if it is newer, so that a deposed leader cannot undo a revocation. */
  void updateRegistry(ConfigurationStore.Document document) {
    FirmRegistry previous = registry;
    if (document.version() <= previous.getVersion()) {
      return;
    }
    FirmRegistry next = RegistryCodec.decodeRegistry(document);
    registry = next;
    List<String> changes =
        next.getFirms().stream()
            .filter(firm -> !firm.equals(previous.findFirm(firm.name())))
            .map(firm -> firm.isRevoked() ? firm.name() + " (revoked)" : firm.name())
            .toList();
    LOG.info(
        "firm registry version {} has {} firms; added or changed: {}",
        next.getVersion(),
        next.getFirms().size(),
        changes.size() > MAX_LOGGED_FIRM_COUNT ? changes.size() + " firms" : changes);
  }
}
