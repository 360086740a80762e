package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.bilbrook.audit.CheckpointVerifier;
import org.bilbrook.audit.HistorySource;
import org.bilbrook.audit.OrderVerifier;
import org.bilbrook.audit.RecordedBatch;
import org.bilbrook.audit.SequenceRange;
import org.bilbrook.client.Credentials;
import org.bilbrook.protocol.feed.Checkpoint;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Recomputes the order of a history and names the first difference. */
@Command(
    name = "verify",
    description = {
      "Recompute the whole order from published data and name the first difference.",
      "For a recording, also check the exchange's signatures."
    },
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {
      "0:the order matches",
      "1:there is a difference, or the recording was edited",
      "2:unreadable, incomplete or partly unsigned input, or a signer of unknown role"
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

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description =
          "The exchange's CA, as a certificate or in a credentials file. A recording must be signed"
              + " under it; default: the CA that the recording names.")
  private @Nullable Path caFile;

  @Option(
      names = "--signers",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "NODE",
      description =
          "The replicas that may sign a recording; default: any whose certificate has the role"
              + " replica.")
  private List<String> acceptedSigners = new ArrayList<>();

  @Option(
      names = "--show",
      split = ",",
      paramLabel = "N",
      description =
          "If the recording is valid, also print the records with these sequence numbers.")
  private List<Long> shownSequences = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if ((needsProof() || !shownSequences.isEmpty()) && Files.isDirectory(source)) {
      throw new IllegalArgumentException(
          "--ca, --signers and --show need a recording, but " + source + " is a log");
    }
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
    Optional<CheckpointVerifier.Result> signatures =
        Files.isDirectory(source) ? Optional.empty() : Optional.of(verifySignatures());
    if (result.difference().isPresent()) {
      OrderVerifier.Difference difference = result.difference().get();
      System.out.printf(
          "First difference at sequence number %d in batch %d: %s.%n",
          difference.sequence(), difference.batchNumber(), difference.reason());
      return 1;
    }
    if (signatures.flatMap(CheckpointVerifier.Result::edit).isPresent()) {
      return 1;
    }
    if (!acceptedSigners.isEmpty()
        && !acceptedSigners.containsAll(signatures.orElseThrow().signerNames())) {
      System.out.println("A signer is not among --signers " + acceptedSigners + ".");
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
    if (signatures.isPresent()) {
      requireSignatures(signatures.get());
    }
    System.out.println("No difference.");
    if (entriesInDoubt.isPresent()) {
      throw new IOException(source + " is only partly verified, because " + entriesInDoubt.get());
    }
    printRecords(range, signatures.filter(CheckpointVerifier.Result::isOrderingOnly).isPresent());
    return 0;
  }

  /** Prints the lines of a replay by {@code tail}. */
  private void printRecords(SequenceRange verified, boolean isOrderingOnly) throws IOException {
    for (long sequence : shownSequences) {
      if (sequence < verified.first() || sequence >= verified.next()) {
        throw new IllegalArgumentException("--show " + sequence + " is not among " + verified);
      }
      var recorded = RecordedBatch.readBatch(source, sequence);
      int index = (int) (sequence - recorded.batch().getFirstSequence());
      var printer = new FeedPrinter(FeedPrinter.Format.JSONL, System.out);
      if (isOrderingOnly && index < recorded.batch().getOrderCount()) {
        printer.printOrdering(recorded.batch(), index);
      } else {
        printer.printRecords(recorded.batch(), recorded.results(), index, index + 1, true);
      }
    }
  }

  /** Checks the recording's checkpoints, and prints the result. */
  private CheckpointVerifier.Result verifySignatures() throws IOException {
    CheckpointVerifier.Result result =
        CheckpointVerifier.verifyRecording(source, caFile == null ? null : loadCa(caFile));
    if (result.isOrderingOnly()) {
      System.out.println("It has no order payloads, and no seed to check the draw of exact ties.");
    }
    if (result.edit().isPresent()) {
      System.out.println("The recording was edited: " + result.edit().get() + ".");
    } else if (result.caCertificate().isPresent()) {
      System.out.printf(
          "Verified %,d checkpoints and %,d private results under %s.%n",
          result.checkpointCount(),
          result.privateResultCount(),
          result.caCertificate().get().getSubjectX500Principal());
      System.out.println("Signed by " + String.join(", ", result.signerNames()) + ".");
      result
          .firstBatchesByEpoch()
          .forEach((epoch, batch) -> System.out.printf("Epoch %d from batch %d.%n", epoch, batch));
      if (caFile == null) {
        System.out.println("The recording itself names that CA. For a proof, add --ca.");
      }
    } else if (result.unsignedBatchCount() > 0) {
      System.out.println("Its format has no checkpoints, so an edit is not detected.");
    }
    return result;
  }

  private boolean needsProof() {
    return caFile != null || !acceptedSigners.isEmpty();
  }

  private void requireSignatures(CheckpointVerifier.Result result) throws IOException {
    if (result.unsignedBatchCount() > 0 && (needsProof() || result.caCertificate().isPresent())) {
      throw new IOException(
          "the last %,d batches of %s are unsigned: its recorder still runs or was killed, or they were edited"
              .formatted(result.unsignedBatchCount(), source));
    }
    if (acceptedSigners.isEmpty() && !result.unprovenSignerNames().isEmpty()) {
      throw new IOException(
          "the certificates of %s state no role, as those of 0.4.0 do, so they may not be replicas'. Ask the exchange for its replicas' names, and pass those as --signers"
              .formatted(result.unprovenSignerNames()));
    }
  }

  private static X509Certificate loadCa(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    try {
      return Checkpoint.decodeCertificate(bytes, 0, bytes.length);
    } catch (CertificateException e) {
      return Credentials.load(file).caCertificate();
    }
  }
}
