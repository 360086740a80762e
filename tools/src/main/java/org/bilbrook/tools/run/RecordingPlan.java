package org.bilbrook.tools.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.bilbrook.tools.scenario.Scenario;

/**
 * When a local run's recording is checked: after the load if it fits in memory, and otherwise from
 * the start, so that the checker is compiled in the warm-up and all of that memory can absorb its
 * delays. See journal/bugs/soak-collapses.md.
 *
 * @param maxBytes the limit of the recording's memory
 * @param reservedBytes the memory to touch before the load
 */
record RecordingPlan(long maxBytes, long reservedBytes, boolean isCheckedDuringLoad) {
  /** The rest of the JVM's direct memory is for the checker's queues and the clients. */
  private static final double MAX_DIRECT_MEMORY_SHARE = 0.625;

  /** The stalls of a second are known within this time, and the checker needs them first. */
  private static final long CHECK_DELAY_NS = 3_000_000_000L;

  // The encoded events, with a margin.
  private static final double EVENT_BYTES_PER_ORDER = 26;
  private static final double DELIVERY_BYTES_PER_SECOND = 20_000;

  /** Allows the recording a quarter of the host's or container's memory. */
  static RecordingPlan createForHost(Scenario scenario) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long optionBytes = Long.parseLong(diagnostics.getVMOption("MaxDirectMemorySize").getValue());
    long directBytes = optionBytes > 0 ? optionBytes : Runtime.getRuntime().maxMemory();
    return createPlan(
        scenario,
        Math.min((long) (MAX_DIRECT_MEMORY_SHARE * directBytes), system.getTotalMemorySize() / 4));
  }

  static RecordingPlan createPlan(Scenario scenario, long maxBytes) {
    Scenario.Load load = scenario.load();
    double orderBytesPerSecond =
        load.getFeedBytesPerSecond() + EVENT_BYTES_PER_ORDER * load.ordersPerSecond();
    double bytesPerSecond =
        orderBytesPerSecond + DELIVERY_BYTES_PER_SECOND * scenario.participants().count();
    double totalBytes = bytesPerSecond * (scenario.warmupNs() + scenario.durationNs()) / 1e9;
    for (Scenario.Surge surge : load.surges()) {
      totalBytes += orderBytesPerSecond * (surge.multiplier() - 1) * surge.durationNs() / 1e9;
    }
    boolean isTooLarge = totalBytes > maxBytes;
    double reservedBytes = isTooLarge ? 2 * bytesPerSecond * CHECK_DELAY_NS / 1e9 : totalBytes;
    return new RecordingPlan(maxBytes, Math.min(maxBytes, (long) reservedBytes), isTooLarge);
  }

  /** Returns the age at which an event is checked during the load. */
  long getCheckDelayNs() {
    return isCheckedDuringLoad ? CHECK_DELAY_NS : Long.MAX_VALUE;
  }
}
