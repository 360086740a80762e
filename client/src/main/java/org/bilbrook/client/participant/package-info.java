/** Receives the feed: {@link org.bilbrook.client.participant.ParticipantClient} is the entry. */
@NullMarked
package org.bilbrook.client.participant;

import org.jspecify.annotations.NullMarked;
