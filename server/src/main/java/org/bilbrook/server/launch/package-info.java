/** The composition root: assembles services into a node, and nodes into a local cluster. */
package org.bilbrook.server.launch;
