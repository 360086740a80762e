/** Rate limits that ingresses and relays apply to firms. */
@NullMarked
package org.bilbrook.server.node.limits;

import org.jspecify.annotations.NullMarked;
