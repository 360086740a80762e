/** Learns each remote clock's error from probes. Pure logic: no I/O, no threads, no clock reads. */
package org.bilbrook.core.clock;
