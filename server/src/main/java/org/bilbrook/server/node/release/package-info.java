/** The parts of the relay tree that replicas and relays share. */
@NullMarked
package org.bilbrook.server.node.release;

import org.jspecify.annotations.NullMarked;
