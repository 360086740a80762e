package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceReportEncoder;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.replica.health.SimulatedPlacement;
import org.bilbrook.server.replica.session.IngressMeter;
import org.bilbrook.server.replica.session.Source;
import org.bilbrook.server.replica.session.SourceLink;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five ingresses with two workers each. The first one's link to the leader is too slow. */
class IngressMeterTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int SOURCE_COUNT = 10;
  private static final List<Integer> SLOW_SOURCE_IDS = List.of(0, 1);

  private final LiveTopology topology = SimulatedPlacement.createTopology(SOURCE_COUNT / 2, 1);
  private List<NodeReport> reports = List.of();
  private long nowNs;
  private final IngressMeter meter =
      new IngressMeter(
          250 * MILLISECOND_NS, name -> topology.get().isDrained(name), it -> reports = it);
  private final SimulatedPlacement placement =
      new SimulatedPlacement(topology, () -> reports, () -> nowNs, false);
  private final List<Source> sources = new ArrayList<>();
  private IntToDoubleFunction utilizations = _ -> 0;

  @BeforeEach
  void addSources() {
    for (int sourceId = 0; sourceId < SOURCE_COUNT; sourceId++) {
      var source = new Source(sourceId);
      source.link = new SourceLink(new DiscardingConnection(), new HostMarketClock(() -> 0, 0));
      source.sessionCount = 1;
      sources.add(source);
      meter.addSource(source, "ingress" + sourceId / 2);
    }
  }

  @Test
  void excludesIngressWhoseWorkersHoldTheHorizonInTurn() {
    for (int tick = 0; tick < 500; tick++) {
      for (Source source : sources) {
        source.setPaused(source.sourceId != tick / 5 % 2);
      }
      runTick(_ -> false);
    }

    assertEquals(SLOW_SOURCE_IDS, getExcludedSourceIds());
    assertEquals(1, placement.getExecutor().getActionCount(NodeGroup.INGRESS, Kind.DRAIN));
  }

  @Test
  void excludesSlowIngressWhileMostClocksAreDoubtful() {
    for (int tick = 0; tick < 500; tick++) {
      runTick(sourceId -> sourceId >= 4);
    }

    assertEquals(SLOW_SOURCE_IDS, getExcludedSourceIds());
  }

  @ParameterizedTest
  @CsvSource({"0.6, 0.6, true", "0.7, 0.7, false", "1, 0.6, true"})
  void drainsOnlyIntoSpareCapacity(
      float slowUtilization, float otherUtilization, boolean isDrainExpected) {
    utilizations =
        sourceId -> SLOW_SOURCE_IDS.contains(sourceId) ? slowUtilization : otherUtilization;
    for (int tick = 0; tick < 500; tick++) {
      sources.forEach(source -> source.receivedLength = 100);
      runTick(_ -> false);
    }

    assertEquals(isDrainExpected ? SLOW_SOURCE_IDS : List.of(), getExcludedSourceIds());
  }

  private void runTick(IntPredicate isClockDoubtful) {
    var buffer = new ExpandableArrayBuffer();
    for (Source source : sources) {
      new SourceReportEncoder()
          .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
          .echoNs(0)
          .utilization((float) utilizations.applyAsDouble(source.sourceId))
          .isClockDoubtful(isClockDoubtful.test(source.sourceId) ? Flag.YES : Flag.NO);
      source.link.onReport(
          new SourceReportDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()),
          (SLOW_SOURCE_IDS.contains(source.sourceId) ? 400 : 3) * MILLISECOND_NS);
      source.recordLiveness();
      source.recordWait(2 * MILLISECOND_NS, 250 * MILLISECOND_NS, true, false);
    }
    meter.updateSources(2 * MILLISECOND_NS, 5 * MILLISECOND_NS, true);
    nowNs += 2 * MILLISECOND_NS;
    placement.doWork();
  }

  private List<Integer> getExcludedSourceIds() {
    return sources.stream().filter(it -> it.isExcluded).map(it -> it.sourceId).toList();
  }
}
