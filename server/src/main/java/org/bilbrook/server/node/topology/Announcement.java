package org.bilbrook.server.node.topology;

import java.util.List;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.config.NodeConfig;

/**
 * What a process tells every replica about its release and its own entry in its cluster file.
 *
 * @param processId random, and constant until the process ends
 */
public record Announcement(
    long processId, Location location, List<String> parents, FormatLevels formatLevels) {
  public static Announcement fromConfig(long processId, NodeConfig node) {
    return new Announcement(
        processId, Location.fromConfig(node), node.parents(), FormatLevels.SUPPORTED);
  }
}
