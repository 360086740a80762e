package org.bilbrook.bench.run;

import java.util.List;
import org.bilbrook.bench.report.Report;

/**
 * The checker's report, and what the harness adds to it.
 *
 * @param summaryLines processor use, and nodes and clients that failed by themselves
 */
public record RunResult(Report report, List<String> summaryLines) {
  /** Returns 1 if a promise was broken, otherwise 2 if the run is void, otherwise 0. */
  public int getExitStatus() {
    return report.hasViolation() ? 1 : report.isVoid() ? 2 : 0;
  }

  /** Returns the summary for a terminal. */
  public String formatSummary() {
    return String.join("\n", summaryLines) + "\n\n" + report.formatSummary().stripTrailing();
  }
}
