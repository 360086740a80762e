package org.bilbrook.bench.fault;

import java.util.List;
import org.bilbrook.server.admin.AdminClient;
import org.bilbrook.server.config.ClusterConfig;
import org.bilbrook.server.launch.LocalNode;

/**
 * The nodes that this process has started and can therefore hit with faults.
 *
 * @param adminClient finds the leader
 */
public record NodeControl(ClusterConfig config, AdminClient adminClient, List<LocalNode> nodes) {}
