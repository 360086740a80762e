/** Launches a cluster on this host, with one process for each node. */
package org.bilbrook.local;
