package org.bilbrook.tools.fault;

import java.util.List;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.ClusterConfig;

/**
 * The nodes that this process has started and can therefore hit with faults.
 *
 * @param adminClient finds the leader
 */
public record NodeControl(ClusterConfig config, AdminClient adminClient, List<LocalNode> nodes) {}
