package org.bilbrook.tools.command;

import java.util.Locale;
import java.util.concurrent.Callable;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.tools.simulate.MarketKind;
import org.bilbrook.tools.simulate.SweepResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Simulates random kinds of market, and exits with 1 if one misses a limit on fairness. */
@Command(
    name = "sweep",
    description = "Compare the service with raw stamps in random markets, in virtual time.")
final class SweepCommand implements Callable<Integer> {
  @Option(names = "--kinds", description = "Kinds of market. Default: ${DEFAULT-VALUE}.")
  private int kindCount = 100;

  @Option(names = "--markets", description = "Markets of each kind. Default: ${DEFAULT-VALUE}.")
  private int marketCount = 5;

  @Option(names = "--seed", description = "Seed of all draws. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() {
    if (kindCount < 1 || marketCount < 1) {
      throw new IllegalArgumentException(
          "--kinds and --markets must be positive, but are " + kindCount + " and " + marketCount);
    }
    System.out.println("Delays are in us. * marks a skew at an equal round trip.");
    int missCount = 0;
    for (int index = 0; index < kindCount; index++) {
      var random = new SeededRandom(seed, "market kind", index);
      MarketKind kind = MarketKind.drawKind(random);
      SweepResult result = SweepResult.simulateKind(kind, random.nextInt(1 << 30), marketCount);
      missCount += result.meetsLimits() ? 0 : 1;
      System.out.printf(
          Locale.ROOT,
          "%s: accuracy %.1f%% (raw %+5.1f), calibration %.3f, wrong at 0.9 to 0.999: %d of %d,"
              + " %d false flags, %d outside their bound%s%n",
          kind,
          100 * result.accuracy(),
          100 * (result.accuracy() - result.rawAccuracy()),
          result.calibrationError(),
          result.wrongConfidentPairCount(),
          result.confidentPairCount(),
          result.falseFlagCount(),
          result.outOfBoundCount(),
          result.meetsLimits() ? "" : " MISS");
    }
    System.out.printf("%d of %d kinds of market miss a limit.%n", missCount, kindCount);
    return missCount == 0 ? 0 : 1;
  }
}
