/** The parts of the feed protocol that participants and relays share. Not an application API. */
@NullMarked
package org.bilbrook.transport.feed;

import org.jspecify.annotations.NullMarked;
