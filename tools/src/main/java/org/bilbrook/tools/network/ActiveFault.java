package org.bilbrook.tools.network;

import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.Fault;

/**
 * A fault that is in force on one process.
 *
 * @param magnitude see {@link Fault#magnitude()}
 * @param peerNames the {@link Peers} to which it is limited; empty for all
 */
public record ActiveFault(Fault.Kind kind, double magnitude, Set<String> peerNames) {
  boolean affectsPeer(String peerName) {
    return peerNames.isEmpty() || peerNames.contains(peerName);
  }
}
