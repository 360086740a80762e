package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.protocol.LeaseRenewal;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the list of firms.
 *
 * <p>A worker compares the current instance with the last one that it saw, by reference. After a
 * change it calls {@link #revalidateFirm} for each session, and ends those for which that returns
 * null.
 */
public final class FirmRegistry {
  /** The registry of a node that has not yet heard from the leader. */
  public static final FirmRegistry NOT_LOADED = new FirmRegistry(-1, List.of());

  /** What a firm is told while {@link #isConfirmed} is false. */
  public static final String UNCONFIRMED_REASON =
      "the operator has not confirmed the list of firms since a restore";

  /** What a firm is told while {@link #hasLostCommit} is true. */
  public static final String LOST_COMMIT_REASON =
      "the replicas have lost a commit, so the list of firms may be out of date";

  private final long version;
  private final long epoch;
  private final boolean isConfirmed;
  private final boolean isStale;
  private final boolean hasLostCommit;
  private final List<Firm> firms;
  private final Map<String, Firm> firmsByName = new HashMap<>();

  /**
   * Creates a registry.
   *
   * @param version version of the document in the {@link ConfigurationStore}
   * @param firms the firms, each at the index of its id
   */
  public FirmRegistry(long version, List<Firm> firms) {
    this(version, firms, true);
  }

  FirmRegistry(long version, List<Firm> firms, boolean isConfirmed) {
    this(version, firms, isConfirmed, false, 0);
  }

  FirmRegistry(long version, List<Firm> firms, boolean isConfirmed, boolean isStale, long epoch) {
    this(version, firms, isConfirmed, isStale, epoch, false);
  }

  FirmRegistry(
      long version,
      List<Firm> firms,
      boolean isConfirmed,
      boolean isStale,
      long epoch,
      boolean hasLostCommit) {
    this.hasLostCommit = hasLostCommit;
    this.epoch = epoch;
    this.isStale = isStale;
    this.version = version;
    this.isConfirmed = isConfirmed;
    this.firms = List.copyOf(firms);
    for (Firm firm : firms) {
      firmsByName.put(firm.name(), firm);
    }
  }

  /** Returns the value of {@link FirmAccess#tokenHash} for {@code token}. */
  public static String hashToken(String token) {
    return HexFormat.of().formatHex(LeaseRenewal.hashToken(token));
  }

  /** Returns false while a logon must be answered with "retry", not "wrong credentials". */
  public boolean isLoaded() {
    return version >= 0;
  }

  /**
   * Returns false while a restored registry may admit a revoked firm to the feed or as a publisher.
   */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether the replicas have lost a commit, which may have been a revocation. */
  public boolean hasLostCommit() {
    return hasLostCommit;
  }

  /** Returns whether the node reaches no majority of the replicas, and so may lack an update. */
  public boolean isStale() {
    return isStale;
  }

  /** Returns the epoch within which versions are comparable, or 0 if it is unknown. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns whether a leader of {@code leaderEpoch} may be followed. Epochs have no order, so a
   * node keeps to that of its registry, which changes only with a majority of the replicas.
   */
  public boolean permitsEpoch(long leaderEpoch) {
    return epoch == 0 || epoch == leaderEpoch;
  }

  public long getVersion() {
    return version;
  }

  /** Returns all firms, including revoked ones, each at the index of its id. */
  public List<Firm> getFirms() {
    return firms;
  }

  /** Returns the gateways of the active firms with the role {@link FirmRole#REFERENCE}. */
  public Set<Integer> findReferenceIds() {
    return getFirms().stream()
        .filter(
            firm -> firm.hasRole(FirmRole.REFERENCE) && !firm.isSuspended() && !firm.isRevoked())
        .flatMap(firm -> firm.gatewayIds().stream())
        .collect(Collectors.toSet());
  }

  public @Nullable Firm findFirm(String name) {
    return firmsByName.get(name);
  }

  /** Returns the firm, or null if {@code name} is unknown or revoked or {@code token} is wrong. */
  public @Nullable Firm authenticateFirm(String name, String token) {
    return findAuthorizedFirm(name, hashToken(token));
  }

  /**
   * Returns the current entry, with current limits, for a firm that an earlier registry
   * authenticated, or null if it has since been revoked or the token that it presented has expired.
   */
  public @Nullable Firm revalidateFirm(Firm authenticatedFirm) {
    return findAuthorizedFirm(authenticatedFirm.name(), authenticatedFirm.access().tokenHash());
  }

  // Comparison time reveals at most a prefix of a hash, which does not help to find a token.
  private @Nullable Firm findAuthorizedFirm(String name, String tokenHash) {
    Firm firm = firmsByName.get(name);
    if (firm == null || firm.isRevoked()) {
      return null;
    }
    FirmAccess access = firm.access();
    if (access.previousTokenHash().equals(tokenHash)) {
      // The session records the token that it presented, so that it ends with the overlap.
      return firm.withAccess(access.withSingleToken(tokenHash));
    }
    if (access.readOnlyTokenHash().equals(tokenHash)) {
      return firm.restrictToFeed();
    }
    return access.tokenHash().equals(tokenHash) ? firm : null;
  }
}
