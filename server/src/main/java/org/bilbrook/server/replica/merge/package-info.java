/** The leader's merge of the sources' runs into ordered batches. */
package org.bilbrook.server.replica.merge;
