package org.bilbrook.server.replica.state;

import java.util.BitSet;
import org.bilbrook.core.clock.ClockHistory;

/** A leader's clock histories, which it logs so that later leaders have them too. */
public final class ClockHistories {
  private final ClockHistory[] historiesByGateway;
  private final BitSet changedGatewayIds = new BitSet();

  public ClockHistories(ClockHistory[] committedHistories) {
    historiesByGateway = committedHistories;
  }

  public ClockHistory getHistory(int gatewayId) {
    return historiesByGateway[gatewayId];
  }

  /** Ignores a {@code history} that does not differ materially from the stored one. */
  public void updateHistory(int gatewayId, ClockHistory history) {
    if (history.differsMateriallyFrom(historiesByGateway[gatewayId])) {
      historiesByGateway[gatewayId] = history;
      changedGatewayIds.set(gatewayId);
    }
  }

  /** Writes as many of the changed histories as the entry has space for. */
  public void writeChanges(ControlWriter control) {
    for (int gatewayId = changedGatewayIds.nextSetBit(0);
        gatewayId >= 0 && control.tryWriteClockHistory(gatewayId, historiesByGateway[gatewayId]);
        gatewayId = changedGatewayIds.nextSetBit(gatewayId + 1)) {
      changedGatewayIds.clear(gatewayId);
    }
  }
}
