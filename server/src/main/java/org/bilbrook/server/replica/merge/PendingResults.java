package org.bilbrook.server.replica.merge;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.StreamSection;

/** The accepted results that are in no batch yet. A batch takes them in the order of arrival. */
final class PendingResults {
  private static final int MAX_RESULT_COUNT = 4096;
  private static final int MAX_RESULT_BYTES = 192 * 1024;

  /** At least what a label adds to a result in the batch. */
  private static final int LABEL_LENGTH = 1 + StreamSection.COMMITMENT_LENGTH;

  private final ArrayDeque<Run> resultRuns = new ArrayDeque<>();
  private final RunBuffer runs;
  private final ResultLabeler labeler;

  // The results of the last batch.
  private final int[] gatewayIds = new int[MAX_RESULT_COUNT];
  private final int[] recordOffsets = new int[MAX_RESULT_COUNT];
  private int takenCount;

  PendingResults(RunBuffer runs, ResultLabeler labeler) {
    this.runs = runs;
    this.labeler = labeler;
  }

  boolean isEmpty() {
    return resultRuns.isEmpty();
  }

  void addRun(Run run) {
    resultRuns.add(run);
  }

  void removeGateway(int gatewayId) {
    resultRuns.removeIf(run -> run.gatewayId == gatewayId);
  }

  /** Takes the results that fit a batch beside its session ends, and returns their count. */
  int takeResults(int sessionEndCount) {
    DirectBuffer records = runs.getRecords();
    int byteCount = 0;
    for (takenCount = 0;
        takenCount + sessionEndCount < MAX_RESULT_COUNT && !resultRuns.isEmpty();
        takenCount++) {
      Run run = resultRuns.element();
      int offset = runs.getOffset(run);
      byteCount += OrderRecord.getPayloadLength(records, offset);
      byteCount += OrderRecord.getFlags(records, offset) == 0 ? 0 : LABEL_LENGTH;
      if (byteCount > MAX_RESULT_BYTES) {
        break;
      }
      gatewayIds[takenCount] = run.gatewayId;
      recordOffsets[takenCount] = offset;
      run.position += OrderRecord.getRecordLength(records, offset);
      if (--run.queuedCount == 0) {
        resultRuns.remove();
      }
    }
    return takenCount;
  }

  /** Returns the publisher of the taken result at {@code index}. */
  int getGatewayId(int index) {
    return gatewayIds[index];
  }

  /** Labels the taken results, and gives their section to {@code batch} before it is started. */
  void labelResults(BatchWriter batch, long firstSequence, long batchNumber) {
    labeler.startBatch();
    for (int index = 0; index < takenCount; index++) {
      labeler.addResult(
          runs.getRecords(),
          recordOffsets[index],
          gatewayIds[index],
          firstSequence + index,
          batchNumber);
    }
    labeler.writeSection(batch);
  }

  /** A result's payload in the batch omits the part of its body that the labeler has hidden. */
  void writeHeaders(
      BatchWriter batch, BatchAssembler assembler, int firstBatchIndex, long baseTimeNs) {
    for (int index = 0; index < takenCount; index++) {
      int offset = recordOffsets[index];
      int hiddenLength = labeler.getHiddenLength(index);
      int length = OrderRecord.getPayloadLength(runs.getRecords(), offset) - hiddenLength;
      assembler.setResultPayload(
          firstBatchIndex + index, offset + OrderRecord.HEADER_LENGTH + hiddenLength);
      batch.addRecordHeader(gatewayIds[index], baseTimeNs, 0, length);
    }
  }
}
