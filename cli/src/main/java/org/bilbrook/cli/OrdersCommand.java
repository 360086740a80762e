package org.bilbrook.cli;

import static org.bilbrook.cli.TimeRangeOptions.formatTime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import org.bilbrook.audit.HistorySearch;
import org.bilbrook.audit.LoggedOutcome;
import org.bilbrook.log.ExpiredSegmentException;
import org.bilbrook.server.node.admin.Firm;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the orders, results and refusals of a stored history as CSV. */
@Command(
    name = "orders",
    description = "Find orders and refusals by time and firm, and print them as CSV.")
final class OrdersCommand implements Callable<Integer> {
  private static final int FLUSH_LENGTH = 64 * 1024;
  private static final String HEADER =
      "utc_time,firm,gateway_id,gateway_sequence,outcome,sequence,batch,stamp,declared_bound_ns,payload,reason,explanation\n";

  @Parameters(
      paramLabel = "SOURCE",
      description = "A replica's data directory, a backup or an export directory.")
  private Path source = Path.of("");

  @Mixin private TimeRangeOptions timeRange = new TimeRangeOptions();

  @Option(names = "--firm", paramLabel = "NAME", description = "Only this firm.")
  private @Nullable String firmName;

  @Option(names = "--refused", description = "Only refusals.")
  private boolean isRefusedOnly;

  private final StringBuilder output = new StringBuilder();
  private final TimeFormatter times = new TimeFormatter();
  private final Map<String, String> quotedNames = new HashMap<>();
  private long rowCount;
  private long inDoubtRowCount;
  private boolean hasPrinted;

  @Override
  public Integer call() throws IOException {
    timeRange.checkRange();
    CompletenessCheck completeness = CompletenessCheck.awaitMarker(source);
    return RetainedHistory.readHistory(() -> printOutcomes(completeness));
  }

  private int printOutcomes(CompletenessCheck completeness) throws IOException {
    output.replace(0, output.length(), HEADER);
    rowCount = 0;
    inDoubtRowCount = 0;
    try (var search = new HistorySearch(source)) {
      search.findOutcomes(
          new HistorySearch.Query(
              timeRange.getFromNs(), timeRange.getToNs(), firmName, isRefusedOnly),
          outcome -> appendRow(outcome, getOutcomeName(outcome)),
          this::appendRowInDoubt);
      flushOutput();
      completeness.checkEnd(
          search.getLastCommittedIndex(),
          search.readNextSequence(),
          "the CSV may lack outcomes after " + formatTime(search.getCompleteToUtcNs()));
      if (inDoubtRowCount > 0) {
        throw new IOException(
            "the last "
                + inDoubtRowCount
                + " rows are in doubt: "
                + source
                + " does not show whether they were committed. Start the replicas, and repeat this"
                + " on one that is ready");
      }
      checkTimeRange(search, completeness.isCopy());
      if (rowCount == 0) {
        System.err.printf(
            "Nothing matches. %s holds %s to %s.%n",
            source, formatTime(search.getFirstUtcNs()), formatTime(search.getLastUtcNs()));
      }
    } catch (ExpiredSegmentException e) {
      if (hasPrinted) {
        throw new IOException(
            e.getMessage() + ", so the CSV is incomplete. Read a backup, or use a later --from", e);
      }
      throw e;
    }
    return 0;
  }

  /** Throws if an end of the requested range lies in a part of the log that the source lacks. */
  private void checkTimeRange(HistorySearch search, boolean isCopy) throws IOException {
    if (search.lacksStart() && timeRange.getFromNs() < search.getCompleteFromUtcNs()) {
      String problem =
          source + " lacks the outcomes before " + formatTime(search.getCompleteFromUtcNs());
      if (timeRange.getFromNs() != Long.MIN_VALUE) {
        throw new IOException(
            problem
                + ", so the CSV is incomplete. Read an export or an older backup, or use a later"
                + " --from");
      }
      System.err.println(problem + ".");
    }
    if (isCopy
        && timeRange.getToNs() != Long.MAX_VALUE
        && timeRange.getToNs() > search.getCompleteToUtcNs()) {
      throw new IOException(
          "%s ends at %s, so the CSV may be incomplete. Read a replica's data directory, or omit --to"
              .formatted(source, formatTime(search.getCompleteToUtcNs())));
    }
  }

