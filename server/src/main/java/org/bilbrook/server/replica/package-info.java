/**
 * A replica's sequencer, and the leadership that connects its state, sessions, merge and outcomes.
 */
package org.bilbrook.server.replica;
