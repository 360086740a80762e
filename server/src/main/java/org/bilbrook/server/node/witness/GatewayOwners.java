package org.bilbrook.server.node.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The firm that has last had each gateway id, in any epoch.
 *
 * @param epoch in which {@code witnessNames} have answered a command; 0 if none has
 * @param witnessNames the ingresses and relays whose answers {@code firmsByGatewayId} includes
 */
public record GatewayOwners(
    Map<Integer, String> firmsByGatewayId, long epoch, Set<String> witnessNames) {
  public static final GatewayOwners EMPTY = new GatewayOwners(Map.of(), 0, Set.of());

  private static final String EPOCH_KEY = "epoch";

  public GatewayOwners {
    firmsByGatewayId = Map.copyOf(firmsByGatewayId);
    witnessNames = Set.copyOf(witnessNames);
  }

  /** Returns the owners of both, with those of {@code later} for the ids in common. */
  GatewayOwners mergeLater(GatewayOwners later) {
    Map<Integer, String> firms = new HashMap<>(firmsByGatewayId);
    firms.putAll(later.firmsByGatewayId);
    long mergedEpoch = later.epoch == 0 ? epoch : later.epoch;
    Set<String> names = new TreeSet<>(later.witnessNames);
    if (mergedEpoch == epoch) {
      names.addAll(witnessNames);
    }
    return new GatewayOwners(firms, mergedEpoch, names);
  }

  /**
   * Returns a UTF-8 line for each gateway id: the id, a space and the firm. Unless {@code epoch} is
   * 0, a last line has "epoch", its value and the witnesses' names, separated by spaces.
   */
  byte[] encodeText() {
    List<String> lines = new ArrayList<>();
    new TreeMap<>(firmsByGatewayId).forEach((id, firm) -> lines.add(id + " " + firm));
    if (epoch != 0) {
      lines.add(EPOCH_KEY + " " + epoch + " " + String.join(" ", new TreeSet<>(witnessNames)));
    }
    return String.join("\n", lines).getBytes(UTF_8);
  }

  static GatewayOwners decodeText(String text) {
    Map<Integer, String> firms = new HashMap<>();
    List<String> epochFields = List.of("0");
    for (String line : text.lines().toList()) {
      String[] fields = line.split(" ", 2);
      if (fields[0].equals(EPOCH_KEY)) {
        epochFields = List.of(fields[1].split(" "));
      } else {
        firms.put(Integer.valueOf(fields[0]), fields[1]);
      }
    }
    return new GatewayOwners(
        firms,
        Long.parseLong(epochFields.getFirst()),
        Set.copyOf(epochFields.subList(1, epochFields.size())));
  }
}
