package org.bilbrook.server.replica.merge;

import org.bilbrook.core.ordering.PreparedModel;

/** A model that was prepared and encoded off the sequencer's thread. */
@SuppressWarnings("ArrayRecordComponent") // Instances are compared only to detect a replacement.
public record PublishableModel(PreparedModel prepared, byte[] encoded) {
  public PublishableModel(PreparedModel prepared) {
    this(prepared, prepared.getModel().encode());
  }
}
