package org.bilbrook.tools.run;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadStatus;

/**
 * What the replicas and clients of one load process did between its last logon and the end of the
 * load.
 *
 * @param gatewayDisconnectCounts by gateway identifier, without zeros
 * @param participantDisconnectCounts by participant index, without zeros
 * @param feedBytes of the batches that its participants received, summed over them
 * @param feedRecordCount the records in those batches
 */
public record HostActivity(
    ReplicaActivity replicas,
    Map<Integer, Integer> gatewayDisconnectCounts,
    Map<Integer, Integer> participantDisconnectCounts,
    long feedBytes,
    long feedRecordCount) {
  public static final HostActivity NONE =
      new HostActivity(ReplicaActivity.NONE, Map.of(), Map.of(), 0, 0);

  static HostActivity computeActivity(ReplicaActivity replicas, LoadStatus start, LoadStatus end) {
    return new HostActivity(
        replicas,
        countDisconnects(start.gateways(), end.gateways()),
        countDisconnects(start.participants(), end.participants()),
        end.participants().stream().mapToLong(ClientStatus::feedBytes).sum(),
        end.participants().stream().mapToLong(ClientStatus::feedRecordCount).sum());
  }

  private static Map<Integer, Integer> countDisconnects(
      List<ClientStatus> start, List<ClientStatus> end) {
    Map<Integer, Integer> counts = new TreeMap<>();
    end.forEach(client -> counts.put(client.index(), client.disconnectCount()));
    start.forEach(client -> counts.merge(client.index(), -client.disconnectCount(), Integer::sum));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
