package org.bilbrook.tools.scenario;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.bilbrook.tools.scenario.FaultSeries.Draw;
import org.junit.jupiter.api.Test;

class FaultSeriesTest {
  private static final Set<FaultKind> ALL_KINDS = EnumSet.allOf(FaultKind.class);
  private static final Set<FaultKind> DISK_KINDS =
      Set.of(FaultKind.WIPE, FaultKind.OLD_DISK, FaultKind.KILL_ALL_AND_WIPE, FaultKind.FULL_DISK);

  @Test
  void drawsEveryReplicaFaultInEachRound() {
    Set<FaultKind> expectedKinds = EnumSet.range(FaultKind.KILL, FaultKind.FULL_DISK);
    FaultSeries series = FaultSeries.createForReplicas(1, ALL_KINDS);

    for (int round = 0; round < 3; round++) {
      assertEquals(
          expectedKinds,
          drawFaults(series, expectedKinds.size(), true).map(Draw::kind).collect(toSet()));
    }
  }

  @Test
  void drawsOnlyOtherFaultsWhileDisksMayNotBeDamaged() {
    Set<FaultKind> expectedKinds = EnumSet.range(FaultKind.KILL, FaultKind.FULL_DISK);
    expectedKinds.removeAll(DISK_KINDS);
    FaultSeries series = FaultSeries.createForReplicas(1, ALL_KINDS);

    assertEquals(expectedKinds, drawFaults(series, 100, false).map(Draw::kind).collect(toSet()));
    assertEquals(Optional.empty(), FaultSeries.createForReplicas(1, DISK_KINDS).drawFault(false));
  }

  @Test
  void appliesEachKindToEachTargetThatHasADisk() {
    FaultSeries series =
        FaultSeries.createForEachTarget(1, Set.of(FaultKind.WIPE, FaultKind.OLD_DISK));

    List<String> expectedFaults =
        List.of(
            "OLD_DISK FOLLOWER",
            "OLD_DISK LEADER",
            "WIPE FANOUT_NODE",
            "WIPE FOLLOWER",
            "WIPE LEADER");
    assertEquals(
        expectedFaults,
        drawFaults(series, 5, true)
            .map(draw -> draw.kind() + " " + draw.target())
            .sorted()
            .toList());
    assertTrue(series.isRoundComplete());
  }

  private static Stream<Draw> drawFaults(FaultSeries series, int count, boolean mayDamageDisk) {
    return Stream.generate(() -> series.drawFault(mayDamageDisk).orElseThrow()).limit(count);
  }
}
