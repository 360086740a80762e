package org.bilbrook.log.storage;

import org.bilbrook.log.Configuration;

/** The content of the configuration record of {@code term} that ends at {@code endPosition}. */
public record LoggedConfiguration(long term, long endPosition, Configuration configuration) {}
