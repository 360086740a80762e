package org.bilbrook.server.replica;

import java.util.concurrent.CompletableFuture;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.jspecify.annotations.Nullable;

/** A leadership's one change of the firm registry's document that is in progress. */
final class DocumentChanger {
  private final ProposalTracker proposals;
  private @Nullable Document unwrittenDocument;
  private @Nullable CompletableFuture<Boolean> pendingFuture;

  DocumentChanger(ProposalTracker proposals) {
    this.proposals = proposals;
  }

  /** Completes {@code future} once the change is released, or with false if another is pending. */
  void startChange(Document document, CompletableFuture<Boolean> future) {
    if (pendingFuture != null) {
      future.complete(false);
      return;
    }
    unwrittenDocument = document;
    pendingFuture = future;
    proposals.addReleaseAction(
        () -> {
          pendingFuture = null;
          future.complete(true);
        });
  }

  /** Returns the document that the next entry must hold, once. */
  @Nullable Document takeUnwrittenDocument() {
    Document document = unwrittenDocument;
    unwrittenDocument = null;
    return document;
  }

  void failPendingChange() {
    if (pendingFuture != null) {
      pendingFuture.completeExceptionally(
          new IllegalStateException(
              "leadership ended before the change was known to be committed"));
    }
  }
}
