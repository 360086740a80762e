package org.bilbrook.tools.simulate;

import java.util.List;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Workload;

/**
 * The market time of an ingress with one worker. With separate clocks it is wrong by the mean
 * asymmetry of its links to the replicas, and it slews toward half of a delay fault on those links,
 * which is the worst that a node's estimate can do.
 */
final class VirtualIngress {
  private static final double SLEW_RATE = 300e-6;

  private final List<Fault> replicaDelays;
  private final List<Fault> gatewayDelays;
  private final int index;
  private final long jumpNs;
  private long errorNs;
  private long boundNs;

  VirtualIngress(Workload workload, int index, FaultPlan faultPlan, long jumpNs) {
    this.index = index;
    this.jumpNs = jumpNs;
    List<Fault> faults = faultPlan.getNodeFaults(getName(index));
    var service = workload.getScenario().service();
    List<Fault> delays = faults.stream().filter(f -> f.kind() == Fault.Kind.DELAY).toList();
    gatewayDelays =
        delays.stream()
            .filter(f -> f.toward() == null || f.toward() == Fault.Target.GATEWAY)
            .toList();
    replicaDelays =
        delays.stream()
            .filter(f -> f.toward() == null || f.toward().isReplica())
            .filter(_ -> service.hasSeparateClocks())
            .toList();
    int linkCount = service.hasSeparateClocks() ? service.replicaCount() : 0;
    for (int number = 1; number <= linkCount; number++) {
      long outboundNs = workload.drawLinkDelayNs(getName(index), "replica-" + number);
      long inboundNs = workload.drawLinkDelayNs("replica-" + number, getName(index));
      errorNs += (outboundNs - inboundNs) / 2 / linkCount;
      boundNs += (VirtualGateway.HOST_DELAY_NS + (outboundNs + inboundNs) / 2) / linkCount;
    }
  }

  static String getName(int index) {
    return "ingress-" + (index + 1);
  }

  int getIndex() {
    return index;
  }

  /** Returns the delay faults on what this node sends to its gateways. */
  List<Fault> getGatewayDelays() {
    return gatewayDelays;
  }

  long toMarketTimeNs(long timeNs) {
    long jumpErrorNs = timeNs < 0 ? 0 : Math.max(0, jumpNs - Math.round(SLEW_RATE * timeNs));
    return VirtualGateway.EPOCH_NS + timeNs + errorNs + jumpErrorNs + computeFaultErrorNs(timeNs);
  }

  long getBoundNs(long timeNs) {
    return boundNs + computeFaultErrorNs(timeNs);
  }

  private long computeFaultErrorNs(long timeNs) {
    double sumNs = 0;
    for (Fault fault : replicaDelays) {
      long elapsedNs = Math.min(timeNs, fault.getEndNs()) - fault.startNs();
      double peakNs = Math.min(fault.magnitude() / 2, SLEW_RATE * elapsedNs);
      sumNs += Math.max(0, peakNs - SLEW_RATE * Math.max(0, timeNs - fault.getEndNs()));
    }
    return Math.round(sumNs);
  }
}
