/** Finds committed batches in the log, for replay and audit. */
package org.bilbrook.log.archive;
