/** The cluster file: nodes, ports and settings tables, and the TOML reader. */
package org.bilbrook.server.node.config;
