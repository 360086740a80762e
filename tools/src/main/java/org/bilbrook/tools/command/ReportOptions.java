package org.bilbrook.tools.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.bilbrook.checker.report.HtmlReport;
import org.bilbrook.tools.run.InterruptOnShutdown;
import org.bilbrook.tools.run.RunResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The outputs of a benchmark run, and the steps that every kind of run shares. */
final class ReportOptions {
  /** A run that ends with a report. */
  @FunctionalInterface
  interface Run {
    RunResult run() throws IOException, InterruptedException;
  }

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--sample",
      paramLabel = "FILE",
      description = "Write all race orders and 200,000 consecutive orders as CSV.")
  private @Nullable Path sampleFile;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Write the report as one self-contained page with charts.")
  private @Nullable Path htmlFile;

  @Nullable Path getSampleFile() {
    return sampleFile;
  }

  /** Executes {@code run}, writes its outputs and returns the exit status. */
  int runAndReport(Run run, PrintWriter output) throws Exception {
    checkWritable(reportFile);
    checkWritable(sampleFile);
    checkWritable(htmlFile);
    return InterruptOnShutdown.callTask(
        () -> {
          RunResult result = run.run();
          output.println();
          output.println(result.formatSummary());
          output.flush();
          if (reportFile != null) {
            result.report().writeJson(reportFile, result.extraKeys());
          }
          if (htmlFile != null) {
            HtmlReport.writeReport(result.report(), htmlFile);
          }
          return result.getExitStatus();
        });
  }

  /** Fails before the run instead of after it, and removes an earlier run's output. */
  private static void checkWritable(@Nullable Path file) throws IOException {
    if (file == null) {
      return;
    }
    Path directory = file.toAbsolutePath().getParent();
    if (directory != null) {
      Files.createDirectories(directory);
    }
    Files.newOutputStream(file).close();
    if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      Files.delete(file);
    }
  }
}
