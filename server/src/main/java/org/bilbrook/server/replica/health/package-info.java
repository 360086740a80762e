/** Compares the replicas, and moves the leadership away from a slow or partly connected one. */
package org.bilbrook.server.replica.health;
