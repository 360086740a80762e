package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.Location;
import org.bilbrook.server.node.topology.PeerAddresses.Address;

/** Encodes the replicas' announced addresses, and decides whose addresses a node may dial. */
final class AddressReport {
  /** The history of an empty log, of a node without a log, and of a process of 0.4.0. */
  static final long NO_HISTORY = 0;

  /** The history of a restored log before its first commit. An epoch is never negative. */
  private static final long RESTORED_HISTORY = -1;

  private AddressReport() {}

  static long getHistoryId(Epoch epoch) {
    if (epoch.isCommitted()) {
      return epoch.id();
    }
    return epoch.isRestoring() ? RESTORED_HISTORY : NO_HISTORY;
  }

  /** A restored copy has the original's names and certificates, but not its history. */
  static boolean isSameHistory(long ownHistoryId, long peerHistoryId) {
    return peerHistoryId == NO_HISTORY
        || peerHistoryId == ownHistoryId
        || (ownHistoryId == NO_HISTORY && peerHistoryId != RESTORED_HISTORY);
  }

  static String formatAddresses(Map<String, Address> addressesByName) {
    return addressesByName.entrySet().stream()
        .map(it -> it.getKey() + " " + it.getValue().host() + " " + it.getValue().basePort())
        .sorted()
        .collect(Collectors.joining("\n"));
  }

  static Map<String, Address> parseAddresses(String text) {
    Map<String, Address> addressesByName = new HashMap<>();
    for (String line : text.lines().toList()) {
      String[] fields = line.split(" ", -1);
      if (fields.length != 3
          || !NodeConfig.isValidHost(fields[1])
          || !fields[2].matches("[1-9]\\d{0,4}")
          || Integer.parseInt(fields[2]) > Location.MAX_PORT) {
        throw new FormatException("a line of replicaAddresses is not NAME HOST BASE_PORT");
      }
      addressesByName.put(fields[0], new Address(fields[1], Integer.parseInt(fields[2])));
    }
    return addressesByName;
  }
}
