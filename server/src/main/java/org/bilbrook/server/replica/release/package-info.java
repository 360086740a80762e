/** A replica's end of the relay tree: release times, stripes, keys and history. */
@NullMarked
package org.bilbrook.server.replica.release;

import org.jspecify.annotations.NullMarked;
