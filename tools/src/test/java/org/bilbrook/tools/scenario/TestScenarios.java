package org.bilbrook.tools.scenario;

/** Builds small scenarios from TOML fragments. */
public final class TestScenarios {
  private TestScenarios() {}

  /** Returns a scenario of 10 gateways and 6 participants, with 1 s of warm-up and 20 s of load. */
  public static String createText(String loadKeys, String clockKeys, String tables) {
    return """
    name = "test"
    seed = 3
    warmup_s = 1
    duration_s = 20
    [participants]
    count = 6
    [load]
    orders_per_second = 10000
    gateway_count = 10
    payload_bytes = [24, 40]
    %s
    [[clocks]]
    name = "group"
    share = 1
    %s
    %s
    """
        .formatted(loadKeys, clockKeys, tables);
  }

  public static Workload createWorkload(String loadKeys, String clockKeys, String tables) {
    return new Workload(
        ScenarioParser.parseScenario(createText(loadKeys, clockKeys, tables), "test.toml"));
  }

  /** Returns a {@code [[clock_events]]} table for gateway 0. */
  public static String formatEvent(
      String kind, double atSeconds, double overSeconds, double toUs, boolean declared) {
    return """
    [[clock_events]]
    gateway_ranks = [0]
    kind = "%s"
    at_s = %s
    over_s = %s
    to_us = %s
    declared = %s
    """
        .formatted(kind, atSeconds, overSeconds, toUs, declared);
  }

  /** Returns a {@code [[faults]]} table. */
  public static String formatFault(
      String kind, String target, int count, double atSeconds, double durationSeconds) {
    return """
    [[faults]]
    kind = "%s"
    target = "%s"
    count = %d
    at_s = %s
    duration_s = %s
    """
        .formatted(kind, target, count, atSeconds, durationSeconds);
  }
}
