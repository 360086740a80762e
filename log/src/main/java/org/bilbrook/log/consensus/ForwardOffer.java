package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogVersion;

/**
 * The two logs between which a {@link Forwarder} sends records or a snapshot.
 *
 * @param sourceVersion the end of what the source offers
 * @param targetVersion the log in the request; the message applies to no other
 */
record ForwardOffer(long epochId, LogVersion sourceVersion, LogVersion targetVersion) {}
