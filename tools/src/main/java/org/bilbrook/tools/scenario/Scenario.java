package org.bilbrook.tools.scenario;

import java.util.List;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/** A validated scenario file. All durations and times are in nanoseconds of scenario time. */
public record Scenario(
    String name,
    long seed,
    long warmupNs,
    long durationNs,
    Load load,
    List<ClockGroup> clockGroups,
    List<ClockEvent> clockEvents,
    Service service,
    Participants participants,
    List<Fault> faults,
    Misbehaviour misbehaviour) {

  /** Creates a scenario with the default service, in which no client misbehaves. */
  public Scenario(
      String name,
      long seed,
      long warmupNs,
      long durationNs,
      Load load,
      List<ClockGroup> clockGroups,
      List<ClockEvent> clockEvents,
      Participants participants,
      List<Fault> faults) {
    this(
        name,
        seed,
        warmupNs,
        durationNs,
        load,
        clockGroups,
        clockEvents,
        Service.DEFAULT,
        participants,
        faults,
        Misbehaviour.NONE);
  }

  /** Returns this scenario with another seed. */
  public Scenario withSeed(long newSeed) {
    return new Scenario(
        name,
        newSeed,
        warmupNs,
        durationNs,
        load,
        clockGroups,
        clockEvents,
        service,
        participants,
        faults,
        misbehaviour);
  }

  /** Returns this scenario at the constant rate of its busiest second, for sizing a cluster. */
  public Scenario withPeakLoad() {
    double multiplier =
        new RateProfile(load.surges(), durationNs).computePeakMultiplier(1_000_000_000);
    var peakLoad =
        new Load(
            load.ordersPerSecond() * multiplier,
            load.gatewayCount(),
            load.zipfExponent(),
            load.payloadBytes(),
            load.basketOrders(),
            List.of(),
            new Races(0, 0, 0, 0));
    return new Scenario(
        name,
        seed,
        warmupNs,
        durationNs,
        peakLoad,
        clockGroups,
        List.of(),
        service,
        participants,
        List.of(),
        Misbehaviour.NONE);
  }

  /** Returns whether a fault destroys a majority of the disks, which halts the market. */
  public boolean destroysMajority() {
    return faults.stream()
        .filter(f -> f.kind() == Fault.Kind.WIPE_DISK || f.kind() == Fault.Kind.RESTORE_OLD_DISK)
        .anyMatch(
            fault ->
                fault.target() == Fault.Target.ALL_REPLICAS
                    || (fault.target() == Fault.Target.FOLLOWER
                        && fault.count() > service.replicaCount() / 2));
  }

  /** An interval from which a value is drawn uniformly, once per client. */
  public record Range(double low, double high) {
    double draw(SeededRandom random) {
      return low + (high - low) * random.nextDouble();
    }
  }

  /** An inclusive interval from which an integer is drawn uniformly. */
  public record IntRange(int low, int high) {
    public double getMean() {
      return (low + high) / 2.0;
    }

    int draw(SeededRandom random) {
      return low == high ? low : random.drawInt(low, high);
    }
  }

  /** The {@code [load]} table. */
  public record Load(
      double ordersPerSecond,
      int gatewayCount,
      double zipfExponent,
      IntRange payloadBytes,
      IntRange basketOrders,
      List<Surge> surges,
      Races races) {

    /** Returns the rate of the feed, and of the log, outside surges. */
    public double getFeedBytesPerSecond() {
      return ordersPerSecond * (payloadBytes.getMean() + BatchView.RECORD_LENGTH);
    }
  }

  /** A period in which the arrival rate is multiplied. Overlapping surges multiply. */
  public record Surge(long startNs, long durationNs, double multiplier) {}

  /** The {@code [load.races]} table; {@code perSecond} is 0 if it is absent. */
  public record Races(double perSecond, int gatewayCount, long spreadNs, int amongBusiest) {}

  /**
   * One {@code [[clocks]]} table.
   *
   * @param slewsMonotonicClock whether a gateway's monotonic clock follows the slewing of its stamp
   *     clock, as CLOCK_MONOTONIC does on Linux, instead of running free like CLOCK_MONOTONIC_RAW
   * @param isReference whether the operator designates its gateways as time references
   */
  public record ClockGroup(
      String name,
      double share,
      Range offsetNs,
      Range driftPpm,
      Range resyncIntervalNs,
      Range wanderNs,
      Range wanderTimeNs,
      JitterShape jitterShape,
      Range jitterNs,
      Range boundMargin,
      Range uplinkDelayNs,
      Range downlinkDelayNs,
      Range delayJitterNs,
      Range flowDelayNs,
      boolean slewsMonotonicClock,
      boolean isReference) {}

  /**
   * One {@code [[clock_events]]} table.
   *
   * @param gatewayRanks the named gateways; if empty, {@code gatewayCount} are drawn from the seed
   */
  public record ClockEvent(
      ClockEvent.Kind kind,
      long startNs,
      long rampNs,
      double targetNs,
      boolean declared,
      List<Integer> gatewayRanks,
      int gatewayCount) {

    /** The term of the clock's error that an event moves. */
    public enum Kind {
      OFFSET_RAMP,
      OFFSET_STEP,
      JITTER_RAMP,
      BACKDATE
    }
  }

  /**
   * The {@code [service]} table.
   *
   * @param linkDelayNs drawn for each direction of each pair of nodes
   */
  public record Service(int replicaCount, boolean hasSeparateClocks, Range linkDelayNs) {
    public static final Service DEFAULT = new Service(3, false, new Range(0, 0));
  }

  /** The {@code [participants]} table. */
  public record Participants(int count, boolean useClockGroups) {}

  /**
   * One {@code [[faults]]} table.
   *
   * @param magnitude the share for {@code SLOW_CPU} and {@code PACKET_LOSS}, nanoseconds for {@code
   *     SLOW_DISK} and {@code DELAY}, bytes per second for {@code THROTTLE}, and otherwise 0
   * @param toward the peers to which a network fault is limited; null for all peers
   */
  public record Fault(
      Fault.Kind kind,
      Target target,
      long startNs,
      long durationNs,
      int count,
      double magnitude,
      @Nullable Target toward) {
    /** Creates a fault of a kind that has no magnitude, on all of the target's links. */
    public Fault(Fault.Kind kind, Target target, long startNs, long durationNs, int count) {
      this(kind, target, startNs, durationNs, count, 0, null);
    }

    public long getEndNs() {
      return startNs + durationNs;
    }

    /** What happens to the target. */
    public enum Kind {
      KILL,
      TERMINATE,
      PAUSE,
      PARTITION,
      WIPE_DISK,
      RESTORE_OLD_DISK,
      SLOW_READ,
      DISCONNECT,
      SLOW_CPU,
      SLOW_DISK,
      THROTTLE,
      DELAY,
      PACKET_LOSS;

      public boolean isNetworkFault() {
        return switch (this) {
          case PARTITION, SLOW_READ, DISCONNECT, THROTTLE, DELAY, PACKET_LOSS -> true;
          default -> false;
        };
      }

      public boolean killsProcess() {
        return this == KILL || this == TERMINATE || this == WIPE_DISK || this == RESTORE_OLD_DISK;
      }
    }

    /** The class of node or client that a fault hits. */
    public enum Target {
      LEADER,
      FOLLOWER,
      ALL_REPLICAS,
      ORDER_ENTRY_NODE,
      FANOUT_NODE,
      GATEWAY,
      PARTICIPANT;

      public boolean isReplica() {
        return this == LEADER || this == FOLLOWER || this == ALL_REPLICAS;
      }

      public boolean isClient() {
        return this == GATEWAY || this == PARTICIPANT;
      }
    }
  }
}
