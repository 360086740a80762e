package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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
    exitCodeList = {"0:the order matches", "1:there is a difference", "2:unreadable input"})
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
    System.out.println(source + " holds " + SequenceRange.readRange(source) + ".");
    OrderVerifier.Result result = OrderVerifier.verifyHistory(source, threadCount);
    System.out.printf(
        "Verified %,d orders in %,d batches, which carry %,d models.%n",
        result.orderCount(), result.batchCount(), result.modelCount());
    if (result.skippedBatchCount() > 0) {
      System.out.printf(
          "Skipped the oldest %,d batches, because their model is no longer retained.%n",
          result.skippedBatchCount());
    }
    System.out.println(
        result
            .difference()
            .map(
                difference ->
                    "First difference at sequence number %d in batch %d: %s."
                        .formatted(
                            difference.sequence(), difference.batchNumber(), difference.reason()))
            .orElse("No difference."));
    return result.difference().isPresent() ? 1 : 0;
  }
}
