package org.bilbrook.tools.run;

import java.util.List;
import java.util.Map;
import org.bilbrook.checker.report.Report;
import org.bilbrook.tools.scenario.Scenario;

/**
 * The checker's report, and what the harness adds to it.
 *
 * @param summaryLines processor use and the service's stages
 * @param extraKeys further top-level keys of report.json
 */
public record RunResult(
    Scenario scenario, Report report, List<String> summaryLines, Map<String, ?> extraKeys) {
  /**
   * Returns 1 if a promise was broken or a node or client failed by itself, otherwise 2 if the run
   * is void, otherwise 0.
   */
  public int getExitStatus() {
    return report.computeExitStatus(!scenario.destroysMajority());
  }

  /** Returns the summary for a terminal. */
  public String formatSummary() {
    return String.join("\n", summaryLines)
        + "\n\n"
        + report.formatSummary().stripTrailing()
        + (lacksOutcomes() ? "\nFailed: the service left orders without an outcome" : "");
  }

  /** Each order is promised an outcome, unless the service has lost its quorum permanently. */
  private boolean lacksOutcomes() {
    return report.orders().unresolved() > 0 && !scenario.destroysMajority();
  }
}
