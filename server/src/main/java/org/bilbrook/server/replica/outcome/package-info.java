/** Reads a gateway's outcomes from the log, whether or not it has confirmed them. */
package org.bilbrook.server.replica.outcome;
