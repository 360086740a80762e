/** Compares the replicas, and runs the placement function on the leader. */
package org.bilbrook.server.replica.health;
