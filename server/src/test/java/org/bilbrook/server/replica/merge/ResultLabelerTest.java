package org.bilbrook.server.replica.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.junit.jupiter.api.Test;

class ResultLabelerTest {
  /** The second labeler stands for a snapshot of the first that resumes with new random bytes. */
  @Test
  void nextBatchUsesNoSaltThatWasDrawnEarlier() {
    var resumedRandom = new Random(1);
    var original = new ResultLabeler(new ReplicatedState().getStreams(), it -> it, new Random(1));
    var resumed = new ResultLabeler(new ReplicatedState().getStreams(), it -> it, resumedRandom);
    assertEquals(labelPrivateResult(original, 1), labelPrivateResult(resumed, 1));

    resumedRandom.setSeed(2);

    assertNotEquals(labelPrivateResult(original, 2), labelPrivateResult(resumed, 2));
  }

  private static DirectBuffer labelPrivateResult(ResultLabeler labeler, long batchNumber) {
    ResultLabel label = ResultLabel.forRecipient("acme");
    var body = new UnsafeBuffer(new byte[64]);
    int length = label.writeBody(body, new UnsafeBuffer(new byte[8]), 0, 8);
    var record = new UnsafeBuffer(new byte[128]);
    OrderRecord.writeRecord(record, 0, 0, label.getFlags(), body, 0, length);
    labeler.startBatch();
    labeler.addResult(record, 0, 0, batchNumber, batchNumber);
    return new UnsafeBuffer(labeler.getPrivateResults());
  }
}
