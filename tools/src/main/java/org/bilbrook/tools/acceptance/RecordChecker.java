package org.bilbrook.tools.acceptance;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;

/** Checks a record directory against every promise, in one pass over the final replay. */
public final class RecordChecker {
  private static final int MAX_QUEUED_TASK_COUNT = 64;

  private RecordChecker() {}

  /** Needs no cluster; memory use does not depend on the length of the record. */
  public static Findings checkRecord(Path directory) throws IOException {
    Manifest manifest = Manifest.readManifest(directory);
    var findings = new Findings();
    findings.addToTotal("seed", manifest.seed());
    manifest.faults().forEach(fault -> findings.addToTotal("faults." + fault.split(" ", 2)[0], 1));
    manifest.errors().forEach(error -> findings.reportViolation(Violation.AVAILABILITY, error));
    int threadCount = Runtime.getRuntime().availableProcessors();
    var taskFailure = new AtomicReference<RuntimeException>();
    try (var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
            new ThreadPoolExecutor.CallerRunsPolicy())) {
      Executor executor =
          task ->
              pool.execute(
                  () -> {
                    try {
                      task.run();
                    } catch (RuntimeException e) {
                      taskFailure.set(e);
                    }
                  });
      checkReplay(directory, manifest, findings, new RankingCheck(findings, executor));
    }
    if (taskFailure.get() != null) {
      throw new IllegalStateException("a ranking check did not finish", taskFailure.get());
    }
    return findings;
  }

  private static void checkReplay(
      Path directory, Manifest manifest, Findings findings, RankingCheck ranking)
      throws IOException {
    Path file = Manifest.getReplayFile(directory);
    try (var input =
            new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20));
        var orders = new OrderCheck(directory, manifest, findings);
        var deliveries = new DeliveryCheck(directory, manifest, findings)) {
      Manifest.checkVersion(file, input.readInt());
      long nextBatchNumber = 1;
      long nextSequence = 1;
      for (long remaining = Files.size(file) - Integer.BYTES; remaining > 0; ) {
        int length = input.readInt();
        remaining -= Integer.BYTES + (long) length;
        if (length < 0 || remaining < 0) {
          throw new IOException(file + " is truncated in batch " + nextBatchNumber);
        }
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        BatchView batch = new BatchView().wrap(new UnsafeBuffer(bytes), 0, length);
        if (batch.getBatchNumber() != nextBatchNumber || batch.getFirstSequence() != nextSequence) {
          findings.reportViolation(
              Violation.FEED_GAP,
              "expected batch %d from sequence %d, but got batch %d from sequence %d"
                  .formatted(
                      nextBatchNumber,
                      nextSequence,
                      batch.getBatchNumber(),
                      batch.getFirstSequence()));
        }
        nextBatchNumber = batch.getBatchNumber() + 1;
        nextSequence = batch.getNextSequence();
        findings.addToTotal("batches", 1);
        ranking.checkBatch(batch);
        deliveries.checkBatch(
            batch,
            DeliveryRow.computeFingerprint(bytes, length),
            ranking.computeFirstPairPpb(batch),
            orders.checkBatch(batch, bytes, ranking.getModel()));
      }
      if (nextSequence == 1) {
        findings.reportViolation(Violation.AVAILABILITY, "the feed has no record");
      }
      orders.finishCheck();
      deliveries.finishCheck();
    }
  }
}
