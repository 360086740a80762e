/**
 * Runs a scenario from several machines against an existing cluster. Each load process takes its
 * instructions from its own command line and scenario file. With the coordinator it exchanges only
 * time probes, the start time, and its recordings, which the coordinator replays into the checker.
 */
package org.bilbrook.tools.distributed;
