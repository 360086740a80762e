package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two generators with equal histories stand for a process and its resumed snapshot. */
class KernelRandomTest {
  @Test
  void firstKeyAfterReseedOfKernelDiffers() {
    byte[] kernelBytes = new byte[1024];
    var original = new KernelRandom(new ByteArrayInputStream(new byte[1024]), () -> 0);
    var resumed = new KernelRandom(new ByteArrayInputStream(kernelBytes), () -> 0);
    assertEquals(drawKey(original), drawKey(resumed));

    Arrays.fill(kernelBytes, (byte) 1);

    assertNotEquals(drawKey(original), drawKey(resumed));
    assertNotEquals(original.nextLong(), resumed.nextLong());
  }

  @Test
  void keyDiffersByTimeIfKernelRepeatsItsBytes() {
    var original = new KernelRandom(new ByteArrayInputStream(new byte[1024]), () -> 0);
    var resumed = new KernelRandom(new ByteArrayInputStream(new byte[1024]), () -> 1);

    assertNotEquals(drawKey(original), drawKey(resumed));
  }

  @Test
  void drawsDistinctValuesFromDevice() {
    KernelRandom random = KernelRandom.openGenerator();

    assertEquals(1000, LongStream.generate(random::nextLong).limit(1000).distinct().count());
  }

  private static String drawKey(KernelRandom random) {
    byte[] key = new byte[16];
    random.nextBytes(key);
    return HexFormat.of().formatHex(key);
  }
}
