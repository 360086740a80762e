/** The cluster's members as the log records them, and the identity of each node's process. */
package org.bilbrook.server.node.topology;
