package org.bilbrook.tools.run;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.Load;
import org.bilbrook.tools.scenario.ScenarioParser;

/** A short run with a leader failover, at a load that leaves the machine half idle. */
public final class DemoScenario {
  private static final String RESOURCE_NAME = "demo.toml";

  private record Size(int minCoreCount, int ordersPerSecond, int gateways, int participants) {}

  private static final Size[] SIZES = {
    new Size(24, 1_000_000, 200, 32),
    new Size(16, 300_000, 100, 16),
    new Size(8, 50_000, 60, 8),
    new Size(0, 10_000, 20, 4),
  };

  private DemoScenario() {}

  /** Returns the scenario for a machine with {@code coreCount} cores. */
  public static Scenario createScenario(int coreCount) throws IOException {
    Scenario base;
    try (InputStream input =
        Objects.requireNonNull(DemoScenario.class.getResourceAsStream(RESOURCE_NAME))) {
      base =
          ScenarioParser.parseScenario(
              new String(input.readAllBytes(), StandardCharsets.UTF_8), RESOURCE_NAME);
    }
    int sizeIndex = 0;
    while (SIZES[sizeIndex].minCoreCount() > coreCount) {
      sizeIndex++;
    }
    Size size = SIZES[sizeIndex];
    Load load = base.load();
    return new Scenario(
        base.name(),
        base.seed(),
        base.warmupNs(),
        base.durationNs(),
        new Load(
            size.ordersPerSecond(),
            size.gateways(),
            load.zipfExponent(),
            load.payloadBytes(),
            load.basketOrders(),
            load.surges(),
            load.races()),
        base.clockGroups(),
        base.clockEvents(),
        new Scenario.Participants(size.participants(), false),
        base.faults());
  }
}
