package org.bilbrook.server.node;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** The metrics that every node has, whatever its role. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  static void addMetrics(NodeRuntime runtime, Supplier<Instant> certificateExpiryTime) {
    NodeMetrics metrics = runtime.getMetrics();
    var node = runtime.getNode();
    metrics.addGauge(
        "node_info",
        "Always 1; the labels identify the node",
        () -> 1,
        "node",
        node.name(),
        "role",
        node.role().toString(),
        "zone",
        node.zone());
    metrics.addGauge(
        "node_ready",
        "1 if every readiness condition holds",
        () -> runtime.findUnmetConditions().isEmpty() ? 1 : 0);
    metrics.addGauge(
        "registry_version",
        "Version of this node's firm registry",
        () -> runtime.getFirmRegistry().get().getVersion());
    metrics.addGauge(
        "certificate_expiry_timestamp_seconds",
        "Time at which this node's certificate or its CA expires",
        () -> certificateExpiryTime.get().getEpochSecond());
    metrics.addGauge(
        "heap_used_bytes",
        "Java heap in use",
        () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
    metrics.addGauge(
        "buffer_pool_used_bytes",
        "Direct and mapped buffers in use",
        () ->
            ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum());
    metrics.addCounter(
        "cpu_seconds",
        "CPU time of the process",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
                / 1e3);
  }
}
