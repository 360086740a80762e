package org.bilbrook.tools.scenario;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.TomlTable;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.ClockGroup;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.IntRange;
import org.bilbrook.tools.scenario.Scenario.Load;
import org.bilbrook.tools.scenario.Scenario.Participants;
import org.bilbrook.tools.scenario.Scenario.Races;
import org.bilbrook.tools.scenario.Scenario.Range;
import org.bilbrook.tools.scenario.Scenario.Service;
import org.bilbrook.tools.scenario.Scenario.Surge;

/**
 * Reads and validates scenario files. Every error is a {@link ConfigException} that names the file,
 * the line and the key. Wherever a {@code [low, high]} pair is allowed, so is a single number.
 */
public final class ScenarioParser {
  private static final double SECOND_NS = 1e9;
  private static final double MICROSECOND_NS = 1e3;
  private static final double MAX_SECONDS = 1e6;
  private static final double MAX_ERROR_US = 1e12;
  private static final double MAX_DELAY_US = 1e7;
  private static final int MAX_PARTICIPANT_COUNT = 100_000;
  private static final int MAX_BASKET_ORDER_COUNT = 100_000;
  private static final int MAX_FAULT_NODE_COUNT = 16;
  private static final double MAX_RACE_ORDER_COUNT = 5e7;
  private static final double MAX_CONNECTIONS_PER_SECOND = 10_000;

  private final TomlTable root;
  private final double warmupSeconds;
  private final double durationSeconds;
  private final int gatewayCount;
  private final int participantCount;
  private final Service service;

  private ScenarioParser(TomlTable root) {
    this.root = root;
    warmupSeconds = readNumber(root, "warmup_s", 0, MAX_SECONDS);
    durationSeconds = readNumber(root, "duration_s", 0.001, MAX_SECONDS);
    gatewayCount = root.getTable("load").getInt("gateway_count", 1, Limits.MAX_GATEWAY_COUNT);
    participantCount = root.getTable("participants").getInt("count", 1, MAX_PARTICIPANT_COUNT);
    service = root.hasKey("service") ? readService(root.getTable("service")) : Service.DEFAULT;
  }

  /** Reads {@code file}. */
  public static Scenario readScenario(Path file) {
    return new ScenarioParser(TomlTable.readFile(file)).readScenario();
  }

  /** Parses {@code text}; errors name it {@code fileName}. */
  public static Scenario parseScenario(String text, String fileName) {
    return new ScenarioParser(TomlTable.parseText(text, fileName)).readScenario();
  }

  private Scenario readScenario() {
    List<TomlTable> clockTables = root.getTables("clocks");
    var scenario =
        new Scenario(
            root.getString("name"),
            root.getLong("seed"),
            Math.round(warmupSeconds * SECOND_NS),
            Math.round(durationSeconds * SECOND_NS),
            readLoad(root.getTable("load")),
            clockTables.stream().map(ScenarioParser::readClockGroup).toList(),
            root.getTables("clock_events").stream().map(this::readClockEvent).toList(),
            service,
            new Participants(
                participantCount,
                root.getTable("participants").getBoolean("use_clock_groups", false)),
            readFaults(),
            root.hasKey("misbehaviour")
                ? readMisbehaviour(root.getTable("misbehaviour"))
                : Misbehaviour.NONE);
    root.rejectUnknownKeys();
    if (clockTables.isEmpty()) {
      throw root.createError("clocks", "expected at least one [[clocks]] table");
    }
    if (scenario.clockGroups().stream().allMatch(group -> group.share() == 0)) {
      throw clockTables.getFirst().createError("share", "at least one share must be positive");
    }
    return scenario;
  }

  private Load readLoad(TomlTable table) {
    return new Load(
        readNumber(table, "orders_per_second", 0, 1e9),
        gatewayCount,
        table.hasKey("zipf_exponent") ? readNumber(table, "zipf_exponent", 0, 50) : 0,
        readIntRange(table, "payload_bytes", 0, Limits.MAX_PAYLOAD_LENGTH),
        table.hasKey("basket_orders")
            ? readIntRange(table, "basket_orders", 1, MAX_BASKET_ORDER_COUNT)
            : new IntRange(1, 1),
        table.getTables("surges").stream().map(this::readSurge).toList(),
        table.hasKey("races") ? readRaces(table.getTable("races")) : new Races(0, 0, 0, 0));
  }

  private Surge readSurge(TomlTable table) {
    return new Surge(
        readStartNs(table),
        readDurationNs(table, "duration_s"),
        readNumber(table, "multiplier", 0, 1e6));
  }

