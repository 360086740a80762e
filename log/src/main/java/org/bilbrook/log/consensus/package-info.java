/**
 * Raft over byte positions, with a recovery gate: sans-I/O state machines that one thread drives.
 * See docs/concepts/replication.md.
 */
package org.bilbrook.log.consensus;
