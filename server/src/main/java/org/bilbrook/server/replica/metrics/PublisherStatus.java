package org.bilbrook.server.replica.metrics;

/** A firm with the publisher role, as the leader sees it. */
public record PublisherStatus(String firm, boolean isLive) {}
