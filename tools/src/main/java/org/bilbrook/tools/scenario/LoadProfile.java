package org.bilbrook.tools.scenario;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Differences between gateways that a program sets, and a scenario file cannot. Keys are ranks.
 *
 * @param serviceIds the identifier in the service, where that is not the rank
 * @param fixedRates orders a second, in place of the Zipf share
 * @param surges further surges of single gateways
 * @param publisherRanks gateways that submit results instead of orders
 * @param longPayloadShare the share of payloads whose length is drawn up to the protocol's limit
 */
public record LoadProfile(
    Map<Integer, Integer> serviceIds,
    Map<Integer, Double> fixedRates,
    Map<Integer, List<Scenario.Surge>> surges,
    Set<Integer> publisherRanks,
    double longPayloadShare) {
  public static final LoadProfile UNIFORM =
      new LoadProfile(Map.of(), Map.of(), Map.of(), Set.of(), 0);
}
