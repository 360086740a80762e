/** Connects the replicated log to its node and to the admin commands. */
package org.bilbrook.server.replica.log;
