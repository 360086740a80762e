package org.bilbrook.tools.load;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** The state of all clients of one load process at one moment, each list sorted by index. */
public record LoadStatus(List<ClientStatus> gateways, List<ClientStatus> participants) {
  /** Returns the sum of one count over the gateways. */
  public long sumGateways(ToLongFunction<ClientStatus> count) {
    return gateways.stream().mapToLong(count).sum();
  }

  /** Returns the number of gateways that are logged on. */
  public long getReadyGatewayCount() {
    return gateways.stream().filter(ClientStatus::isReady).count();
  }

  /** Returns the number of participants that are live. */
  public long getReadyParticipantCount() {
    return participants.stream().filter(ClientStatus::isReady).count();
  }

  public boolean isEveryClientReady() {
    return getReadyGatewayCount() == gateways.size()
        && getReadyParticipantCount() == participants.size();
  }

  /** Returns whether every gateway is logged on and has the outcomes of its whole schedule. */
  public boolean isEveryOrderResolved() {
    return getReadyGatewayCount() == gateways.size()
        && gateways.stream()
            .allMatch(status -> status.isScheduleComplete() && status.outstandingCount() == 0);
  }

  /** Returns the highest sequence number that any client has seen. */
  public long getLastSequence() {
    return Math.max(
        gateways.stream().mapToLong(ClientStatus::lastSequence).max().orElse(0),
        participants.stream().mapToLong(ClientStatus::lastSequence).max().orElse(0));
  }

  /** Returns the number of participants that have not received {@code sequence}. */
  public long countParticipantsBefore(long sequence) {
    return participants.stream().filter(status -> status.lastSequence() < sequence).count();
  }

  /** Returns the age of the newest order at the slowest participant that passes {@code filter}. */
  public OptionalLong findFeedLagMs(IntPredicate filter, long trueTimeNs) {
    return participants.stream()
        .filter(status -> filter.test(status.index()) && status.lastOrderTimeNs() != 0)
        .mapToLong(status -> Math.max(0, trueTimeNs - status.lastOrderTimeNs()) / 1_000_000)
        .max();
  }

  /** Returns a count that grows with every outcome and every delivery. */
  public long getProgressCount() {
    return sumGateways(status -> status.acknowledgedCount() + status.refusedCount())
        + participants.stream().mapToLong(ClientStatus::lastSequence).sum();
  }
}
