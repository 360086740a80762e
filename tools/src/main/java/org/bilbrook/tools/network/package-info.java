/** Injects path delays and network faults between a client or node and its real network. */
package org.bilbrook.tools.network;
