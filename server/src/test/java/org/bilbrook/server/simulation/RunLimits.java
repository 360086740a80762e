package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.replica.SequencerSettings;

/**
 * The limits of one run.
 *
 * @param settings values that replace the defaults, by settings class and component name
 * @param segmentLength limits a log entry to a quarter of it
 * @param hasSurges whether a gateway submits more at once than an ingress retains
 * @param hasLargeHosts false to let the seed decide whether the small-host profile applies
 */
record RunLimits(
    Map<Class<?>, Map<String, Object>> settings,
    int segmentLength,
    boolean hasSurges,
    boolean hasLargeHosts) {
  /** Small segments, so that a run takes several snapshots. */
  static final RunLimits DEFAULTS = new RunLimits(Map.of(), 128 * 1024, false, false);

  /** The settings of a cluster file that sets nothing. */
  static final RunLimits PRODUCTION = new RunLimits(Map.of(), 1 << 20, false, true);

  /** Draws limits that a few gateways can reach. */
  static RunLimits drawLimits(Random random, long spreadTargetNs) {
    boolean hasSurges = random.nextInt(8) == 0;
    return new RunLimits(
        Map.of(
            IngressSettings.class,
                Map.of(
                    "maxRetainedBytes",
                    1L << 20,
                    "maxFramesPerSecond",
                    1000 << (3 * random.nextInt(3))),
            SequencerSettings.class, Map.of("maxEntriesInFlight", 1 << random.nextInt(4)),
            ReleaseSettings.class,
                Map.of(
                    "replayRateBytes",
                    16L << random.nextInt(20, 27),
                    "spreadTargetNs",
                    spreadTargetNs)),
        hasSurges ? 8 << 20 : DEFAULTS.segmentLength << random.nextInt(2),
        hasSurges,
        false);
  }

  /** Returns {@code defaults} with this run's values. */
  @SuppressWarnings("unchecked") // The constructor is that of the class of defaults.
  <T extends Record> T applySettings(T defaults) {
    var values = new HashMap<>(settings.getOrDefault(defaults.getClass(), Map.of()));
    List<Class<?>> types = new ArrayList<>();
    List<Object> arguments = new ArrayList<>();
    try {
      for (RecordComponent component : defaults.getClass().getRecordComponents()) {
        Object value = values.remove(component.getName());
        types.add(component.getType());
        arguments.add(value != null ? value : component.getAccessor().invoke(defaults));
      }
      assertEquals(Map.of(), values, "unknown settings");
      return (T)
          defaults
              .getClass()
              .getConstructor(types.toArray(Class<?>[]::new))
              .newInstance(arguments.toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot apply " + settings + " to " + defaults, e);
    }
  }
}
