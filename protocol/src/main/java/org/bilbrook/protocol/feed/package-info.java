/** The codecs of the feed that participants and nodes share. Not an application API. */
@NullMarked
package org.bilbrook.protocol.feed;

import org.jspecify.annotations.NullMarked;
