package org.bilbrook.tools.command;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.tools.simulate.ClockCase;
import org.bilbrook.tools.simulate.Market;
import org.bilbrook.tools.simulate.MarketKind;
import org.bilbrook.tools.simulate.SweepResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Simulates many kinds of market, and exits with 1 if one misses a limit on fairness. */
@Command(
    name = "sweep",
    description = "Compare the service with raw stamps in random markets, in virtual time.")
final class SweepCommand implements Callable<Integer> {
  private record Sample(Market.Kind kind, long firstSeed) {}

  @Option(names = "--kinds", description = "Kinds of market. Default: ${DEFAULT-VALUE}.")
  private int kindCount = 100;

  @Option(
      names = "--case",
      paramLabel = "NAME",
      split = ",",
      description = "Named cases instead of random kinds. * matches any text.")
  private List<String> caseGlobs = new ArrayList<>();

  @Option(names = "--markets", description = "Markets of each kind. Default: ${DEFAULT-VALUE}.")
  private int marketCount = 5;

  @Option(names = "--seed", description = "Seed of all draws. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--save-baseline",
      paramLabel = "FILE",
      description = "Write each kind's accuracy.")
  private @Nullable Path outputFile;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description = "Compare with the accuracies that another build saved for the same markets.")
  private @Nullable Path baselineFile;

  @Override
  public Integer call() throws IOException {
    if (kindCount < 1 || marketCount < 1) {
      throw new IllegalArgumentException(
          "--kinds and --markets must be positive, but are " + kindCount + " and " + marketCount);
    }
    List<Sample> samples = drawSamples();
    double[] baselineAccuracies = readBaseline(samples);
    var accuracies = new Properties();
    var calibrationErrors = new DescriptiveStatistics();
    int missCount = 0;
    if (caseGlobs.isEmpty()) {
      System.out.println("Delays are in us. * marks a skew at an equal round trip.");
    }
    for (int index = 0; index < samples.size(); index++) {
      Sample sample = samples.get(index);
      SweepResult result = SweepResult.simulateKind(sample.kind, sample.firstSeed, marketCount);
      Set<SweepResult.Limit> misses = result.findMisses(baselineAccuracies[index]);
      printResult(result, baselineAccuracies[index], misses);
      missCount += misses.isEmpty() ? 0 : 1;
      calibrationErrors.addValue(result.calibrationError());
      accuracies.setProperty(formatKey(sample), Double.toString(result.accuracy()));
    }
    double medianError = calibrationErrors.getPercentile(50);
    boolean isCalibrated = medianError <= SweepResult.MAX_MEDIAN_CALIBRATION_ERROR;
    System.out.printf(
        Locale.ROOT,
        "%d of %d kinds of market miss a limit. Median calibration error %.3f%s%n",
        missCount,
        samples.size(),
        medianError,
        isCalibrated ? "" : " MISS");
    if (outputFile != null) {
      try (Writer writer = Files.newBufferedWriter(outputFile)) {
        accuracies.store(writer, "Accuracy by kind of market, first seed and market count");
      }
    }
    return missCount == 0 && isCalibrated ? 0 : 1;
  }

  private List<Sample> drawSamples() {
    List<Sample> samples = new ArrayList<>();
    for (String glob : caseGlobs) {
      ClockCase.findCases(glob).forEach(each -> samples.add(new Sample(each, seed)));
    }
    for (int index = 0; caseGlobs.isEmpty() && index < kindCount; index++) {
      var random = new SeededRandom(seed, "market kind", index);
      samples.add(new Sample(MarketKind.drawKind(random), random.nextInt(1 << 30)));
    }
    return samples;
  }

  private double[] readBaseline(List<Sample> samples) throws IOException {
    double[] accuracies = new double[samples.size()];
    if (baselineFile == null) {
      return accuracies;
    }
    var baseline = new Properties();
    try (Reader reader = Files.newBufferedReader(baselineFile)) {
      baseline.load(reader);
    }
    for (int index = 0; index < accuracies.length; index++) {
      String key = formatKey(samples.get(index));
      String value = baseline.getProperty(key);
      if (value == null) {
        throw new IllegalArgumentException(
            "--baseline "
                + baselineFile
                + " has no entry "
                + key
                + "; use its --seed and --markets");
      }
      accuracies[index] = Double.parseDouble(value);
    }
    return accuracies;
  }

  private String formatKey(Sample sample) {
    return sample.kind.toString().replace(" ", "") + "/" + sample.firstSeed + "/" + marketCount;
  }

  private void printResult(
      SweepResult result, double baselineAccuracy, Set<SweepResult.Limit> misses) {
    String baselineText =
        String.format(
            Locale.ROOT, ", baseline %+5.1f", 100 * (result.accuracy() - baselineAccuracy));
    System.out.printf(
        Locale.ROOT,
        "%-26s accuracy %.1f%% (raw %+5.1f%s), gain %5.2f, calibration %.3f (pooled %s),"
            + " degraded win ratios %s, bound %.0f us, %d outside it, %d false flags%s%n",
        result.kind() + ":",
        100 * result.accuracy(),
        100 * (result.accuracy() - result.rawAccuracy()),
        baselineFile == null ? "" : baselineText,
        result.computeGain(),
        result.calibrationError(),
        result.pooledCalibration(),
        SimulateCommand.formatInterval(result.degradedWinRatios()),
        result.medianBoundUs(),
        result.outOfBoundCount(),
        result.falseFlagCount(),
        misses.isEmpty() ? "" : " MISS " + misses);
  }
}