  private Races readRaces(TomlTable table) {
    int amongBusiest =
        table.hasKey("among_busiest")
            ? table.getInt("among_busiest", 1, gatewayCount)
            : gatewayCount;
    int raceGatewayCount = table.getInt("gateway_count", 1, amongBusiest);
    double maxPerSecond =
        Math.floor(MAX_RACE_ORDER_COUNT / raceGatewayCount / (warmupSeconds + durationSeconds));
    return new Races(
        readNumber(table, "per_second", 0, maxPerSecond),
        raceGatewayCount,
        Math.round(readNumber(table, "true_spread_us", 0, MAX_DELAY_US) * MICROSECOND_NS),
        amongBusiest);
  }

  private static ClockGroup readClockGroup(TomlTable table) {
    return new ClockGroup(
        table.getString("name"),
        readNumber(table, "share", 0, 1e9),
        readRange(table, "offset_us", 0, -MAX_ERROR_US, MAX_ERROR_US, MICROSECOND_NS),
        readRange(table, "drift_ppm", 0, -1e5, 1e5, 1),
        readRange(table, "resync_interval_s", 1, 1e-6, MAX_SECONDS, SECOND_NS),
        readRange(table, "wander_us", 0, 0, MAX_ERROR_US, MICROSECOND_NS),
        readRange(table, "wander_time_s", 1, 1e-6, MAX_SECONDS, SECOND_NS),
        table.hasKey("jitter_shape")
            ? table.getEnum("jitter_shape", JitterShape.class)
            : JitterShape.GAUSSIAN,
        readRange(table, "jitter_us", 0, 0, MAX_ERROR_US, MICROSECOND_NS),
        readRange(table, "bound_margin", 1, 0, 1e6, 1),
        readRange(table, "uplink_delay_us", 0, 0, MAX_DELAY_US, MICROSECOND_NS),
        readRange(table, "downlink_delay_us", 0, 0, MAX_DELAY_US, MICROSECOND_NS),
        readRange(table, "delay_jitter_us", 0, 0, MAX_DELAY_US, MICROSECOND_NS),
        readRange(table, "flow_delay_us", 0, 0, MAX_DELAY_US, MICROSECOND_NS),
        table.getBoolean("slew_monotonic_clock", true),
        table.getBoolean("reference", false));
  }

  private static Service readService(TomlTable table) {
    long replicaCount =
        table.hasKey("replica_count")
            ? table.getLong("replica_count")
            : Service.DEFAULT.replicaCount();
    if (replicaCount != 3 && replicaCount != 5) {
      throw table.createError("replica_count", "expected 3 or 5, but got " + replicaCount);
    }
    return new Service(
        (int) replicaCount,
        table.getBoolean("separate_clocks", false),
        readRange(table, "link_delay_us", 0, 0, MAX_DELAY_US, MICROSECOND_NS));
  }

  private ClockEvent readClockEvent(TomlTable table) {
    ClockEvent.Kind kind = table.getEnum("kind", ClockEvent.Kind.class);
    double minTargetUs = kind == ClockEvent.Kind.JITTER_RAMP ? 0 : -MAX_ERROR_US;
    boolean hasRanks = table.hasKey("gateway_ranks");
    if (hasRanks && table.hasKey("gateway_count")) {
      throw table.createError("gateway_count", "give gateway_ranks or gateway_count, not both");
    }
    List<Integer> ranks = hasRanks ? readRanks(table, "gateway_ranks") : List.of();
    return new ClockEvent(
        kind,
        readStartNs(table),
        table.hasKey("over_s") ? readDurationNs(table, "over_s") : 0,
        readNumber(table, "to_us", minTargetUs, MAX_ERROR_US) * MICROSECOND_NS,
        table.getBoolean("declared", false),
        ranks,
        hasRanks ? ranks.size() : table.getInt("gateway_count", 0, gatewayCount));
  }

  private List<Integer> readRanks(TomlTable table, String key) {
    List<Long> ranks = table.getLongs(key);
    ranks.forEach(rank -> checkLimits(table, key, (double) rank, 0, gatewayCount - 1));
    return ranks.stream().map(Long::intValue).toList();
  }

  private List<Fault> readFaults() {
    List<Fault> faults =
        new ArrayList<>(root.getTables("faults").stream().map(this::readFault).toList());
    if (root.hasKey("random_faults")) {
      TomlTable table = root.getTable("random_faults");
      long meanGapNs = Math.round(readNumber(table, "mean_gap_s", 1, MAX_SECONDS) * SECOND_NS);
      faults.addAll(
          FaultSeries.drawSchedule(
              table.getLong("seed"), Math.round(durationSeconds * SECOND_NS), meanGapNs));
    }
    return List.copyOf(faults);
  }

