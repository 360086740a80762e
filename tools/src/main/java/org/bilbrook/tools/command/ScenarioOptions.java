package org.bilbrook.tools.command;

import java.nio.file.Path;
import java.util.Objects;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The scenario file of a command, and the seed that replaces the file's. */
final class ScenarioOptions {
  @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario file (TOML).")
  private @Nullable Path file;

  @Option(names = "--seed", paramLabel = "N", description = "Replace the scenario's seed.")
  private @Nullable Long seed;

  Scenario readScenario() {
    Scenario scenario = ScenarioParser.readScenario(Objects.requireNonNull(file));
    return seed == null ? scenario : scenario.withSeed(seed);
  }
}
