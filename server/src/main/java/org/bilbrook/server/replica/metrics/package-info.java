/** The sequencer's counters and stage timers. */
package org.bilbrook.server.replica.metrics;
