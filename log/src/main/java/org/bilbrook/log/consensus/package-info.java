/**
 * Raft over byte positions, with a recovery gate: sans-I/O state machines that one thread drives.
 * See docs/replication.md.
 */
package org.bilbrook.log.consensus;
