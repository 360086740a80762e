/** The leader's end of the relay tree, and the parts that every level of the tree shares. */
@NullMarked
package org.bilbrook.server.node.release;

import org.jspecify.annotations.NullMarked;
