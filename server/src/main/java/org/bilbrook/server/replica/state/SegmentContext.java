package org.bilbrook.server.replica.state;

import org.bilbrook.server.node.admin.ConfigurationStore.Document;

/**
 * The model and the firm registry in force at the start of a log segment. The leader logs them
 * again, because retention deletes whole segments and an audit needs both for every retained order.
 *
 * @param segmentCount distinguishes consecutive segments that start with the same context
 */
@SuppressWarnings("ArrayRecordComponent")
public record SegmentContext(
    long segmentCount, long modelVersion, byte[] model, Document document) {}