  private Fault readFault(TomlTable table) {
    Fault.Target target = table.getEnum("target", Fault.Target.class);
    int maxCount =
        switch (target) {
          case LEADER -> 1;
          case FOLLOWER -> service.replicaCount() - 1;
          case ALL_REPLICAS -> service.replicaCount();
          case ORDER_ENTRY_NODE, FANOUT_NODE -> MAX_FAULT_NODE_COUNT;
          case GATEWAY -> gatewayCount;
          case PARTICIPANT -> participantCount;
        };
    Fault.Kind kind = table.getEnum("kind", Fault.Kind.class);
    Fault.Target toward =
        table.hasKey("toward") ? table.getEnum("toward", Fault.Target.class) : null;
    if (toward != null && !kind.isNetworkFault()) {
      throw table.createError(
          "toward", "expected a network fault, but kind is " + table.getString("kind"));
    }
    return new Fault(
        kind,
        target,
        readStartNs(table),
        readDurationNs(table, "duration_s"),
        table.hasKey("count") ? table.getInt("count", 1, maxCount) : 1,
        readMagnitude(table, kind),
        toward);
  }

  private static double readMagnitude(TomlTable table, Fault.Kind kind) {
    return switch (kind) {
      case SLOW_CPU, PACKET_LOSS -> readNumber(table, "share", 0, 1);
      case SLOW_DISK, DELAY -> readNumber(table, "delay_us", 0, MAX_DELAY_US) * MICROSECOND_NS;
      case THROTTLE -> readNumber(table, "megabytes_per_second", 1e-6, 1e6) * 1e6;
      default -> 0;
    };
  }

  private Misbehaviour readMisbehaviour(TomlTable table) {
    Map<Misbehaviour.Kind, Double> rates = new EnumMap<>(Misbehaviour.Kind.class);
    for (Misbehaviour.Kind kind : Misbehaviour.Kind.values()) {
      String key = kind.getKey() + "_per_second";
      double rate = table.hasKey(key) ? readNumber(table, key, 0, MAX_CONNECTIONS_PER_SECOND) : 0;
      if (rate > 0) {
        rates.put(kind, rate);
      }
    }
    return new Misbehaviour(
        table.hasKey("over_limit_ranks") ? readRanks(table, "over_limit_ranks") : List.of(),
        table.hasKey("over_limit_factor") ? readNumber(table, "over_limit_factor", 1, 1e6) : 10,
        rates);
  }

  /** An event after the end would never occur, and the run would pass without testing it. */
  private long readStartNs(TomlTable table) {
    return Math.round(readNumber(table, "at_s", 0, durationSeconds) * SECOND_NS);
  }

  private static long readDurationNs(TomlTable table, String key) {
    return Math.round(readNumber(table, key, 0, MAX_SECONDS) * SECOND_NS);
  }

  private static double readNumber(TomlTable table, String key, double min, double max) {
    double value = table.getDouble(key);
    checkLimits(table, key, value, min, max);
    return value;
  }

  private static Range readRange(
      TomlTable table, String key, double defaultValue, double min, double max, double scale) {
    List<Double> values =
        table.isArray(key) ? table.getDoubles(key) : List.of(table.getDouble(key, defaultValue));
    checkPair(table, key, values, min, max);
    return new Range(values.getFirst() * scale, values.getLast() * scale);
  }

  private static IntRange readIntRange(TomlTable table, String key, int min, int max) {
    List<Long> values = table.isArray(key) ? table.getLongs(key) : List.of(table.getLong(key));
    checkPair(table, key, values.stream().map(Long::doubleValue).toList(), min, max);
    return new IntRange(values.getFirst().intValue(), values.getLast().intValue());
  }

  private static void checkPair(
      TomlTable table, String key, List<Double> values, double min, double max) {
    if (table.isArray(key) && (values.size() != 2 || values.getFirst() > values.getLast())) {
      throw table.createError(
          key,
          "expected [low, high] with low <= high, but got "
              + values.stream().map(ScenarioParser::formatNumber).toList());
    }
    values.forEach(value -> checkLimits(table, key, value, min, max));
  }

  private static void checkLimits(
      TomlTable table, String key, double value, double min, double max) {
    if (value < min || value > max) {
      throw table.createError(
          key,
          "expected a value in [%s, %s], but got %s"
              .formatted(formatNumber(min), formatNumber(max), formatNumber(value)));
    }
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
