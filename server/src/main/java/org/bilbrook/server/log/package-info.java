/** The replicated log: its public interfaces and the wiring of consensus, storage and threads. */
package org.bilbrook.server.log;
