/** The relay: forwards ciphertext, releases keys in step, and serves replay to participants. */
@NullMarked
package org.bilbrook.server.relay;

import org.jspecify.annotations.NullMarked;
