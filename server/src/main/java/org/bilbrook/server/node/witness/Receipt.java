package org.bilbrook.server.node.witness;

/**
 * The content of a commit receipt.
 *
 * @param utcTimeMs when the issuer recorded the commit, or 0 if that is unknown
 */
public record Receipt(Lineage lineage, long utcTimeMs) {}
