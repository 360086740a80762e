package org.bilbrook.tools.simulate;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.bilbrook.core.ordering.PairProbability;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;

/**
 * The ordering rules with which the service is compared. Those that need probabilities get the
 * service's own reassigned times and model, so that the comparison is between rules alone.
 */
final class Baselines {
  private static final double CUT_PROBABILITY = 0.75;

  /** The sort key of a window's order. */
  @FunctionalInterface
  interface KeyFunction {
    long getSortKeyNs(OrderWindow window, int index);
  }

  private Baselines() {}

  /** Sorts by {@code key}. */
  static OrderingRule createKeyRule(KeyFunction key) {
    KeySorter sorter = new KeySorter();
    return (window, ranks) -> {
      sorter.sortIndices(window.getCount(), index -> key.getSortKeyNs(window, index));
      for (int rank = 0; rank < window.getCount(); rank++) {
        ranks[sorter.getIndex(rank)] = rank;
      }
    };
  }

  /** TrueTime: orders whose reported intervals overlap, directly or in a chain, are unordered. */
  static OrderingRule createIntervalRule() {
    KeySorter sorter = new KeySorter();
    return (window, ranks) -> {
      sorter.sortIndices(
          window.getCount(),
          index -> window.stampsNs.getLong(index) - window.reportedBoundsNs.getLong(index));
      long latestNs = Long.MIN_VALUE;
      int groupRank = 0;
      for (int position = 0; position < window.getCount(); position++) {
        int index = sorter.getIndex(position);
        long stampNs = window.stampsNs.getLong(index);
        long boundNs = window.reportedBoundsNs.getLong(index);
        groupRank = stampNs - boundNs > latestNs ? position : groupRank;
        latestNs = Math.max(latestNs, stampNs + boundNs);
        ranks[index] = groupRank;
      }
    };
  }

  /** Tommy: a group ends only where an order precedes its neighbour with probability above 0.75. */
  static OrderingRule createCutRule(ServiceRule service) {
    return (window, ranks) -> {
      service.rankOrders(window, ranks);
      Model model = service.getModel().getModel();
      for (int rank = 1; rank < window.getCount(); rank++) {
        int previous = service.getIndex(rank - 1);
        int index = service.getIndex(rank);
        double probability =
            PairProbability.computeProbabilityFirst(
                model.getEntry(window.gatewayIds.getInt(previous)),
                service.getSortKeyNs(rank - 1),
                model.getEntry(window.gatewayIds.getInt(index)),
                service.getSortKeyNs(rank));
        if (probability <= CUT_PROBABILITY) {
          ranks[index] = ranks[previous];
        }
      }
    };
  }

  /**
   * Each strongly connected component of the likelier-first relation is one unordered group. The
   * service's order is a path of likelier pairs, so a component is a span that back edges cover.
   */
  static OrderingRule createCycleRule(ServiceRule service) {
    return (window, ranks) -> {
      service.rankOrders(window, ranks);
      PreparedModel model = service.getModel();
      // A back edge spans under two bounds, and the neighbour pass disorders keys by under two
      // more.
      long scanLimitNs =
          4L
              * IntStream.range(0, Limits.MAX_GATEWAY_COUNT)
                  .map(model::getMovementBoundNs)
                  .reduce(0, Math::max);
      int groupRank = 0;
      int groupEnd = -1;
      for (int rank = 0; rank < window.getCount(); rank++) {
        groupRank = rank > groupEnd ? rank : groupRank;
        ranks[service.getIndex(rank)] = groupRank;
        int gatewayId = window.gatewayIds.getInt(service.getIndex(rank));
        for (int later = Math.max(rank, groupEnd) + 1; later < window.getCount(); later++) {
          long gapNs = service.getSortKeyNs(later) - service.getSortKeyNs(rank);
          if (gapNs > scanLimitNs) {
            break;
          }
          int laterGatewayId = window.gatewayIds.getInt(service.getIndex(later));
          if (gapNs >= 0 && model.isLaterKeyLikelierFirst(gatewayId, laterGatewayId, gapNs)) {
            groupEnd = later;
          }
        }
      }
    };
  }

  /** Sorts by a true time drawn from each order's published distribution. */
  static OrderingRule createSampledRule(ServiceRule service, RandomGenerator random) {
    KeySorter sorter = new KeySorter();
    return (window, ranks) -> {
      service.rankOrders(window, ranks);
      Model model = service.getModel().getModel();
      sorter.sortIndices(
          window.getCount(),
          index -> {
            GatewayModel entry = model.getEntry(window.gatewayIds.getInt(index));
            int bin = random.nextInt(GatewayModel.KNOT_COUNT - 1);
            return service.getSortKeyNs(ranks[index])
                - random.nextInt(entry.getKnotNs(bin), entry.getKnotNs(bin + 1));
          });
      for (int rank = 0; rank < window.getCount(); rank++) {
        ranks[sorter.getIndex(rank)] = rank;
      }
    };
  }
}
