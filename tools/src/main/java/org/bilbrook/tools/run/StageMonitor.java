package org.bilbrook.tools.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.fault.NodeControl;

/** Reads how long the leader's stages took for each batch, and why. */
final class StageMonitor {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private StageMonitor() {}

  /** Describes the stages since the previous call, with one line for each replica that led. */
  static String drainStages(NodeControl control) {
    var lines = new StringJoiner("\n").setEmptyValue("Leader stages: no batch");
    for (NodeConfig replica : control.config().getNodes(NodeRole.REPLICA)) {
      try {
        JsonNode stages =
            control.adminClient().callNode(replica, "sequencer.stages", Map.of(), CALL_TIMEOUT);
        var line = new StringJoiner(", ", "Stages on " + replica.name() + ", p50/p99 us: ", "");
        for (JsonNode stage : stages) {
          line.add(
              stage.path("stage").asText() + " " + stage.get("p50_us") + "/" + stage.get("p99_us"));
        }
        if (stages.path(0).path("count").asLong() > 0) {
          lines.add(line.toString());
        }
      } catch (IOException e) {
        lines.add("Stages on " + replica.name() + " are unknown: " + e.getMessage());
      }
    }
    return lines.toString();
  }

  /** Describes each ingress worker's gateways and frame interval, which sets the window stage. */
  static String describeIngressWorkers(NodeControl control) {
    var line = new StringJoiner(", ", "Ingress workers, gateways at frame interval in us: ", "");
    for (NodeConfig ingress : control.config().getNodes(NodeRole.INGRESS)) {
      try {
        JsonNode status =
            control
                .adminClient()
                .callNode(ingress, NodeHealth.STATUS_COMMAND, Map.of(), CALL_TIMEOUT);
        for (JsonNode worker : status.path("ingress")) {
          line.add(
              worker.get("gateway_count")
                  + " at "
                  + worker.path("frame_interval_ns").asLong() / 1000);
        }
      } catch (IOException e) {
        line.add(ingress.name() + " is unknown");
      }
    }
    return line.toString();
  }
}
