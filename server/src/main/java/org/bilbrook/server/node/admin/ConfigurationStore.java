package org.bilbrook.server.node.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.server.node.witness.Lineage;
import org.jspecify.annotations.Nullable;

/** An opaque, versioned document in the replicated log. All methods are thread-safe. */
public interface ConfigurationStore {
  /** Largest document, in bytes. */
  int MAX_DOCUMENT_LENGTH = 2 * 1024 * 1024;

  /**
   * A committed version of the document.
   *
   * @param version 0 before the first change, and greater after each change
   * @param content the bytes, which nobody modifies; empty at version 0
   */
  @SuppressWarnings("ArrayRecordComponent") // Documents are compared by version.
  record Document(long version, byte[] content) {
    public static final Document EMPTY = new Document(0, new byte[0]);
  }

  /**
   * The history to which the document belongs. Versions of different epochs are not comparable.
   *
   * @param isConfirmed false from a restore until the operator halts or resumes the market, because
   *     the restore may have undone a revocation
   */
  record History(long epoch, boolean isConfirmed) {
    public static final History UNKNOWN = new History(0, true);
  }

  /** The last commit of a leader, whose {@link History} has {@code epoch}. */
  record LeaderCommit(long epoch, Lineage lineage) {}

  /** Returns the history of {@link #getDocument}. Cheap enough to poll. */
  History getHistory();

  /** Returns whether no restore or forced recovery can have lost a version of the document. */
  boolean isFirstEpoch();

  /**
   * Returns whether the log has lost a commit, which may have changed the document. Cheap to poll.
   */
  default boolean hasLostCommit() {
    return false;
  }

  /**
   * Checks the commits that the node {@code witnessName} has seen, and stops a log that has lost
   * one from leading. Returns whether this replica has applied all that belong to its epoch.
   */
  default boolean verifyLineages(String witnessName, List<Lineage> lineages) {
    return true;
  }

  /**
   * Like {@link #verifyLineages}, for a name that the topology neither has nor has removed. Call it
   * only while {@link #isCaughtUp} is true.
   */
  default boolean verifyNonMemberLineages(String witnessName, List<Lineage> lineages) {
    return true;
  }

  /**
   * Returns whether this replica has applied an entry of the current leader, which may be itself,
   * and has that leader's topology or has asked its peers for it.
   */
  default boolean isCaughtUp() {
    return false;
  }

  /** Returns null unless this replica leads and has committed an entry of its own. */
  default @Nullable LeaderCommit getLeaderCommit() {
    return null;
  }

  /** Returns the latest version that this replica has applied. Cheap enough to poll. */
  Document getDocument();

  /** Returns whether this replica leads and has applied all earlier commits. Cheap to poll. */
  boolean isLeader();

  /**
   * Replaces the document if its version is {@code expectedVersion}.
   *
   * @return a future that completes with true once the change is committed and {@link #getDocument}
   *     returns it; with false if nothing was changed, because the version differs or this replica
   *     does not lead; and exceptionally if leadership ended and the result is unknown
   */
  CompletableFuture<Boolean> compareAndSet(long expectedVersion, byte[] content);
}
