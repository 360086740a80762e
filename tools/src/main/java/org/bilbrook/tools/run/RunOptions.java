package org.bilbrook.tools.run;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a scenario is run, apart from what its file says.
 *
 * @param sampleFile where to write the sample of orders, or null
 * @param keptDirectory where to keep the nodes' logs and data, or null to delete them
 * @param layoutOverride changes the computed thread counts, for experiments
 * @param settings service settings by {@code table.key} in TOML syntax, for experiments; the
 *     summary lists them, because figures are comparable only under the defaults
 * @param isOverloadAllowed whether the load exceeds the machine's capacity on purpose
 * @param isSpeedJudged whether the promises that depend on the machine's speed can fail the run
 */
public record RunOptions(
    @Nullable Path sampleFile,
    @Nullable Path keptDirectory,
    UnaryOperator<ThreadLayout> layoutOverride,
    Map<String, String> settings,
    boolean isOverloadAllowed,
    boolean isSpeedJudged) {

  /** No sample, nothing kept, the computed layout and default settings. */
  public static final RunOptions DEFAULTS =
      new RunOptions(null, null, UnaryOperator.identity(), Map.of(), false, true);
}
