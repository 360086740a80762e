package org.bilbrook.client.clock;

import java.io.IOException;

/** Queries a synchronization daemon. May block. */
@FunctionalInterface
interface BoundReader {
  /** Returns the daemon's report; {@code nowNs} is the monotonic time just before the query. */
  BoundReport readReport(long nowNs) throws IOException;
}
