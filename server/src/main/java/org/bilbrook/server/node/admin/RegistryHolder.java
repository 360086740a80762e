package org.bilbrook.server.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's latest firm registry: one thread updates it, and any thread reads it. */
public final class RegistryHolder implements Supplier<FirmRegistry> {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryHolder.class);
  private static final int MAX_LOGGED_FIRM_COUNT = 10;

  private FirmRegistry committedRegistry = FirmRegistry.NOT_LOADED;
  private List<Firm> firmsWithPreviousToken = List.of();
  private ConfigurationStore.History history = ConfigurationStore.History.UNKNOWN;
  private long overlapCount;
  private long latestUnixTimeMs;
  private boolean isStale;
  private boolean hasLostCommit;
  private volatile FirmRegistry registry = FirmRegistry.NOT_LOADED;

  /** Returns the registry, without the tokens whose overlap has ended. */
  @Override
  public FirmRegistry get() {
    return registry;
  }

  void setStale(boolean isStale) {
    if (this.isStale != isStale) {
      this.isStale = isStale;
      publishRegistry(latestUnixTimeMs);
    }
  }

  void setLostCommit(boolean hasLostCommit) {
    if (this.hasLostCommit != hasLostCommit) {
      this.hasLostCommit = hasLostCommit;
      publishRegistry(latestUnixTimeMs);
    }
  }

  long getEpoch() {
    return history.epoch();
  }

  /**
   * Adopts {@code document} and returns true, unless it is stale: a deposed leader must not undo a
   * revocation. A restore lowers the version, but changes the epoch.
   */
  boolean updateRegistry(
      ConfigurationStore.Document document, ConfigurationStore.History newHistory) {
    FirmRegistry previous = committedRegistry;
    boolean isNewer =
        document.version() == previous.getVersion()
            ? newHistory.isConfirmed() && !history.isConfirmed()
            : document.version() > previous.getVersion();
    if (!isNewer && newHistory.epoch() == history.epoch()) {
      return false;
    }
    history = newHistory;
    committedRegistry = RegistryCodec.decodeRegistry(document);
    List<Firm> firms = committedRegistry.getFirms();
    firmsWithPreviousToken =
        firms.stream().filter(firm -> !firm.access().previousTokenHash().isEmpty()).toList();
    publishRegistry(latestUnixTimeMs);
    List<String> changes =
        firms.stream()
            .filter(firm -> !firm.equals(previous.findFirm(firm.name())))
            .map(firm -> firm.name() + " (" + firm.describeState() + ")")
            .toList();
    LOG.info(
        "firm registry version {} has {} firms; added or changed: {}",
        document.version(),
        firms.size(),
        changes.size() > MAX_LOGGED_FIRM_COUNT ? changes.size() + " firms" : changes);
    return true;
  }

  /**
   * Applies the end of each token overlap. The result is not stored, so wrong clocks on most
   * replica hosts have no effect once they are corrected.
   */
  void expireTokens(long unixTimeMs) {
    latestUnixTimeMs = unixTimeMs;
    if (!firmsWithPreviousToken.isEmpty() && countOverlaps(unixTimeMs) != overlapCount) {
      publishRegistry(unixTimeMs);
    }
  }

  private long countOverlaps(long unixTimeMs) {
    return firmsWithPreviousToken.stream()
        .filter(firm -> firm.access().hasOverlap(unixTimeMs))
        .count();
  }

  private void publishRegistry(long unixTimeMs) {
    overlapCount = countOverlaps(unixTimeMs);
    List<Firm> firms = new ArrayList<>(committedRegistry.getFirms());
    for (Firm firm : firmsWithPreviousToken) {
      FirmAccess access = firm.access();
      if (!access.hasOverlap(unixTimeMs)) {
        firms.set(firm.id(), firm.withAccess(access.withSingleToken(access.tokenHash())));
      }
    }
    registry =
        new FirmRegistry(
            committedRegistry.getVersion(),
            firms,
            history.isConfirmed(),
            isStale,
            history.epoch(),
            hasLostCommit);
  }
}
