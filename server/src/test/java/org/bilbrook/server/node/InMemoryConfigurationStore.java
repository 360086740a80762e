package org.bilbrook.server.node;

import java.util.concurrent.CompletableFuture;
import org.bilbrook.server.node.admin.ConfigurationStore;

/** A store whose leadership and lost replies a test controls. */
final class InMemoryConfigurationStore implements ConfigurationStore {
  volatile Document document = Document.EMPTY;
  volatile History history = new History(1, true);
  volatile boolean isLeader;
  volatile boolean isNextResultUnknown;
  volatile boolean isDeposed;
  volatile boolean isOfRelease040;

  @Override
  public Document getDocument() {
    return document;
  }

  @Override
  public History getHistory() {
    return history;
  }

  @Override
  public boolean isFirstEpoch() {
    if (isOfRelease040) {
      throw new IllegalStateException("no command registry.is_first_epoch");
    }
    return history.epoch() == 1;
  }

  @Override
  public boolean isLeader() {
    return isLeader;
  }

  @Override
  public synchronized CompletableFuture<Boolean> compareAndSet(
      long expectedVersion, byte[] content) {
    // A deposed leader learns of it only when it tries to commit.
    isLeader = isLeader && !isDeposed;
    if (!isLeader || expectedVersion != document.version()) {
      return CompletableFuture.completedFuture(false);
    }
    document = new Document(expectedVersion + 1, content);
    if (isNextResultUnknown) {
      isNextResultUnknown = false;
      return CompletableFuture.failedFuture(new IllegalStateException("leadership ended"));
    }
    return CompletableFuture.completedFuture(true);
  }
}
