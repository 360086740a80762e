package org.bilbrook.tools.acceptance;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.ThreadedClientGroup;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.probe.EarlyRequestProbe;
import org.bilbrook.tools.probe.TamperingNetwork;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.SeededRandom;

/**
 * Restarts and fences gateways, and pauses, restarts and tampers with participant 0. Threaded
 * clients are restarted, partitioned and disconnected.
 */
final class ClientFaults {
  private final LoadGenerator load;
  private final ThreadedClientGroup threadedClients;
  private final Firms firms;
  private final EarlyRequestProbe keys;
  private final int embeddedTraderCount;

  ClientFaults(
      LoadGenerator load,
      ThreadedClientGroup threadedClients,
      Firms firms,
      EarlyRequestProbe keys) {
    this.keys = keys;
    this.load = load;
    this.firms = firms;
    this.threadedClients = threadedClients;
    embeddedTraderCount =
        firms.traders().size() - threadedClients.listIndexes(Fault.Target.GATEWAY).size();
  }

  List<Recorder.FaultSource> listSources(RecordingContext context) {
    List<Recorder.FaultSource> sources = new ArrayList<>();
    if (context.isSelected(FaultKind.CLIENT)) {
      sources.add(this::injectGatewayFaults);
      sources.add(this::injectParticipantFaults);
      sources.add(_ -> injectThreadedFaults(context, Fault.Target.GATEWAY));
      sources.add(_ -> injectThreadedFaults(context, Fault.Target.PARTICIPANT));
    }
    if (context.isSelected(FaultKind.TAMPERING)) {
      sources.add(this::injectTampering);
    }
    return sources;
  }

  /** Three faults in ten hit the publisher or a gateway with a rate limit. */
  private void injectGatewayFaults(RecordingContext context) throws InterruptedException {
    var random = new SeededRandom(context.getOptions().seed(), "gateway faults", 0);
    int publisherRank = firms.listGateways().size() - 1;
    while (context.sleepDuringLoad(random.nextLong(4000))) {
      int rank =
          switch (random.nextInt(10)) {
            case 0, 1 -> publisherRank;
            case 2 -> random.drawInt(firms.traders().size(), publisherRank);
            default -> RandomWorkload.drawRankByRate(random, embeddedTraderCount);
          };
      String name = (rank == publisherRank ? "publisher" : "gateway") + " at rank " + rank;
      if (random.nextBoolean()) {
        context.reportFault("fence_" + name);
        load.startSecondGatewayClient(rank);
      } else {
        context.reportFault("restart_" + name);
        injectFault(Fault.Target.GATEWAY, rank, Fault.Kind.KILL, 0);
      }
    }
  }

  private void injectParticipantFaults(RecordingContext context) throws InterruptedException {
    var random = new SeededRandom(context.getOptions().seed(), "participant faults", 0);
    while (context.sleepDuringLoad(random.nextLong(1000, 6000))) {
      if (random.nextBoolean()) {
        long pauseMs = random.nextLong(10, 2000);
        context.reportFault("pause_participant for " + pauseMs + " ms");
        injectFault(Fault.Target.PARTICIPANT, 0, Fault.Kind.PAUSE, pauseMs);
      } else {
        context.reportFault("restart_participant");
        injectFault(Fault.Target.PARTICIPANT, 0, Fault.Kind.KILL, 0);
      }
    }
  }

  /** Every second fault is a restart. */
  private void injectThreadedFaults(RecordingContext context, Fault.Target target)
      throws InterruptedException {
    String name = "threaded_" + target.name().toLowerCase(Locale.ROOT);
    var random = new SeededRandom(context.getOptions().seed(), name, 0);
    List<Integer> indexes = threadedClients.listIndexes(target);
    for (int count = 0;
        !indexes.isEmpty() && context.sleepDuringLoad(random.nextLong(1500, 4000));
        count++) {
      int index = indexes.get(random.nextInt(indexes.size()));
      if (count % 2 == 0) {
        context.reportFault("restart_" + name + " " + index);
        threadedClients.restartClient(target, index);
      } else {
        Fault.Kind kind = random.nextBoolean() ? Fault.Kind.PARTITION : Fault.Kind.DISCONNECT;
        context.reportFault(kind.name().toLowerCase(Locale.ROOT) + "_" + name + " " + index);
        threadedClients.setNetworkFaults(
            target, index, List.of(new ActiveFault(kind, 0, Set.of())));
        Thread.sleep(random.nextLong(10, 2000));
        threadedClients.setNetworkFaults(target, index, List.of());
      }
    }
  }

  private void injectTampering(RecordingContext context) throws InterruptedException {
    load.decorateParticipantNetwork(
        0,
        network -> new TamperingNetwork(network, keys, context::isLoadOver, context::reportFault));
    injectFault(Fault.Target.PARTICIPANT, 0, Fault.Kind.KILL, 0);
  }

  private void injectFault(Fault.Target target, int index, Fault.Kind kind, long durationMs)
      throws InterruptedException {
    var fault = new ActiveFault(kind, 0, Set.of());
    load.setFaultActive(target, index, fault, true);
    Thread.sleep(durationMs);
    load.setFaultActive(target, index, fault, false);
  }
}
