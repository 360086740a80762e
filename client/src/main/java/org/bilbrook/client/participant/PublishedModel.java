package org.bilbrook.client.participant;

import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** A model from the feed. It is decoded on first use, since decoding would delay its batch. */
final class PublishedModel {
  private final long version;
  private final long tieSeed;
  private final byte[] bytes;
  private @Nullable Model model;

  PublishedModel(BatchView batch) {
    version = batch.getBatchNumber();
    tieSeed = batch.getTieSeed();
    bytes = batch.copyModelBytes();
  }

  /** The random tie seed distinguishes equally numbered batches of different markets. */
  boolean isCarriedBy(BatchView batch) {
    return version == batch.getBatchNumber() && tieSeed == batch.getTieSeed();
  }

  Model getModel() {
    if (model == null) {
      model = Model.decode(new UnsafeBuffer(bytes), 0, bytes.length);
    }
    return model;
  }
}
