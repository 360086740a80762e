/** Recomputes and explains the order from a replica's log or from a recording of the feed. */
package org.bilbrook.audit;
