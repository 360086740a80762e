/** The log's files and its in-memory tail, independent of the consensus algorithm. */
package org.bilbrook.log.storage;
