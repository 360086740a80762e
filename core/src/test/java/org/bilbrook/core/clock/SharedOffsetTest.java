package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of 20 gateways on a path of 150 us, whose first five can have an offset. */
class SharedOffsetTest {
  private static final double NO_REPORT = Double.POSITIVE_INFINITY;

  private final Random random = new Random(1);
  private IntUnaryOperator getWorkerId = index -> index % 2;
  private IntUnaryOperator getFirmId = index -> index;

  @ParameterizedTest
  @ValueSource(doubles = {100_000, -40_000})
  void findsOffsetOfSeveralFirms(double offsetNs) {
    List<PathEvidence> paths = createGroup(offsetNs, NO_REPORT, NO_REPORT);

    SharedOffset shared = SharedOffset.findSharedOffset(paths);

    for (int index = 0; index < paths.size(); index++) {
      assertEquals(index < 5 ? offsetNs : 0, shared.findOffsetNs(paths.get(index)), 5_000);
    }
  }

  @Test
  void offsetThatReportsShowIsClockError() {
    assertNotShared(createGroup(100_000, 130_000, 10_000));
  }

  @Test
  void offsetBeyondOneWayDelayIsClockError() {
    assertNotShared(createGroup(200_000, NO_REPORT, NO_REPORT));
  }

  @Test
  void offsetOfOneFirmIsNotShared() {
    getFirmId = index -> Math.max(4, index);

    assertNotShared(createGroup(100_000, NO_REPORT, NO_REPORT));
  }

  @Test
  void offsetOfOneWorkerIsNotShared() {
    getWorkerId = index -> index / 5;

    assertNotShared(createGroup(100_000, NO_REPORT, NO_REPORT));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 10, 30})
  void independentErrorsRarelyCoincide(int gatewayCount) {
    int sharedCount = 0;
    for (int market = 0; market < 1000; market++) {
      List<PathEvidence> paths = new ArrayList<>();
      for (int index = 0; index < gatewayCount; index++) {
        paths.add(createPath(index, random.nextDouble(-50_000, 50_000), NO_REPORT));
      }
      sharedCount += SharedOffset.findSharedOffset(paths).offsetNs() == 0 ? 0 : 1;
    }

    assertTrue(sharedCount <= 40, sharedCount + " of 1000 markets");
  }

  private static void assertNotShared(List<PathEvidence> paths) {
    assertEquals(0, SharedOffset.findSharedOffset(paths).findOffsetNs(paths.get(0)));
  }

  private List<PathEvidence> createGroup(double offsetNs, double limitNs, double peerLimitNs) {
    List<PathEvidence> paths = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      double baselineNs = (index < 5 ? offsetNs : 0) + random.nextDouble(-5_000, 5_000);
      paths.add(createPath(index, baselineNs, index < 5 ? limitNs : peerLimitNs));
    }
    return paths;
  }

  private PathEvidence createPath(int index, double baselineNs, double limitNs) {
    int workerId = getWorkerId.applyAsInt(index);
    int firmId = getFirmId.applyAsInt(index);
    return new PathEvidence(
        workerId, firmId, 1, 0, 0, 0, 0, limitNs, baselineNs, 0, 150_000, limitNs, 0, 0, 0, 0);
  }
}
