package org.bilbrook.client.participant;

import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** A model from the feed. It is decoded on first use, since decoding would delay its batch. */
final class PublishedModel {

  private final byte[] bytes;
  private @Nullable Model model;

  PublishedModel(BatchView batch) {

    bytes = batch.copyModelBytes();
  }

  Model getModel() {
    if (model == null) {
      model = Model.decode(new UnsafeBuffer(bytes), 0, bytes.length);
    }
    return model;
  }
}
