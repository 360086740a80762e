/** The log's files and its in-memory tail, independent of the consensus algorithm. */
package org.bilbrook.server.log.storage;
