package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.bilbrook.audit.HistorySource;
import org.bilbrook.audit.OrderVerifier;
import org.bilbrook.audit.SequenceRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Recomputes the order of a history and names the first difference. */
@Command(
    name = "verify",
    description = "Recompute the whole order from published data and name the first difference.",
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {
      "0:the order matches",
      "1:there is a difference",
      "2:unreadable or incomplete input"
    })
final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SOURCE",
      description =
          "A replica's data directory, a backup, an export directory, or a file written by 'tail"
              + " --record'.")
  private Path source = Path.of("");

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Most threads to use (default: ${DEFAULT-VALUE}).")
  private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() throws IOException {
    CompletenessCheck completeness = CompletenessCheck.awaitMarker(source);
    return RetainedHistory.readHistory(() -> verifySource(completeness));
  }

  private int verifySource(CompletenessCheck completeness) throws IOException {
    var history = new HistorySource(source);
    SequenceRange range = history.readCommittedRange();
    Optional<String> entriesInDoubt = history.describeEntriesInDoubt();
    OrderVerifier.Result result = OrderVerifier.verifyHistory(history, threadCount);
    System.out.println(source + " holds " + range + ".");
    if (history.lacksManifest()) {
      System.out.println("It has no manifest, so missing first or last segments are not detected.");
    }
    System.out.printf(
        "Verified %,d orders in %,d batches, which carry %,d models.%n",
        result.orderCount(), result.batchCount(), result.modelCount());
    if (result.difference().isPresent()) {
      OrderVerifier.Difference difference = result.difference().get();
      System.out.printf(
          "First difference at sequence number %d in batch %d: %s.%n",
          difference.sequence(), difference.batchNumber(), difference.reason());
      return 1;
    }
    completeness.checkEnd(
        history.getLastCommittedIndex(), range.next(), "acknowledged orders may be unverified");
    if (result.skippedBatchCount() > 0) {
      throw new IOException(
          "the oldest %,d batches cannot be verified, because their model is in an earlier segment than %s holds"
              .formatted(result.skippedBatchCount(), source));
    }
    if (result.batchCount() == 0 && entriesInDoubt.isEmpty()) {
      throw new IOException(source + " holds no batch to verify");
    }
    System.out.println("No difference.");
    if (entriesInDoubt.isPresent()) {
      throw new IOException(source + " is only partly verified, because " + entriesInDoubt.get());
    }
    return 0;
  }
}
