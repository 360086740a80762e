/** The complete segments below the latest snapshot: backfill, repair, scrubbing and retention. */
package org.bilbrook.log.history;
