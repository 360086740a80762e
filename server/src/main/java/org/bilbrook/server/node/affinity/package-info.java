/**
 * Keeps Linux from stalling the busy-polling threads, above all by giving each a CPU of its own.
 */
package org.bilbrook.server.node.affinity;
