package org.bilbrook.tools.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.bilbrook.tools.peer.Comparison;
import org.bilbrook.tools.run.InterruptOnShutdown;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bilbrook compare}. */
@Command(
    name = "compare",
    description = "Run a scenario's load on this service and on Aeron Cluster, alternately.",
    footer =
        "%nExit status: 0, no promise broken; 1, a promise broken; 2, bad input or a failed run.",
    showDefaultValues = true)
final class CompareCommand implements Callable<Integer> {
  private static final double MIN_VALID_TRIAL_SECONDS = 30;

  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "SCENARIO", description = "The scenario file; its faults are ignored.")
  private @Nullable Path scenarioFile;

  @Option(names = "--report", paramLabel = "FILE", description = "Write all figures as JSON.")
  private @Nullable Path reportFile;

  @Option(names = "--repeats", paramLabel = "N", description = "Measurements of each figure.")
  private int repeatCount = 3;

  @Option(
      names = "--trial-seconds",
      paramLabel = "SECONDS",
      description =
          "Measured time of each run in the search for the highest rate. A rate counts only with at"
              + " least 30.")
  private double trialSeconds = MIN_VALID_TRIAL_SECONDS;

  @Option(
      names = "--ratios",
      paramLabel = "RATIO",
      split = ",",
      defaultValue = "P99,BARE_P99,THROUGHPUT,BARE_THROUGHPUT",
      description = "The ratios to measure.")
  private Set<Comparison.Ratio> ratios = new LinkedHashSet<>();

  @Override
  public Integer call() throws Exception {
    if (repeatCount < 1 || !(trialSeconds > 0)) {
      throw new IllegalArgumentException("--repeats and --trial-seconds must be positive");
    }
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    Comparison comparison =
        Comparison.create(
            Objects.requireNonNull(scenarioFile), repeatCount, (long) (trialSeconds * 1e9), output);
    // The report is opened first, so that an unwritable path fails before the long measurement.
    try (Writer report =
        reportFile == null ? Writer.nullWriter() : Files.newBufferedWriter(reportFile)) {
      return InterruptOnShutdown.callTask(() -> runComparison(comparison, report, output));
    }
  }

  private int runComparison(Comparison comparison, Writer report, PrintWriter output)
      throws Exception {
    Comparison.Result result = comparison.compareSystems(ratios);
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(report, result);
    output.printf(
        "p99_ratio %s, throughput_ratio %s, bare_p99_ratio %s, bare_throughput_ratio %s%n",
        formatRatio(result.p99Ratio()),
        formatRatio(result.throughputRatio()),
        formatRatio(result.bareP99Ratio()),
        formatRatio(result.bareThroughputRatio()));
    if (result.runFailed()) {
      output.println("A ratio is missing because a run failed, or because no rate was held.");
    }
    if (trialSeconds < MIN_VALID_TRIAL_SECONDS) {
      output.println(
          "The throughput ratios are only estimates, because --trial-seconds is below 30.");
    }
    output.flush();
    return result.computeExitStatus();
  }

  private static String formatRatio(@Nullable Double ratio) {
    return ratio == null ? "none" : String.format(Locale.ROOT, "%.2f", ratio);
  }
}
