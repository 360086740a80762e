/** The state that every replica derives from the log, and its control records. */
package org.bilbrook.server.replica.state;
