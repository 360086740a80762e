/** The entry point of a node's process, and the warm-ups, which drive a node with real clients. */
package org.bilbrook.local.node;
