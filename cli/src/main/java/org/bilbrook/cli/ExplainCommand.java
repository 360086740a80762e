package org.bilbrook.cli;

import static org.bilbrook.cli.TimeRangeOptions.formatTime;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bilbrook.audit.Explanation;
import org.bilbrook.audit.Explanation.SequencedRecord;
import org.bilbrook.audit.OrderExplainer;
import org.bilbrook.protocol.GatewayModel;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints why one order precedes another. */
@Command(name = "explain", description = "Say why one order precedes another.")
final class ExplainCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-24s %-32s %s%n";

  @Parameters(index = "0", paramLabel = "A", description = "Sequence number of one order.")
  private long sequenceA;

  @Parameters(index = "1", paramLabel = "B", description = "Sequence number of the other order.")
  private long sequenceB;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "PATH",
      description =
          "A replica's data directory, a backup, an export directory, or a file written by 'tail"
              + " --record'.")
  private Path source = Path.of("");

  @Option(
      names = "--race-spread",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Also print the probability if both orders reacted to one event within this time.")
  private @Nullable Duration raceSpread;

  @Override
  public Integer call() throws IOException {
    if (raceSpread != null && !raceSpread.isPositive()) {
      throw new IllegalArgumentException(
          "--race-spread must be positive, but is " + raceSpread.toNanos() + " ns");
    }
    CompletenessCheck completeness = CompletenessCheck.awaitMarker(source);
    Explanation explanation =
        RetainedHistory.readHistory(() -> OrderExplainer.explainPair(source, sequenceA, sequenceB));
    System.out.printf(ROW_FORMAT, "", "first", "second");
    printRow(explanation, "sequence number", SequencedRecord::sequence);
    printRow(explanation, "batch", SequencedRecord::batchNumber);
    printRow(explanation, "gateway", ExplainCommand::describeGateway);
    printRow(explanation, "model version", SequencedRecord::modelVersion);
    if (explanation.rule() != Explanation.Rule.RESULT) {
      printTimes(explanation);
    }
    System.out.println();
    explanation
        .probabilityFirst()
        .ifPresent(
            probability ->
                System.out.printf(
                    "Probability that %d came first: %.4f (threshold %.4f)%n",
                    explanation.first().sequence(), probability, explanation.threshold()));
    if (raceSpread != null && explanation.probabilityFirst().isPresent()) {
      printRaceProbability(explanation, raceSpread.toNanos());
    }
    System.out.printf("Rule %s: %s.%n", explanation.rule(), explanation.rule().getDescription());
    if (!explanation.cycle().isEmpty()) {
      System.out.printf(
          "Cycle of likelier pairs: %s -> %d%n",
          explanation.cycle().stream().map(String::valueOf).collect(Collectors.joining(" -> ")),
          explanation.first().sequence());
    }
    completeness.checkStoredEnd("the explanation holds, but later orders may be missing");
    return 0;
  }

  private static void printRaceProbability(Explanation explanation, long spreadNs) {
    OptionalDouble probability = explanation.computeRaceProbabilityFirst(spreadNs);
    System.out.printf(
        "The same in a race within %s: %s%n",
        formatDuration(spreadNs),
        probability.isPresent()
            ? "%.4f".formatted(probability.getAsDouble())
            : "none, the orders are too far apart for one");
  }

  private static void printTimes(Explanation explanation) {
    boolean isLog = explanation.first().utcOffsetNs().isPresent();
    if (isLog) {
      printRow(
          explanation,
          "stamp",
          order ->
              order.stampNs().isEmpty() ? "unknown" : formatTime(order.stampNs().orElseThrow()));
      printRow(
          explanation,
          "correction",
          order ->
              order.stampNs().isEmpty()
                  ? "unknown"
                  : formatDuration(order.correctedTimeNs() - order.stampNs().orElseThrow()));
    }
    printRow(
        explanation,
        "shape offset (included)",
        order -> formatDuration(-order.entry().getShapeOffsetNs()));
    printRow(explanation, "corrected time", order -> formatTime(order.correctedTimeNs()));
    if (isLog) {
      printRow(
          explanation,
          "the same in UTC",
          order -> formatTime(order.correctedTimeNs() + order.utcOffsetNs().orElseThrow()));
    }
    printRow(explanation, "declared bound", order -> formatDuration(order.declaredBoundNs()));
    printRow(explanation, "race penalty", order -> formatDuration(order.entry().getPenaltyNs()));
    printRow(explanation, "sort key", order -> formatTime(order.getSortKeyNs()));
    System.out.printf(
        ROW_FORMAT,
        "sort key gap",
        "",
        formatDuration(explanation.second().getSortKeyNs() - explanation.first().getSortKeyNs()));
  }

  private static void printRow(
      Explanation explanation, String label, Function<SequencedRecord, Object> field) {
    System.out.printf(
        ROW_FORMAT, label, field.apply(explanation.first()), field.apply(explanation.second()));
  }

  private static String describeGateway(SequencedRecord record) {
    int flags = record.entry().getFlags();
    if (record.isResult()) {
      return record.gatewayId() + (record.isSessionEnd() ? " (session end)" : " (publisher)");
    }
    if ((flags & GatewayModel.FLAG_BACKDATING) != 0) {
      return record.gatewayId() + " (backdating)";
    }
    return record.gatewayId() + ((flags & GatewayModel.FLAG_DEGRADED) != 0 ? " (degraded)" : "");
  }

  private static String formatDuration(long durationNs) {
    return "%.3f us".formatted(durationNs / 1e3);
  }
}
