/**
 * Assembles a replica from consensus, storage and history, and offers the operator's procedures.
 */
package org.bilbrook.log.replica;
