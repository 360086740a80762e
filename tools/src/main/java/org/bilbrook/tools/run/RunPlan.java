package org.bilbrook.tools.run;

import java.util.List;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.Workload;

/**
 * What is fixed once every client has logged on.
 *
 * @param measurementStartNs true time of the end of warm-up
 * @param ingressNames the ingress of each gateway
 * @param relayNames the relay of each participant
 */
public record RunPlan(long measurementStartNs, List<String> ingressNames, List<String> relayNames) {
  /** Draws the faults' victims among the nodes that have clients. */
  public FaultPlan drawFaultPlan(Workload workload) {
    return FaultPlan.drawPlan(workload, ingressNames, relayNames);
  }
}
