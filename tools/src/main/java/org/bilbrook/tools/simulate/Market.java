package org.bilbrook.tools.simulate;

import java.util.List;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario;

/**
 * A scenario, and the conditions that exist only in virtual time.
 *
 * @param reconnectingIds the gateways that log on again every {@code logonIntervalNs} after the
 *     warm-up
 * @param ingressJumpNs a jump of the first ingress's market time at the end of the warm-up, which
 *     its bound does not cover
 * @param isolatedIds if not empty, the only gateways of the last ingress
 */
public record Market(
    Scenario scenario,
    List<ExtraDelay> extraDelays,
    Set<Integer> reconnectingIds,
    long logonIntervalNs,
    long ingressJumpNs,
    Bursts bursts,
    Set<Integer> isolatedIds) {

  /** Each racing order of these gateways is the first of {@code length} with their own stamps. */
  public record Bursts(Set<Integer> gatewayIds, int length, long spacingNs) {
    static final Bursts NONE = new Bursts(Set.of(), 1, 0);
  }

  /** A kind of market. Its string form is its name. */
  public interface Kind {
    /** Creates the market of this kind that {@code seed} draws. */
    Market drawMarket(long seed);

    /** Returns whether probes reveal its clock events, so that they must not change who wins. */
    default boolean limitsWinRatios() {
      return false;
    }
  }

  /** Creates a market without further conditions. */
  public Market(Scenario scenario) {
    this(scenario, List.of(), Set.of(), 0, 0, Bursts.NONE, Set.of());
  }

  int getIngressIndex(int gatewayId, int ingressCount) {
    if (isolatedIds.isEmpty()) {
      return gatewayId % ingressCount;
    }
    return isolatedIds.contains(gatewayId) ? ingressCount - 1 : gatewayId % (ingressCount - 1);
  }
}