  private static String getOutcomeName(LoggedOutcome outcome) {
    if (!(outcome instanceof LoggedOutcome.Sequenced record)) {
      return "refused";
    }
    return switch (record.kind()) {
      case ORDER -> "acknowledged";
      case RESULT -> "result";
      case SESSION_END -> "session_end";
    };
  }

  private void appendRowInDoubt(LoggedOutcome outcome) {
    inDoubtRowCount++;
    appendRow(outcome, "in_doubt");
  }

  private void appendRow(LoggedOutcome outcome, String outcomeName) {
    Firm firm = outcome.firm();
    times.appendTime(output, outcome.utcNs()).append(',');
    output
        .append(firm == null ? "" : quotedNames.computeIfAbsent(firm.name(), CsvText::quoteText))
        .append(',');
    output.append(outcome.gatewayId()).append(',').append(outcome.gatewaySequence());
    output.append(',').append(outcomeName).append(',');
    switch (outcome) {
      case LoggedOutcome.Sequenced record -> {
        output.append(record.sequence()).append(',').append(record.batchNumber()).append(',');
        if (record.kind() == LoggedOutcome.Kind.ORDER) {
          record.stampNs().ifPresent(stampNs -> times.appendTime(output, stampNs));
          output.append(',').append(record.declaredBoundNs());
        } else {
          output.append(',');
        }
        // The prefix keeps a spreadsheet from reading the digits as a number.
        output.append(",0x").append(HexFormat.of().formatHex(record.payload())).append(",,\n");
      }
      case LoggedOutcome.Refusal refusal -> {
        output.append(",,,,,").append(refusal.reason()).append(',');
        output.append(CsvText.quoteText(explainRefusal(refusal))).append('\n');
      }
    }
    rowCount++;
    if (output.length() >= FLUSH_LENGTH) {
      flushOutput();
    }
  }

  static String explainRefusal(LoggedOutcome.Refusal refusal) {
    return switch (refusal.reason()) {
      case WINDOW_CLOSED ->
          "It reached the ingress after the window for its corrected time had closed.";
      case CLOCK_OUT_OF_RANGE ->
          "The gateway's clock error, its bound or the order's stamp exceeded max_window.";
      case UNKNOWN_RECIPIENT -> "No firm had the name of the result's recipient.";
      case SUSPENDED -> "An operator had suspended the firm.";
      case RATE_LIMITED -> explainRateLimit(refusal);
      case OVERLOADED -> "The service was shedding load, from its heaviest senders first.";
      case HALTED -> "Trading was halted.";
    };
  }

  private static String explainRateLimit(LoggedOutcome.Refusal refusal) {
    if (refusal.maxOrdersPerSecond() == Firm.NO_RATE_LIMIT) {
      // A firm's gateway count never falls, so a count of 1 also held at the refusal.
      Firm firm = refusal.firm();
      return firm != null && firm.gatewayIds().size() == 1
          ? "The firm exceeded its rate limit."
          : "The gateway exceeded its share of the firm's rate limit.";
    }
    String prefix =
        refusal.firmGatewayCount() == 1
            ? "The firm exceeded its "
            : "The gateway exceeded its 1/" + refusal.firmGatewayCount() + " share of the firm's ";
    return prefix + "limit of " + refusal.maxOrdersPerSecond() + " orders a second.";
  }

  private void flushOutput() {
    System.out.writeBytes(output.toString().getBytes(StandardCharsets.UTF_8));
    output.setLength(0);
    hasPrinted = true;
    if (System.out.checkError()) {
      String message = "cannot write to standard output, so the CSV is incomplete";
      throw new UncheckedIOException(message, new IOException(message));
    }
  }
}
