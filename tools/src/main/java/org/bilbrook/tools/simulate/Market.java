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
 */
public record Market(
    Scenario scenario,
    List<ExtraDelay> extraDelays,
    Set<Integer> reconnectingIds,
    long logonIntervalNs,
    long ingressJumpNs) {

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
    this(scenario, List.of(), Set.of(), 0, 0);
  }
}
