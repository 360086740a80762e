package org.bilbrook.server.relay;

import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.transport.Connection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background work on a relay's spool: it removes ciphertexts whose digest is wrong, and serves
 * the others to sibling relays while its uplink has room. Clients verify the digest, or a worker
 * before it sends a tag, so the live path does not wait for this.
 */
final class SpoolKeeper implements Agent, FetchServer.BatchSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpoolKeeper.class);

  private final RelayState state;
  private final BlockDecryptor decryptor = new BlockDecryptor();
  private final TreeKeyEncoder header = new FeedCodec().startMessage(new TreeKeyEncoder());
  private long verifiedEpoch;
  private long verifiedBatchNumber;

  SpoolKeeper(RelayState state) {
    this.state = state;
  }

  @Override
  public int doWork() {
    Spool spool = state.spool;
    if (spool == null) {
      return 0;
    }

    long lastBatchNumber =
        Math.min(spool.getLastKeyBatchNumber(), spool.getLastCiphertextBatchNumber());
    verifiedBatchNumber =
        Math.max(
            verifiedEpoch == spool.getEpoch() ? verifiedBatchNumber : 0,
            lastBatchNumber - Spool.MAX_BATCH_COUNT);
    verifiedEpoch = spool.getEpoch();
    while (verifiedBatchNumber < lastBatchNumber) {
      SpoolEntry entry = spool.getCompleteEntry(++verifiedBatchNumber);
      if (entry != null) {
        if (!decryptor.isAuthentic(entry)) {
          LOGGER.warn("The ciphertext of batch {} was altered in transit", entry.batchNumber());
          spool.removeCiphertext(entry);
        }
        return 1;
      }
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "spool-keeper";
  }

  @Override
  public long getEpoch() {
    return verifiedEpoch;
  }

  @Override
  public int sendBatch(long batchNumber, ReleasePosition released, Connection connection) {
    Spool spool = state.spool;
    SpoolEntry entry = spool == null ? null : spool.getCompleteEntry(batchNumber);
    if (spool == null
        || entry == null
        || batchNumber > verifiedBatchNumber
        || state.isDegraded
        || state.isForwardingBacklogged) {
      return 0;
    }
    Ciphertext ciphertext = entry.requireCiphertext();
    header
        .buffer()
        .putBytes(header.offset(), entry.requireKey().buffer(), 0, TreeKeyDecoder.BLOCK_LENGTH);
    connection.send(
        header.buffer(),
        0,
        header.limit(),
        ciphertext.buffer(),
        ciphertext.offset(),
        ciphertext.totalLength());
    if (!spool.isStored(batchNumber, ciphertext)) {
      connection.close("batch " + batchNumber + " was evicted while it was copied");
    }
    return ciphertext.totalLength();
  }

  @Override
  public FetchResult explainMissingBatch(long batchNumber) {
    return FetchResult.createFailure(
        Status.UNAVAILABLE, "this relay cannot send batch " + batchNumber);
  }

  @Override
  public FetchResult locateSequence(
      long sequence, long lastBatchNumber, long releasedTerm, boolean includesEvents) {
    return FetchResult.createFailure(Status.UNAVAILABLE, "only replicas locate sequence numbers");
  }
}
