package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampConverterTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private long targetNs = -5 * MILLISECOND_NS;
  private long offsetNs = 1_800_000_000_000_000_000L;
  private final TimestampConverter converter =
      new TimestampConverter(() -> targetNs + offsetNs, () -> targetNs);

  @ParameterizedTest
  @ValueSource(longs = {-1_000_000_000, 0, 1_000_000_000})
  void isExactForEventAfterSampledStep(long stepNs) {
    advanceAndSample(0);
    offsetNs += stepNs;
    long eventNs = advanceAndSample(MILLISECOND_NS) + 700;
    advanceAndSample(MILLISECOND_NS);

    long nowNs = advanceAndSample(MILLISECOND_NS);

    assertEquals(eventNs, converter.convertTimestamp(eventNs + offsetNs, nowNs));
  }

  @Test
  void datesEventBeforeFirstSampleAtThatSample() {
    long firstSampleNs = advanceAndSample(0);

    long nowNs = advanceAndSample(MILLISECOND_NS);

    assertEquals(firstSampleNs, converter.convertTimestamp(firstSampleNs - 1 + offsetNs, nowNs));
  }

  @Property(tries = 300, seed = "1")
  void neverPrecedesEventAcrossStepsAndSlews(@ForAll long seed) {
    var random = new Random(seed);
    long[] eventTimesNs = new long[600];
    long[] timestampsNs = new long[eventTimesNs.length];
    for (int count = 0; count < eventTimesNs.length; count++) {
      long maxChangeNs = random.nextInt(20) == 0 ? 100 * MILLISECOND_NS : 10_000;
      int sign = random.nextInt(3) - 1;
      targetNs += random.nextLong(400_000);
      offsetNs += sign * random.nextLong(maxChangeNs);
      eventTimesNs[count] = targetNs;
      timestampsNs[count] = targetNs + offsetNs;
      offsetNs += sign * random.nextLong(maxChangeNs);
      long nowNs = advanceAndSample(random.nextLong(400_000));

      int index = count - random.nextInt(1 + (random.nextBoolean() ? count : Math.min(count, 3)));
      long resultNs = converter.convertTimestamp(timestampsNs[index], nowNs);
      assertTrue(eventTimesNs[index] <= resultNs && resultNs <= nowNs, "event " + index);
    }
  }

  private long advanceAndSample(long durationNs) {
    targetNs += durationNs;
    return converter.sampleClocks();
  }
}
